package ranking

import "errors"

// ErrUnreadable means that a stored step or ranking is damaged, and that no other hub has it.
var ErrUnreadable = errors.New("it cannot be read")
