package tally

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"crest/internal/step/feature"
	"crest/internal/step/guard"
)

// Sum is what some reports add up to for one event.
type Sum struct {
	// Disputed counts the people whose newest word denies the event or says that it is over.
	Score, Reporters, Disputed uint64
	// Closed counts the people whose report a ruling closed, and of whom the window has that or a later one, even if they took it back.
	Closed uint64
	// Repeaters are those of Reporters who had reported it before a closing that still stands, or whose reports
	// of it span two cloudlets. RepeatScore is their part of Score.
	Repeaters, RepeatScore uint64
	// Roamers are those of Repeaters whom their cloudlet does not know as earlier reporters. Any of them may be new.
	Roamers uint64
	// Moved counts the new reporters of such an event whose reports a correction at another cloudlet has replaced.
	Moved uint64
}

// Add adds another sum to s.
func (s *Sum) Add(other Sum) {
	s.Score += other.Score
	s.Reporters += other.Reporters
	s.Disputed += other.Disputed
	s.Closed += other.Closed
	s.Repeaters += other.Repeaters
	s.RepeatScore += other.RepeatScore
	s.Roamers += other.Roamers
	s.Moved += other.Moved
}

// KindCount is a number of reports of trouble whose main kind is Kind.
type KindCount struct {
	Kind    feature.Kind
	Reports uint64
}

// ByKind counts reports by rising kind. It holds no count of zero.
type ByKind []KindCount

// Add adds other counts to c.
func (c *ByKind) Add(other ByKind) {
	for _, count := range other {
		c.add(count.Kind, count.Reports)
	}
}

// Of returns the count of a kind.
func (c ByKind) Of(kind feature.Kind) uint64 {
	if i := slices.IndexFunc(c, func(count KindCount) bool { return count.Kind == kind }); i >= 0 {
		return c[i].Reports
	}
	return 0
}

// Total adds up the counts.
func (c ByKind) Total() (reports uint64) {
	for _, count := range c {
		reports += count.Reports
	}
	return reports
}

func (c *ByKind) add(kind feature.Kind, reports uint64) {
	i := 0
	for i < len(*c) && (*c)[i].Kind < kind {
		i++
	}
	if i == len(*c) || (*c)[i].Kind != kind {
		*c = slices.Insert(*c, i, KindCount{Kind: kind})
	}
	if (*c)[i].Reports += reports; (*c)[i].Reports == 0 {
		*c = append(ByKind(nil), slices.Delete(*c, i, i+1)...)
	}
}

// Sums is one cloudlet's share of every score at an epoch's cut.
type Sums struct {
	// Events is by the indexes of the scheme's events, and so is Members, which counts their reports.
	// Neither has an empty entry, since a cloudlet has reports of few of a region's events.
	Events  map[int]Sum
	Members map[int]ByKind
	Guards  map[guard.Key]uint64
	// Totals counts every report of trouble that nothing has replaced, and Closed those of them that closings keep from counting.
	Totals, Closed ByKind
	// Moves counts the members of each event that the window's Book has under another.
	Moves Moves
	// All is every vote, and Unmatched those that a sample of the guards draws from.
	All, Unmatched Load
	// Latest is Window.Latest, of the window and the scheme that were counted.
	Latest func(stride uint64, districts Strides, limit int) (drawn []Drawn, floor uint64)
}

// Clone returns sums that CountOn can change while s stays as it is.
func (s *Sums) Clone() *Sums {
	c := *s
	c.Events, c.Members, c.Guards, c.Totals = maps.Clone(s.Events), maps.Clone(s.Members), maps.Clone(s.Guards), slices.Clone(s.Totals)
	c.Closed, c.Moves = slices.Clone(s.Closed), maps.Clone(s.Moves)
	for i := range c.Members {
		c.Members[i] = slices.Clone(c.Members[i])
	}
	return &c
}

// Count sums the window under a scheme. Under each key a reporter counts once,
// with the most that a report of theirs is worth there.
func (w *Window) Count(s *Scheme) *Sums { return w.CountWith(s, nil) }

// CountWith is Count, and also tells each member, as EachMember would in a pass of its own.
func (w *Window) CountWith(s *Scheme, member func(Member)) *Sums {
	sums := &Sums{Events: map[int]Sum{}, Members: map[int]ByKind{}, Guards: map[guard.Key]uint64{}}
	w.count(s, sums, nil, 1, member)
	sums.Latest = w.Latest(s)
	return sums
}

// CountOn turns the sums of the window's votes up to through into those of all
// its votes. It counts again only the reporters whom the newer votes affect.
func (w *Window) CountOn(s *Scheme, sums *Sums, through uint64) {
	affected, forwarders := map[uint64]bool{}, map[uint64]bool{}
	w.skim(Final, func(vote *Vote, _ uint64) {
		if vote.Seq > through {
			affected[vote.Reporter] = true
		}
		if vote.Forward != 0 {
			forwarders[vote.Reporter] = true
		}
	})
	// Whatever one forwarder says may change which of the others' copies count.
	if slices.ContainsFunc(slices.Collect(maps.Keys(forwarders)), func(reporter uint64) bool { return affected[reporter] }) {
		maps.Copy(affected, forwarders)
	}
	some := w.of(affected)
	earlier := *some
	earlier.Cuts.Cut = through
	const minusOne = math.MaxUint64
	earlier.count(s, sums, affected, minusOne, nil)
	some.count(s, sums, affected, 1, nil)
	sums.Latest = w.Latest(s)
}

// mostUnpacked is how many votes of a packed window Window.of holds loose.
var mostUnpacked = 1 << 12

// of returns a short window with the votes of some reporters. They count there as
// they do in w, if they include either all who have forwarded something or none.
func (w *Window) of(reporters map[uint64]bool) *Window {
	some := &Window{Site: w.Site, Cuts: w.Cuts, Censuses: w.Censuses, Book: w.Book}
	var votes []Vote
	// Those that were packed stay so, since one reporter may have very many.
	file := func() {
		if slices.Reverse(votes); some.Votes == nil {
			some.Votes = votes
		} else if len(votes) > 0 {
			some.Older = slices.Insert(some.Older, 0, pack(w.Older[0].extractor, votes, w.Site))
		}
		votes = nil
	}
	for vote := range w.newest(Final, 0, func(h head, _ uint64) bool { return reporters[h.Reporter] }) {
		if votes = append(votes, *w.keep(vote)); len(votes) >= mostUnpacked && len(w.Older) > 0 {
			file()
		}
	}
	file()
	return some
}

// Latest returns a function that samples the votes that came after the learning cut and
// count under the scheme's guards.
func (w *Window) Latest(s *Scheme) func(stride uint64, districts Strides, limit int) (drawn []Drawn, floor uint64) {
	return func(stride uint64, districts Strides, limit int) ([]Drawn, uint64) {
		return w.Sample(Query{At: Final, Stride: stride, Unmatched: s, Districts: districts, after: w.Cuts.LearnCut, alone: true}, limit)
	}
}

// count adds the ballots of some reporters to sums, times one or minus one.
func (w *Window) count(s *Scheme, sums *Sums, only map[uint64]bool, times uint64, member func(Member)) {
	guards := guardSums{scores: sums.Guards, times: times}
	for ballots := range (poll{window: w, scheme: s, only: only, keyed: true}).byReporter() {
		for _, b := range ballots {
			load := Load{times, times * uint64(b.value)}
			sums.All.Add(load)
			if b.counts() {
				sums.Totals.add(b.trouble.Kind, times)
				if b.closed || b.spent {
					sums.Closed.add(b.trouble.Kind, times)
				}
			}
			var own Sum
			if b.tellsOfClosed {
				own.Closed = times
			}
			if b.moved {
				own.Moved = times
			}
			switch {
			case b.role == scoring:
				own.Score, own.Reporters = times*uint64(b.worth)*s.Events[b.event].Weight, times
				if b.repeater {
					own.Repeaters, own.RepeatScore = own.Reporters, own.Score
				}
				if b.repeater && !b.earlier {
					own.Roamers = own.Reporters
				}
				fallthrough
			case b.role == backing:
				sums.addMember(int(b.event), b.trouble.Kind, times)
				w.Book.addMove(&sums.Moves, b.seq, s.Events[b.event].ID, times)
				if member != nil {
					member(Member{b.seq, int(b.event)})
				}
			case b.role == disputing:
				own.Disputed = times
			case b.unmatched:
				sums.Unmatched.Add(load)
				guards.add(b.keys, b.reporter, uint64(b.worth)*s.guardWeight)
			}
			sums.add(int(b.event), own)
		}
	}
}

func (s *Sums) add(event int, sum Sum) {
	if sum == (Sum{}) {
		return
	}
	if sum.Add(s.Events[event]); sum == (Sum{}) {
		delete(s.Events, event)
	} else {
		s.Events[event] = sum
	}
}

func (s *Sums) addMember(event int, kind feature.Kind, reports uint64) {
	members := s.Members[event]
	if members.add(kind, reports); len(members) == 0 {
		delete(s.Members, event)
	} else {
		s.Members[event] = members
	}
}

// guardSums adds votes to the scores of their guards, times one or minus one.
type guardSums struct {
	scores map[guard.Key]uint64
	times  uint64

	reporter uint64
	// counted holds what the current reporter has added so far, by rising key.
	counted []keyWorth
}

type keyWorth struct {
	key   guard.Key
	worth uint64
}

// add counts a vote under its keys. A reporter's votes must come one after another.
func (g *guardSums) add(keys []guard.Key, reporter, worth uint64) {
	if reporter != g.reporter {
		g.reporter, g.counted = reporter, g.counted[:0]
	}
	for _, key := range keys {
		at, found := slices.BinarySearchFunc(g.counted, key, func(k keyWorth, key guard.Key) int { return cmp.Compare(k.key, key) })
		if !found {
			g.counted = slices.Insert(g.counted, at, keyWorth{key: key})
		}
		if added := &g.counted[at].worth; worth > *added {
			if g.scores[key] += g.times * (worth - *added); g.times != 1 && g.scores[key] == 0 {
				delete(g.scores, key)
			}
			*added = worth
		}
	}
}
