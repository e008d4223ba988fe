// Package photoserver is the cloudlet's side of the photo lane. It tells the hub which
// photos it has of each event, answers its questions, and sends previews. No
// photo is read or decoded until the hub fetches it.
package photoserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"sync"

	"crest/internal/base/entries"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/model/report"
	"crest/internal/photo"
)

// reports is what a Server needs of the store.
type reports interface {
	Head() uint64
	Position() (store.Position, <-chan struct{})
	Scan(after, through uint64, fn func(store.Saved) error) error
	Versions(of store.Saved) ([]store.Saved, error)
	FindOrigin(report.OriginID) (store.Saved, error)
	Photo(seq uint64, n int) ([]byte, error)
	Digests(seq uint64) ([]store.Digest, error)
}

// Server serves a cloudlet's photos. It is safe for concurrent use.
type Server struct {
	reports  reports
	counts   Counts
	previews *renderer

	mu sync.Mutex
	// bareThrough is the seq up to which no report has a photo.
	bareThrough uint64
	// inWindow holds the photos of the window's reports up to indexed, oldest first.
	inWindow []photo.Original
	indexed  uint64
}

// Counts tells which reports count for which event. It is called from several goroutines.
type Counts interface {
	// Members gives the seqs of an event's reports, newest first, unless the
	// cloudlet has no count that the question names. It may wait.
	Members(context.Context, photo.Question) (seqs []uint64, counted bool)
	// Newest gives the newest count, if there is one, and a channel that is closed at the next.
	Newest() (*Count, <-chan struct{})
}

// Toucher is what Counts may be too.
type Toucher interface {
	// Touches answers a question whose Basis has no scheme.
	Touches(photo.Question) []byte
}

// touches returns the Touches of the answer to a question that is not counted.
func (a *Server) touches(q photo.Question) []byte {
	if counts, can := a.counts.(Toucher); can && q.Basis != nil && len(q.Basis.Scheme) == 0 {
		return counts.Touches(q)
	}
	return nil
}

// Count is one count of the reports after Start, through Cut.
type Count struct {
	Scheme     entries.Digest
	Start, Cut uint64
	// Members yields the event and the seq of each report that counts for one, in any order.
	Members iter.Seq2[uint64, uint64]
}

// New returns the Server of a store.
func New(s reports, counts Counts) *Server {
	return &Server{reports: s, counts: counts, previews: newRenderer(s)}
}

// Serve answers the hub's requests until ctx or the connection ends.
func (a *Server) Serve(ctx context.Context, c *link.Conn) {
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

func (a *Server) handle(ctx context.Context, s photo.Stream) {
	defer context.AfterFunc(ctx, s.Abort)()
	if a.reply(ctx, s) != nil || s.Close() != nil {
		s.Abort() // the hub asks again, here or elsewhere
	}
}

func (a *Server) reply(ctx context.Context, s io.ReadWriter) error {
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
	case photo.Album:
		return a.sendLeaf(ctx, s, r)
	case photo.Watch:
		return a.watch(ctx, s, r.Most)
	}
	return nil
}

func (a *Server) send(ctx context.Context, to io.Writer, f photo.Fetch) error {
	reply := bytes.NewBuffer([]byte{photo.Absent})
	p, err := a.previews.get(ctx, f.Source)
	if err != nil {
		return err
	}
	if p != nil {
		saved, err := a.saved(f.Seq)
		originals := a.originals(f.Seq)
		if err != nil || f.Index >= len(originals) {
			return errors.Join(errors.New("the photo's report cannot be read"), err)
		}
		if p.ID != f.ID {
			f.Offset = 0
		}
		reply = bytes.NewBuffer([]byte{photo.Present})
		offer := photo.Offer{Shot: p.Shot, Source: f.Source, Size: len(p.Data), Digest: originals[f.Index].Digest}
		_ = photo.WriteOffer(reply, offer, forHub(saved)) // a buffer takes any write
		reply.Write(p.Data[min(f.Offset, len(p.Data)):])
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err = reply.WriteTo(to)
	return err
}

func (a *Server) sendSlice(ctx context.Context, to io.Writer, s photo.Slice) error {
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
