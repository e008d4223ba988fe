package tally

import (
	"iter"
	"slices"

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
}

const (
	// blocksAtOnce is about how many packed blocks' worth of ballots a poll holds at a time.
	blocksAtOnce = 16
	// runVotes is how many loose votes one core takes at a time.
	runVotes = 2048
)

// byReporter yields each reporter's ballots, newest first. Each slice is overwritten by the next.
func (p poll) byReporter() iter.Seq[[]ballot] {
	return func(yield func([]ballot) bool) {
		judge, parts := judge{window: p.window, scheme: p.scheme, verdicts: make([]verdict, len(p.scheme.Events))}, uint64(1)
		if p.only == nil {
			parts += uint64(len(p.window.Older) / blocksAtOnce)
		}
		runs, replaced := p.window.runs(), p.window.replaced()
		for part := range parts {
			wanted := func(h head, _ uint64) bool {
				return (parts == 1 || h.Reporter%parts == part) && (p.only == nil || p.only[h.Reporter])
			}
			cast := make([][]ballot, len(runs))
			parallel.Each(len(runs), func(i int) { cast[i] = p.cast(&runs[i], wanted, replaced, parts) })
			for ballots := range grouped(cast) {
				if judge.decide(ballots); !yield(ballots) {
					return
				}
			}
		}
	}
}

// runs cuts the window into short ones, the newest first.
func (w *Window) runs() (runs []Window) {
	for _, b := range w.Older {
		runs = append(runs, Window{Site: w.Site, Cuts: w.Cuts, Older: []*Block{b}})
	}
	votes := After(w.Votes, Start(w.Cuts))
	for some := range slices.Chunk(votes[:len(votes)-len(After(votes, w.Cuts.Cut))], runVotes) {
		runs = append(runs, Window{Site: w.Site, Cuts: w.Cuts, Votes: some})
	}
	slices.Reverse(runs)
	return runs
}

// replaced returns the seqs of the votes that were corrected, or whose text was forwarded again.
func (w *Window) replaced() map[uint64]bool {
	type target struct{ reporter, seq uint64 }
	corrected, forwarded, replaced := map[target]bool{}, map[uint32]bool{}, map[uint64]bool{}
	w.skim(Final, func(vote *Vote, _ uint64) {
		if corrected[target{vote.Reporter, vote.Seq}] || forwarded[vote.Forward] {
			replaced[vote.Seq] = true
		} else if vote.Forward != 0 {
			forwarded[vote.Forward] = true
		}
		if vote.Corrects != 0 {
			corrected[target{vote.Reporter, vote.Corrects}] = true
		}
	})
	return replaced
}

// cast returns the ballots of a run's wanted votes, newest first. Those are about one in so many parts.
func (p poll) cast(run *Window, wanted func(head, uint64) bool, replaced map[uint64]bool, parts uint64) (ballots []ballot) {
	if size := len(run.Votes); p.only == nil {
		for _, b := range run.Older {
			size += b.votes
		}
		ballots = make([]ballot, 0, min(size, size/int(parts)*9/8))
	}
	var keys []guard.Key
	for vote, value := range run.newest(Final, 0, wanted) {
		b := ballot{
			seq: vote.Seq, reporter: vote.Reporter, kinds: vote.Kinds, value: uint32(value), event: -1,
			kind: vote.Kind, stance: vote.Stance, named: len(vote.Phrases) > 0, replaced: replaced[vote.Seq],
		}
		if b.stance != feature.Aside {
			b.event = int32(p.scheme.Match(&vote.Features, run.Site))
		}
		b.outside = b.stance == feature.Happening && !p.scheme.admits(&vote.Features, run.Site, int(b.event))
		if b.unmatched = b.event < 0 && !b.outside && guard.Guarded(&vote.Features); b.unmatched && p.keyed && !b.replaced {
			const room, usual = 1024, 32
			if keys = keys[len(keys):]; cap(keys) < usual {
				keys = make([]guard.Key, 0, min(room, usual*(1+len(ballots))))
			}
			keys = p.scheme.divided.Keys(keys, &vote.Features)
			b.keys = keys
		}
		ballots = append(ballots, b)
	}
	return ballots
}

// grouped yields each reporter's ballots, in the order that they have in the runs.
func grouped(runs [][]ballot) iter.Seq[[]ballot] {
	return func(yield func([]ballot) bool) {
		type link struct {
			*ballot
			// next is the reporter's next link, or zero. follows is true of all but their first.
			next    int32
			follows bool
		}
		size := 0
		for _, run := range runs {
			size += len(run)
		}
		links, last := make([]link, 0, size), make(map[uint64]int32, size)
		for _, run := range runs {
			for i := range run {
				before, follows := last[run[i].reporter]
				if last[run[i].reporter] = int32(len(links)); follows {
					links[before].next = int32(len(links))
				}
				links = append(links, link{ballot: &run[i], follows: follows})
			}
		}
		var ballots []ballot
		for _, l := range links {
			if l.follows {
				continue
			}
			for ballots = append(ballots[:0], *l.ballot); l.next != 0; ballots = append(ballots, *l.ballot) {
				l = links[l.next]
			}
			if !yield(ballots) {
				return
			}
		}
	}
}
