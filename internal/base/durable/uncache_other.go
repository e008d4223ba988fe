//go:build !linux

package durable

// Uncache does nothing except on Linux.
func Uncache(string) error { return nil }
