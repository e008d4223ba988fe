package edge

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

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
	// A hub is named once it has been the likeliest at two looks in a row, successorCheck apart. It takes
	// another's place only after up to replaceAfter, since the whole fleet must be told, and all briefings sent again.
	successorCheck, replaceAfter = time.Second, 10 * time.Second
	// A stream ends if a write takes briefPatience.
	briefPatience = 10 * time.Second
)

// Succession is one of several hubs' part in that.
type Succession struct {
	network *peers.Network
	// likeliest returns the hub that would be elected next, or "".
	likeliest func() string
	epoch     time.Duration

	mu sync.Mutex
	// stream is the last that a leader has opened, and given what has come on it. That is dropped an epoch after the stream's end.
	stream *net.Conn
	given  Briefings
}

// NewSuccession has this hub take briefings.
func NewSuccession(network *peers.Network, likeliest func() string, epoch time.Duration) *Succession {
	s := &Succession{network: network, likeliest: likeliest, epoch: epoch}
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

// Given returns a copy of what a leader has said so far, unless this hub has begun to lead since.
func (s *Succession) Given() Briefings {
	s.mu.Lock()
	defer s.mu.Unlock()
	given := make(Briefings, len(s.given))
	for cloudlet, values := range s.given {
		given[cloudlet] = maps.Clone(values)
	}
	return given
}

// Begin gives a new leader's links what its predecessor has said. It comes before any other use of them.
func (s *Succession) Begin(l *Links) { l.inherited, l.outgoing = s.replace(nil), newOutgoing() }

// Run names and briefs a successor, until ctx ends. rankingDue is as in a peers.Line.
func (s *Succession) Run(ctx context.Context, l *Links, rankingDue func() bool) {
	var briefing sync.WaitGroup
	defer briefing.Wait()
	stop := func() {}
	for named, likeliest, since := "", "", time.Now(); sleep.Tick(ctx, successorCheck); {
		was := likeliest
		if likeliest = s.likeliest(); likeliest != was {
			since = time.Now()
			continue
		}
		if likeliest == "" || likeliest == named || rankingDue() || named != "" && time.Since(since) < min(replaceAfter, s.epoch/10) {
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
					brief(whileNamed, stream, l.outgoing, &s.network.Spare)
				}
			}
		})
	}
	stop()
}

// brief sends all briefings, and then each change, until the stream or ctx ends.
func brief(ctx context.Context, stream net.Conn, o *outgoing, line *peers.Spare) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { stream.Close() })
	go func() {
		_, _ = stream.Read(make([]byte, 1)) // It returns only when the other hub has gone.
		end()
	}()
	for o.restart(); ctx.Err() == nil; {
		var frames []byte
		for len(frames) < peers.TurnBytes {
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
		for part := range slices.Chunk(frames, peers.TurnBytes) {
			if line.Wait(ctx, len(part)); stream.SetWriteDeadline(time.Now().Add(briefPatience)) != nil {
				return
			}
			if _, err := stream.Write(part); err != nil {
				return
			}
		}
	}
}
