package durable

import (
	"errors"
	"io"
	"time"
)

const (
	// readPatience is how long reads of a file may go on failing, in all, before that counts as damage.
	readPatience = 30 * time.Second
	readPause    = 100 * time.Millisecond
	// leastTries is what each read gets even after that.
	leastTries = 3
)

// Patient returns a reader that waits for a read error to pass, since what stays unreadable is given up.
func Patient(file io.ReaderAt) io.ReaderAt { return &patientReader{file: file} }

type patientReader struct {
	file   io.ReaderAt
	waited time.Duration
}

func (r *patientReader) ReadAt(p []byte, at int64) (int, error) {
	for try := 1; ; try++ {
		began := time.Now()
		n, err := r.file.ReadAt(p, at)
		if err == nil || errors.Is(err, io.EOF) || r.waited >= readPatience && try >= leastTries {
			return n, err
		}
		if r.waited < readPatience {
			time.Sleep(readPause)
		}
		r.waited += time.Since(began)
	}
}
