package phototest

import "io"

// End is one end of a stream in memory. It is a photo.Stream.
type End struct {
	*io.PipeReader
	*io.PipeWriter
}

// Pipe returns both ends of a stream. A write waits until it has been read.
func Pipe() (a, b End) {
	a.PipeReader, b.PipeWriter = io.Pipe()
	b.PipeReader, a.PipeWriter = io.Pipe()
	return a, b
}

// Close ends the write side.
func (e End) Close() error { return e.PipeWriter.Close() }

// AfterReadable starts f at once, and leaves the waiting to its Read.
func (End) AfterReadable(f func()) { go f() }

// Abort ends both sides.
func (e End) Abort() {
	e.PipeReader.Close()
	e.PipeWriter.CloseWithError(io.ErrClosedPipe)
}
