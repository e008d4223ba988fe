package durable

import (
	"errors"
	"slices"
	"syscall"
)

// IsFull reports whether an error says that a disk, or a quota, has no room.
func IsFull(err error) bool { return isAny(err, syscall.ENOSPC, syscall.EDQUOT) }

// IsPassing reports whether an error comes from the state of the machine, and so says nothing against the files. Nothing may be deleted for it.
func IsPassing(err error) bool {
	return IsFull(err) || isAny(err, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.EACCES)
}

func isAny(err error, causes ...error) bool {
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
