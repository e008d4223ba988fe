package gallery

import (
	"bufio"
	"context"
	"log/slog"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/photo"
)

// giveUpAfter ends a request that is still open. The plan stops counting on it
// long before; it is this long because a spent budget holds a reply for epochs.
const giveUpAfter = 15 * time.Minute

// readBuffer is small, since every link has a stream open. Long reads go past it.
const readBuffer = 128

// connection is a cloudlet's current link.
type connection struct {
	open func(context.Context) (photo.Stream, error)
	// ctx ends when the connection does, or is replaced.
	ctx    context.Context
	hangUp context.CancelFunc
}

// Connected makes the gallery use a cloudlet's new connection, until it ends. It never blocks.
func (g *Gallery) Connected(c *link.Conn) {
	// It may call before the hub has begun to rank, and so before Enrol.
	if member, ok := g.ledger.Member(c.Peer()); ok {
		g.Enrol(member.Enrolled)
	}
	g.connected(c.Context(), c.Peer(), func(ctx context.Context) (photo.Stream, error) { return c.OpenBulk(ctx) })
}

func (g *Gallery) connected(linked context.Context, peer string, open func(context.Context) (photo.Stream, error)) {
	g.tell(func(time.Time) {
		h := g.plan.holders[peer]
		if h == nil || g.ctx.Err() != nil {
			return
		}
		if old := g.connections[h]; old != nil {
			old.hangUp()
		}
		c := &connection{open: open}
		c.ctx, c.hangUp = context.WithCancel(g.ctx)
		g.connections[h] = c
		g.plan.setOnline(h, true)
		nudge(g.wakeBackfills)
		watch := photo.Watch{Most: h.mostListed()}
		g.work(func() { g.watchStock(h, c, watch) })
		context.AfterFunc(linked, func() { g.disconnected(h, c) })
	})
}

func (g *Gallery) disconnected(h *holder, c *connection) {
	g.tell(func(time.Time) {
		if g.connections[h] == c {
			delete(g.connections, h)
			g.plan.setOnline(h, false)
		}
	})
	c.hangUp()
}

// watchStock follows a cloudlet's lists, with no goroutine while it is silent. If they
// break off, it counts as having photos that it has not listed, and is asked about each event.
func (g *Gallery) watchStock(h *holder, c *connection, watch photo.Watch) {
	s, end, err := c.send(c.ctx, watch)
	reply := bufio.NewReaderSize(s, readBuffer)
	var read func()
	read = func() {
		for following := true; following; {
			var news photo.Stock
			if err == nil {
				news, err = photo.ReadStock(reply)
			}
			g.tell(func(now time.Time) {
				current := g.connections[h] == c
				if following = current && err == nil && g.plan.takeStock(now, h, news); current && !following {
					g.plan.stock.forget(h)
					h.stocked = true
				}
			})
			if following && reply.Buffered() == 0 {
				s.AfterReadable(func() { g.contained(read) })
				return
			}
		}
		end()
	}
	if err != nil {
		read()
	} else {
		s.AfterReadable(func() { g.contained(read) })
	}
}

func (g *Gallery) ask(c *connection, a *ask) {
	ctx, cancel := context.WithTimeout(c.ctx, giveUpAfter)
	defer cancel()
	for i, counted := range a.bases {
		a.request.Questions[i].Basis = g.basis(ctx, c, a.request.Questions[i], counted, a.holder.id)
	}
	err := c.exchange(ctx, a.request, func(reply *bufio.Reader) error {
		for range a.request.Questions {
			answer, err := photo.ReadAnswer(reply)
			if err != nil {
				return err
			}
			g.tell(func(now time.Time) { g.plan.answered(now, a, answer) })
		}
		return nil
	})
	if err != nil {
		g.tell(func(now time.Time) { g.plan.unanswered(now, a) })
	}
}

// basis returns that of a question, or nil. For a large scheme it first asks the cloudlet which part it needs.
func (g *Gallery) basis(ctx context.Context, c *connection, q photo.Question, of *counted, cloudlet string) *photo.Basis {
	schemes, err := of.members.Schemes()
	if err != nil {
		return nil
	}
	mark := g.ledger.Marks()[cloudlet]
	basis := &photo.Basis{Cuts: of.cuts(cloudlet), Scheme: schemes.First(), LogCut: mark.Cut, LogHash: mark.Hash, Senders: of.members.Senders()}
	if basis.Scheme != nil {
		return basis
	}
	first := photo.Question{Epoch: q.Epoch, Scheme: q.Scheme, Through: q.Through, Basis: basis}
	var answer photo.Answer
	err = c.exchange(ctx, photo.Ask{Questions: []photo.Question{first}}, func(reply *bufio.Reader) (err error) {
		answer, err = photo.ReadAnswer(reply)
		return err
	})
	if err != nil || !answer.Uncounted { // Its count may have come meanwhile.
		return nil
	}
	basis.Scheme = schemes.Second(answer.Touches)
	return basis
}

func (g *Gallery) fetch(ctx context.Context, c *connection, t *transfer, wanted photo.Offer) {
	item, err := g.download(ctx, c, t.holder.id, wanted, func(o photo.Offer, n int) {
		g.tell(func(now time.Time) { g.plan.received(now, t, o, n) })
	})
	g.tell(func(now time.Time) {
		delete(g.stops, t)
		if err != nil {
			g.plan.failed(now, t, err)
		} else {
			g.plan.delivered(now, t, item)
		}
	})
}

// download fetches a preview's report and the bytes that the hub lacks, and checks the whole.
// It passes on the preview's description at once, and again with each number of bytes that come.
func (g *Gallery) download(ctx context.Context, c *connection, cloudlet string, wanted photo.Offer, progress func(photo.Offer, int)) (*ledger.Item, error) {
	var o photo.Offer
	item, have := &ledger.Item{Cloudlet: cloudlet, Photo: &o}, g.files.size(wanted.ID)
	err := c.exchange(ctx, photo.Fetch{ID: wanted.ID, Source: wanted.Source, Offset: min(have, wanted.Size)}, func(reply *bufio.Reader) error {
		status, err := reply.ReadByte()
		if err == nil && status != photo.Present {
			return errAbsent
		}
		if err == nil {
			o, item.Report, err = photo.ReadOffer(reply)
		}
		if err != nil {
			return err
		}
		if o.ID != wanted.ID {
			have = 0
		}
		progress(o, 0)
		for chunk := make([]byte, o.Size); err == nil && have < o.Size; {
			var n int
			n, err = reply.Read(chunk[have:])
			if failure := g.files.write(o.ID, have, chunk[have:have+n]); failure != nil {
				slog.Warn("cannot save a preview; check the hub's disk", "error", failure)
				return failure
			}
			// After a lost packet, the last bytes come together with the stream's end.
			if have += n; have == o.Size {
				err = nil
			}
			if n > 0 && have == n && have < o.Size {
				g.files.note(o)
			}
			if n > 0 {
				progress(o, n)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	g.files.dropNote(o.ID)
	data, err := g.files.keep(o.ID)
	var preview *photo.Preview
	if err == nil {
		preview, err = photo.Parse(data)
	}
	if err != nil || item.Seq != wanted.Seq || o.Source != wanted.Source {
		slog.Warn("discarded a preview that does not match its offer", "cloudlet", cloudlet, "photo", o.ID)
		return nil, photo.ErrBadPreview
	}
	// These are the hub's own findings, and replace what the holder claimed.
	o.Shot, o.Size = preview.Shot, len(data)
	return item, nil
}

// exchange sends a request, and has read take the reply.
func (c *connection) exchange(ctx context.Context, request photo.Request, read func(*bufio.Reader) error) error {
	s, end, err := c.send(ctx, request)
	defer end()
	if err != nil {
		return err
	}
	return read(bufio.NewReaderSize(s, readBuffer))
}

// send puts a request on a stream of its own, which lasts until ctx ends or end is called.
func (c *connection) send(ctx context.Context, request photo.Request) (s photo.Stream, end func(), err error) {
	if s, err = c.open(ctx); err != nil {
		return nil, func() {}, err
	}
	stop := context.AfterFunc(ctx, s.Abort)
	if err = photo.WriteRequest(s, request); err == nil {
		err = s.Close()
	}
	return s, func() { stop(); s.Abort() }, err
}
