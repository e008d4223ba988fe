package ranking

import "errors"

// ErrUnreadable means that a hub cannot read a part of its ledger.
var ErrUnreadable = errors.New("it cannot be read")

// Each of these is an ErrUnreadable too.
var (
	// ErrFetching passes once the hub has that part from another.
	ErrFetching error = unreadable("this hub is still fetching that part of its history; try again in a moment, or at another hub")
	// ErrGivenUp lasts.
	ErrGivenUp error = unreadable("it was damaged before the backup that this ledger is from, so it cannot be read")
)

type unreadable string

func (u unreadable) Error() string { return string(u) }
func (unreadable) Unwrap() error   { return ErrUnreadable }
