package photo

import "io"

// Stream carries one request and its reply on a link's photo lane.
type Stream interface {
	io.ReadWriter
	// Close ends the write side.
	Close() error
	// Abort ends both sides, and wakes any Read or Write.
	Abort()
	// AfterReadable starts f in a goroutine once Read would not wait.
	AfterReadable(f func())
}
