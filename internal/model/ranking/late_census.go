package ranking

// LateCensus is the part of a Census that covers reports which entered the log late, as by hand. It
// has those up to the seq Through that were first saved in the census's time, whichever cloudlet counts them.
type LateCensus struct {
	Through uint64 `json:"through"`
	// Frame and Vocabulary are as in a Census. They are unset if there are no such reports.
	Frame      uint64 `json:"frame,omitempty,string"`
	Vocabulary string `json:"vocabulary,omitempty"`
}
