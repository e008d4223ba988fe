//go:build !linux

package heap

// UseHugePages does nothing outside Linux.
func UseHugePages(int) {}
