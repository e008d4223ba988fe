//go:build !linux

package store

// trimMapping leaves it to the kernel to reclaim a file's mapped pages.
func trimMapping(uintptr, int64) {}
