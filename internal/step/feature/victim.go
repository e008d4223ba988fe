package feature

// SenderAtStake reports whether f's sender is among those in danger, so that their pin is the scene.
func (f *Features) SenderAtStake() bool { return f.People&sender != 0 }

// TellsOfInjury reports whether f speaks of somebody who is hurt.
func (f *Features) TellsOfInjury() bool { return f.Terms.has(hurtTerm) }
