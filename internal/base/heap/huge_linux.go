package heap

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// UseHugePages asks for huge pages under the heap's next so many bytes, which spares a large heap that
// is read at random most misses of the TLB. Go never asks, and many systems give them only on request.
// The hint stays on the addresses when the collector frees them, and takes no memory until they are used.
func UseHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // A kernel without them is only slower.
	debug.FreeOSMemory()
}
