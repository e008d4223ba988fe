package cli

import (
	"bytes"
	"io"
	"time"
)

// logPatience is how long a line of the log may hold up the work that it describes.
const logPatience = time.Second

// impatientWriter keeps a node at work while its log is not read, as when a collector or a disk
// hangs. It holds one line for the reader, and drops later ones. A logger calls it one line at a time.
type impatientWriter struct {
	to io.Writer
	// stuck is closed when the line that outlasted logPatience has been written.
	stuck chan struct{}
}

func (w *impatientWriter) Write(line []byte) (int, error) {
	if w.stuck != nil {
		select {
		case <-w.stuck:
			w.stuck = nil
		default:
			return len(line), nil
		}
	}
	written, own := make(chan struct{}), bytes.Clone(line)
	go func() {
		defer close(written)
		_, _ = w.to.Write(own) // there is nowhere to report a failure
	}()
	select {
	case <-written:
	case <-time.After(logPatience):
		w.stuck = written
	}
	return len(line), nil
}
