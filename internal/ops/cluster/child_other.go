//go:build !linux

package cluster

import "syscall"

// childAttributes leaves the node in the supervisor's process group. Only Linux
// can tie a child's life to its parent's; elsewhere the group is what lets a
// closed terminal or one kill end them all.
func childAttributes() *syscall.SysProcAttr {
	return nil
}

// awaitStop does not wait, since only Linux can do so without reaping the child.
func awaitStop(int) {}
