package edge

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/base/wire"
	"crest/internal/hub/peers"
	"crest/internal/link"
)

// A leader names the hub that is most likely to follow it. The cloudlets send that one copies of their answers at the cut, and the
// leader sends it the briefings that it needs to read those. It can then rank as soon as it is elected. journal/standby.md has the reasons.

// briefingPipe carries frames: a length, the cloudlet and the key as texts, and the data.
const briefingPipe peers.Pipe = "/briefings"

const (
	// A hub is named once it has been the likeliest at two looks in a row, successorCheck apart.
	successorCheck = time.Second
	// Hubs that are farFrom apart or more reach each other over their lines. Briefings then take at most half of
	// the line, or of the slowest that hubs may have, and wait while a ranking is due.
	farFrom     = 50 * time.Millisecond
	slowestKbps = 1000
	dueCheck    = 100 * time.Millisecond
	briefBurst  = 8 << 10
	// A stream ends if a write takes briefPatience.
	briefPatience = 10 * time.Second
)

// Hubs is what a Succession needs to know of the consensus.
type Hubs interface {
	Successor() string
	RoundTrip(hub string) time.Duration
}

// Succession is one of several hubs' part in that.
type Succession struct {
	network *peers.Network
	hubs    Hubs
	outKbps float64
	epoch   time.Duration

	mu sync.Mutex
	// stream is the last that a leader has opened, and given what has come on it. That is dropped an epoch after the stream's end.
	stream *net.Conn
	given  Briefings
}

// NewSuccession has this hub take briefings. outKbps is the declared rate of its line, or zero.
func NewSuccession(network *peers.Network, hubs Hubs, outKbps float64, epoch time.Duration) *Succession {
	s := &Succession{network: network, hubs: hubs, outKbps: max(outKbps, slowestKbps), epoch: epoch}
	briefingPipe.Serve(network, s.receive)
	return s
}

// replace ends the last stream, and returns what came on it.
func (s *Succession) replace(stream *net.Conn) (given Briefings) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream != nil {
		go (*s.stream).Close()
	}
	given, s.stream, s.given = s.given, stream, Briefings{}
	return given
}

// update changes what has been given, unless the stream has been replaced.
func (s *Succession) update(stream *net.Conn, change func(Briefings)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream == stream {
		change(s.given)
	}
}

func (s *Succession) receive(stream net.Conn) {
	defer stream.Close()
	s.replace(&stream)
	for in := bufio.NewReader(stream); ; {
		change, err := readBriefing(in)
		if err != nil {
			time.AfterFunc(s.epoch+briefPatience, func() { s.update(&stream, func(b Briefings) { clear(b) }) })
			return
		}
		s.update(&stream, func(b Briefings) { b.set(change) })
	}
}

func (b briefing) frame() []byte {
	var body, frame wire.Writer
	body.Text(b.cloudlet)
	body.Text(b.key)
	frame.Bytes(append(body, b.data...))
	return frame
}

func readBriefing(in *bufio.Reader) (b briefing, _ error) {
	size, err := binary.ReadUvarint(in)
	if err != nil {
		return b, err
	}
	if size > 2*link.MaxMessage {
		return b, wire.ErrMalformed
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(in, body); err != nil {
		return b, err
	}
	r := wire.NewReader(body)
	b = briefing{subject{r.Text(), r.Text()}, r.Rest()}
	return b, r.End()
}

// Begin gives a new leader's links what its predecessor has said. It comes before any other use of them.
func (s *Succession) Begin(l *Links) { l.inherited, l.outgoing = s.replace(nil), newOutgoing() }

// Run names and briefs a successor, until ctx ends. rankingDue is true from an epoch's end until its ranking is committed.
func (s *Succession) Run(ctx context.Context, l *Links, rankingDue func() bool) {
	var briefing sync.WaitGroup
	defer briefing.Wait()
	stop := func() {}
	for named, likeliest := "", ""; sleep.Tick(ctx, successorCheck); {
		was := likeliest
		if likeliest = s.hubs.Successor(); likeliest == "" || likeliest == named || likeliest != was || rankingDue() {
			continue
		}
		stop()
		whileNamed, cancel := context.WithCancel(ctx)
		hub := likeliest
		named, stop = hub, cancel
		_ = l.Listener.NameSuccessor(s.network.Roster().Find(hub).PublicKey) // It fails only for a hub that has just been removed.
		briefing.Go(func() {
			for ok := true; ok; ok = sleep.Tick(whileNamed, successorCheck) {
				if stream, err := briefingPipe.Open(whileNamed, s.network, hub); err == nil { // the consensus reports a hub that cannot be reached
					s.brief(whileNamed, stream, l.outgoing, func() bool { return s.hubs.RoundTrip(hub) >= farFrom }, rankingDue)
				}
			}
		})
	}
	stop()
}

// brief sends all briefings, and then each change, until the stream or ctx ends.
func (s *Succession) brief(ctx context.Context, stream net.Conn, o *outgoing, isFar, rankingDue func() bool) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { stream.Close() })
	go func() {
		_, _ = stream.Read(make([]byte, 1)) // It returns only when the other hub has gone.
		end()
	}()
	line := rate.NewLimiter(rate.Limit(s.outKbps*1000/8/2), briefBurst)
	for o.restart(); ctx.Err() == nil; {
		for isFar() && rankingDue() && sleep.For(ctx, dueCheck) {
		}
		var frames []byte
		for len(frames) < briefBurst {
			change, found := o.next()
			if !found {
				break
			}
			frames = append(frames, change.frame()...)
		}
		if len(frames) == 0 {
			select {
			case <-o.more:
			case <-ctx.Done():
			}
			continue
		}
		for part := range slices.Chunk(frames, briefBurst) {
			if isFar() && line.WaitN(ctx, len(part)) != nil || stream.SetWriteDeadline(time.Now().Add(briefPatience)) != nil {
				return
			}
			if _, err := stream.Write(part); err != nil {
				return
			}
		}
	}
}
