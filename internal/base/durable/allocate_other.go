//go:build !linux

package durable

import (
	"errors"
	"os"
)

// Allocate needs Linux.
func Allocate(*os.File, int64) error { return errors.ErrUnsupported }
