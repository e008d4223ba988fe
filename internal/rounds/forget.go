package rounds

// ForgetSums must follow a panic in Answer or Prepare, which may leave kept sums half counted.
func (r *Responder) ForgetSums() { r.counted = nil }
