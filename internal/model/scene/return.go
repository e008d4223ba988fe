package scene

// Return says how a row has come back after it was closed or given to a team. It is zero for a row that never was.
type Return struct {
	// After is the key of the last decision that closed it or changed its owner, even if that was undone. So each return has another.
	After uint64
	// Reopened means that nobody has decided on it since a closing. Any owner that it has is from before that.
	Reopened bool
}
