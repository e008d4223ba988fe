package feature

// SenderAtStake reports whether f's sender is among those in danger, so that their pin is the scene.
func (f *Features) SenderAtStake() bool { return f.People&sender != 0 }
