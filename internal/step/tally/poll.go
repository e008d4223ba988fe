package tally

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/parallel"
)

// poll turns a window's votes into ballots. It matches them in the log's order, which is their
// order in memory, and on all cores. Only then does it put each reporter's together.
type poll struct {
	window *Window
	scheme *Scheme
	// only, unless it is nil, holds the reporters who are wanted.
	only map[uint64]bool
	// keyed asks for the guards of each unmatched ballot.
	keyed bool
	// closed is filled in by judged, and corrected and copies by byReporter.
	closed    closedIn
	corrected map[uint64]bool
	copies    map[uint64]uint32
}

const (
	// blocksAtOnce is about how many packed blocks' worth of ballots a poll holds at a time.
	blocksAtOnce = 8
	// runVotes is how many loose votes one core takes at a time.
	runVotes = 1024
)

// byReporter yields each reporter's ballots, newest first. Each slice is overwritten by the next.
func (p poll) byReporter() iter.Seq[[]ballot] {
	p.corrected, p.copies = p.window.replaced(p.scheme)
	return p.judged()
}

// replaced returns the seqs of the votes that were corrected, and Forwards.
func (w *Window) replaced(s *Scheme) (corrected map[uint64]bool, forwards map[uint64]uint32) {
	corrected, forwarders := w.replacements()
	if len(forwarders) > 0 {
		forwards = mergeForwards(poll{window: w, scheme: s, only: forwarders, corrected: corrected}.judged())
	}
	return corrected, forwards
}

// Forwards returns, by seq, the worth of each forward that counts for its copies.
func (w *Window) Forwards(s *Scheme) map[uint64]uint32 {
	_, forwards := w.replaced(s)
	return forwards
}

// judged is byReporter, once it is known which votes others replace.
func (p poll) judged() iter.Seq[[]ballot] {
	p.closed = p.window.closedUnder(p.scheme)
	return func(yield func([]ballot) bool) {
		judge := judge{window: p.window, scheme: p.scheme, docket: spareDockets.Get().(*docket), successors: map[uint64]successor{}}
		defer spareDockets.Put(judge.docket)
		judge.makeRoom(len(p.scheme.Events))
		parts := 1 + uint64(len(p.window.Older)/blocksAtOnce)
		runs := p.window.runs(int(parts))
		boxes, groups := make([]*box, len(runs)), spareGroups.Get().(*groups)
		defer spareGroups.Put(groups)
		for i := range boxes {
			boxes[i] = spareBoxes.Get().(*box)
			defer boxes[i].spare()
		}
		for part := range parts {
			wanted := func(h head, _ uint64) bool {
				return (parts == 1 || h.Reporter%parts == part) && (p.only == nil || p.only[h.Reporter])
			}
			parallel.Each(len(runs), func(i int) { p.cast(boxes[i], &runs[i], wanted) })
			for ballots := range groups.of(boxes) {
				if judge.decide(ballots); !yield(ballots) {
					return
				}
			}
		}
	}
}

// box holds the ballots of one run, newest first, and their keys.
type box struct {
	ballots []ballot
	keys    []guard.Key
}

// spare empties the box, so that it keeps no vote alive, and leaves it to the next poll.
func (b *box) spare() {
	clear(b.ballots)
	spareBoxes.Put(b)
}

// The memory of a poll serves the next, or it would be most of the garbage.
var (
	spareBoxes   = sync.Pool{New: func() any { return new(box) }}
	spareDockets = sync.Pool{New: func() any { return new(docket) }}
	spareGroups  = sync.Pool{New: func() any { return &groups{seed: maphash.MakeSeed()} }}
)

// runs cuts the window into short ones, the newest first, of up to so many blocks.
func (w *Window) runs(blocks int) (runs []Window) {
	for some := range slices.Chunk(w.Older, blocks) {
		runs = append(runs, Window{Site: w.Site, Cuts: w.Cuts, Older: some})
	}
	votes := After(w.Votes, Start(w.Cuts))
	for some := range slices.Chunk(votes[:len(votes)-len(After(votes, w.Cuts.Cut))], runVotes) {
		runs = append(runs, Window{Site: w.Site, Cuts: w.Cuts, Votes: some})
	}
	slices.Reverse(runs)
	return runs
}

// cast fills a box with the ballots of a run's wanted votes.
func (p poll) cast(into *box, run *Window, wanted func(head, uint64) bool) {
	warm(run.Votes)
	ballots, keys := into.ballots[:0], into.keys[:0]
	var held []catalog.Held
	for vote, value := range run.newest(Final, 0, wanted) {
		b := ballot{
			seq: vote.Seq, reporter: vote.Reporter, corrects: vote.Corrects, over: vote.Over, value: uint32(value), worth: uint32(value),
			event: -1, stance: vote.Stance, named: len(vote.Phrases) > 0, corrected: p.corrected[vote.Seq], saved: vote.firstSave(), roaming: vote.Roaming,
		}
		if vote.Renewed {
			b.corrects = 0 // It speaks of what its sender said before it, as its first entry did.
		}
		if b.trouble.Kind = vote.Kind; len(run.Older) == 0 {
			b.lasting = vote
		} else {
			b.trouble = vote.Trouble()
		}
		if b.stance != feature.Aside {
			held = p.closed.appendHeld(held[:0], vote)
			placed := p.scheme.Place(&vote.Features, run.Site, held)
			b.event, b.closing, b.closed = int32(placed.Event), placed.Closing, placed.Closed
			b.keptOut, b.earlier = p.closed.earlier[b.event] != nil, p.closed.reportedBefore(b.event, vote)
		}
		b.outside = b.stance == feature.Happening && !p.scheme.admits(&vote.Features, run.Site, int(b.event))
		b.unmatched = b.event < 0 && !b.outside && !b.closed && guard.Guarded(&vote.Features)
		if vote.Forward != 0 && b.stance == feature.Happening {
			b.forward = forwardOf(vote, b.event)
			if p.copies != nil {
				b.worth = p.copies[b.seq]
				b.repeated = b.worth == 0
			}
		}
		if b.unmatched && p.keyed && b.counts() {
			from := len(keys)
			keys = p.scheme.divided.Keys(keys, &vote.Features)
			b.keys = keys[from:]
		}
		ballots = append(ballots, b)
	}
	*into = box{ballots, keys}
}

// warm brings the votes' names into the processor's cache. Matching would wait
// for each in turn, whereas the misses of so short a loop overlap.
func warm(votes []Vote) {
	var touched byte
	for i := range votes {
		for _, p := range votes[i].Phrases {
			if name := p.Names[0]; name != "" && p.Text != "" {
				touched += name[0] + p.Text[0]
			}
		}
	}
	runtime.KeepAlive(touched)
}

// groups puts each reporter's ballots together.
type groups struct {
	seed maphash.Seed
	// links[0] stands for none.
	links []link
	// last is a hash table, at most half full, of each reporter's last link so far.
	last []int32
}

type link struct {
	*ballot
	// next is the reporter's next link, or zero. follows is true of all but their first.
	next    int32
	follows bool
}

// of yields each reporter's ballots, in the order that they have in the boxes.
func (g *groups) of(boxes []*box) iter.Seq[[]ballot] {
	return func(yield func([]ballot) bool) {
		g.link(boxes)
		var ballots []ballot
		for _, l := range g.links[1:] {
			if l.follows {
				continue
			}
			for ballots = append(ballots[:0], *l.ballot); l.next != 0; ballots = append(ballots, *l.ballot) {
				l = g.links[l.next]
			}
			if !yield(ballots) {
				return
			}
		}
	}
}

func (g *groups) link(boxes []*box) {
	size := 0
	for _, b := range boxes {
		size += len(b.ballots)
	}
	slots := 2 << bits.Len(uint(size))
	g.links, g.last = append(slices.Grow(g.links[:0], size+1), link{}), slices.Grow(g.last[:0], slots)[:slots]
	clear(g.last)
	for _, b := range boxes {
		for i := range b.ballots {
			reporter, mask := b.ballots[i].reporter, uint64(slots-1)
			slot := maphash.Comparable(g.seed, reporter) & mask
			for g.last[slot] != 0 && g.links[g.last[slot]].reporter != reporter {
				slot = (slot + 1) & mask
			}
			before := g.last[slot]
			g.last[slot], g.links[before].next = int32(len(g.links)), int32(len(g.links))
			g.links = append(g.links, link{ballot: &b.ballots[i], follows: before != 0})
		}
	}
}
