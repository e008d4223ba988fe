package intake

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxArrivingBytes is what all requests in progress may hold in memory.
	maxArrivingBytes = 32 << 20
	// unchargedBytes of each request are not counted against that, so that a crowd
	// of large or slow requests cannot keep out an ordinary text report.
	unchargedBytes = 8 << 10

	// stallTimeout is how long a client may send or take nothing.
	stallTimeout = 30 * time.Second
	// minBytesPerSecond is the slowest pace at which a body may go on arriving.
	minBytesPerSecond = 256
	// drainTimeout is how long the rest of a refused body is read.
	drainTimeout = 10 * time.Second
)

var errBusy = refusal{http.StatusServiceUnavailable, "the cloudlet is busy with other uploads; send the report again in a few seconds"}

// body reads a request within limits on its size, pace and memory.
type body struct {
	request *http.Request
	control *http.ResponseController
	memory  *semaphore.Weighted
	started time.Time

	max    int64
	remedy string
	read   int64
	held   int64
	ended  bool
	// uploading means that the memory for receiving photos is held.
	uploading bool
}

func newBody(w http.ResponseWriter, r *http.Request, memory *semaphore.Weighted) *body {
	return &body{request: r, control: http.NewResponseController(w), memory: memory, started: time.Now(), ended: r.ContentLength == 0}
}

// limit sets the most that may be read, and what to tell a client that sends more.
func (b *body) limit(size int64, remedy string) { b.max, b.remedy = size, remedy }

func (b *body) Read(p []byte) (int, error) {
	if max(b.read, b.request.ContentLength) > b.max {
		return 0, b.tooLarge()
	}
	if b.ended {
		return 0, io.EOF
	}
	earned := time.Duration(b.read) * time.Second / minBytesPerSecond
	_ = b.control.SetReadDeadline(time.Now().Add(stallTimeout + min(0, earned-time.Since(b.started))))
	n, err := b.request.Body.Read(p)
	b.read += int64(n)
	b.ended = errors.Is(err, io.EOF)
	switch {
	case b.read > b.max:
		return 0, b.tooLarge()
	case b.ended:
		// A deadline left in place would cancel the request while it is being saved.
		_ = b.control.SetReadDeadline(time.Time{})
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = refusal{http.StatusRequestTimeout, "the request stalled, so nothing was saved; send it again"}
	case err != nil:
		err = refusal{http.StatusBadRequest, "the request broke off, so nothing was saved; send it again"}
	}
	return n, err
}

func (b *body) tooLarge() error {
	return refusal{http.StatusRequestEntityTooLarge, fmt.Sprintf("the request is larger than %d bytes; %s", b.max, b.remedy)}
}

// hold counts size more bytes of memory against the request, until release.
func (b *body) hold(size int) error {
	if !b.memory.TryAcquire(charge(b.held+int64(size)) - charge(b.held)) {
		return errBusy
	}
	b.held += int64(size)
	return nil
}

// short reports whether the body is too small to be an upload, although a browser sends every form as multipart.
func (b *body) short() bool {
	return b.request.ContentLength >= 0 && b.request.ContentLength <= unchargedBytes
}

// beginUpload is called at each photo, so that the text before it is never refused for its sake.
func (b *body) beginUpload() error {
	if b.uploading || b.short() {
		return nil
	}
	b.uploading = true
	return b.hold(uploadBufferBytes)
}

func (b *body) release() { b.memory.Release(charge(b.held)) }

func charge(held int64) int64 { return max(held-unchargedBytes, 0) }

// readAll reads r, which is the body or a part of it, into memory.
func (b *body) readAll(r io.Reader) ([]byte, error) { return io.ReadAll(holdingReader{r, b}) }

type holdingReader struct {
	io.Reader
	body *body
}

func (r holdingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if busy := r.body.hold(n); busy != nil {
		return 0, busy
	}
	return n, err
}

// drain sends the reply and then reads what is left of the body. Closing with
// bytes unread would reset the connection, and many clients, which read only
// when they have sent everything, would never see why.
func (b *body) drain() {
	_ = b.control.Flush()
	_ = b.control.SetReadDeadline(time.Now().Add(drainTimeout))
	_, _ = io.Copy(io.Discard, b.request.Body)
}
