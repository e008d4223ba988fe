// Package album is the cloudlet's side of the photo lane. It answers the hub's
// questions about an event's photos and texts, and sends previews. Nothing is
// read or decoded until the hub asks.
package album

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/photo"
)

// stockPoll is how often a cloudlet without photos looks whether one has come.
const stockPoll = 500 * time.Millisecond

// errFound ends a scan early.
var errFound = errors.New("found")

// reports is what an album needs of the store.
type reports interface {
	Head() uint64
	Scan(after, through uint64, fn func(store.Saved) error) error
	Photo(seq uint64, n int) ([]byte, error)
}

// Album serves a cloudlet's photos. It is safe for concurrent use.
type Album struct {
	reports  reports
	members  Members
	previews *renderer

	mu sync.Mutex
	// bareThrough is the seq up to which no report has a photo.
	bareThrough uint64
}

// Members gives the seqs of an event's reports, newest first, unless the cloudlet has
// no count that the question names. It may wait, and is called from several goroutines.
type Members func(context.Context, photo.Question) (seqs []uint64, counted bool)

// New returns the album of a store.
func New(s *store.Store, members Members) *Album {
	return &Album{reports: s, members: members, previews: newRenderer(s)}
}

// Serve answers the hub's requests until ctx or the connection ends.
func (a *Album) Serve(ctx context.Context, c *link.Conn) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		s, err := c.AcceptBulk(ctx)
		if err != nil {
			return
		}
		handlers.Go(func() { a.handle(ctx, s) })
	}
}

func (a *Album) handle(ctx context.Context, s photo.Stream) {
	defer context.AfterFunc(ctx, s.Abort)()
	if a.reply(ctx, s) != nil || s.Close() != nil {
		s.Abort() // the hub asks again, here or elsewhere
	}
}

func (a *Album) reply(ctx context.Context, s io.ReadWriter) error {
	from := bufio.NewReader(s)
	request, err := photo.ReadRequest(from)
	if errors.Is(err, photo.ErrVersion) {
		slog.Warn("cannot serve photos", "error", err)
	}
	if err != nil {
		return err
	}
	// The link frees a stream only once its end has been read.
	if _, err := from.WriteTo(io.Discard); err != nil {
		return err
	}
	switch r := request.(type) {
	case photo.Ask:
		return a.answerAll(ctx, s, r)
	case photo.Fetch:
		return a.send(ctx, s, r)
	case photo.Slice:
		return a.sendSlice(ctx, s, r)
	default:
		return a.watch(ctx, s)
	}
}

func (a *Album) send(ctx context.Context, to io.Writer, f photo.Fetch) error {
	reply := bytes.NewBuffer([]byte{photo.Absent})
	p, saved := a.previews.get(ctx, f.Source), a.saved(f.Seq)
	if p != nil && p.ID == f.ID && f.Offset <= len(p.Data) && saved.Photos > 0 {
		reply = bytes.NewBuffer([]byte{photo.Present})
		_ = photo.WriteReport(reply, forHub(saved)) // a buffer takes any write
		reply.Write(p.Data[f.Offset:])
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := reply.WriteTo(to)
	return err
}

func (a *Album) sendSlice(ctx context.Context, to io.Writer, s photo.Slice) error {
	full, err := a.previews.enlarge(ctx, s)
	switch {
	case errors.Is(err, errGone), errors.Is(err, photo.ErrNotAnImage), errors.Is(err, photo.ErrTooLarge):
		return photo.WriteSheet(to, photo.Sheet{Refusal: err.Error()})
	case err != nil:
		return err
	}
	if err := photo.WriteSheet(to, full.Sheet); err != nil {
		return err
	}
	_, err = to.Write(full.data[min(s.Offset, full.Size):min(s.Offset+s.Length, full.Size)])
	return err
}

func (a *Album) watch(ctx context.Context, to io.Writer) error {
	for !a.stocked() {
		if !sleep.For(ctx, stockPoll) {
			return ctx.Err()
		}
	}
	_, err := to.Write([]byte{photo.Present})
	return err
}

// stocked tells whether any report has a photo, or may have.
func (a *Album) stocked() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.reports.Scan(a.bareThrough, a.reports.Head(), func(s store.Saved) error {
		if s.Photos > 0 {
			return errFound
		}
		a.bareThrough = s.Seq
		return nil
	}) != nil
}
