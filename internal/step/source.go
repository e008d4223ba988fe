package step

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Source answers a step's questions about the reports of one epoch and one
// set of producers. Each answer is fixed by the reports, so any two correct
// sources lead to the same step.
type Source interface {
	// Load weighs all the votes at a moment.
	Load(at tally.Moment) (tally.Load, error)
	// Evidence returns each producer's sample, in the order of Input.Producers,
	// of at most that producer's limit of votes.
	Evidence(q tally.Query) ([][]tally.Drawn, error)
	// Latest is Evidence of the votes that came after the learning cut and count under
	// the scheme's guards, within each producer's LatestLimit. Top is likely to follow.
	Latest(s *tally.Scheme, stride uint64, districts tally.Strides, f Forecast) ([][]tally.Drawn, error)
	// Top returns the k events with the highest scores above zero.
	Top(s *tally.Scheme, k int, f Forecast) (Top, error)
	// Districts returns the highest of each district's events, as Top does. It follows a Top of the same scheme.
	Districts(s *tally.Scheme, q Quota) ([][]Scored, error)
	// Earlier returns, by ruling, how many people's reports each closing that was made
	// within the window closed. It follows a Top of the same scheme.
	Earlier(s *tally.Scheme) map[uint64]uint64
	// Moves returns how many reports each of the scheme's events has that the last ranking
	// to count them had for another. It follows a Top of the same scheme.
	Moves(s *tally.Scheme) (Moved, error)
	// Sizes returns how many reports each producer's window has up to the learning cut. It follows a sample.
	Sizes() []uint64
	// Cuts returns each producer's cut. It follows a Top.
	Cuts() []uint64
	// Guards returns the guards that weigh at least least, heaviest first and
	// then by key, up to limit of them. It follows a Top of the same scheme.
	Guards(s *tally.Scheme, least uint64, limit int) ([]guard.Sum, error)
}

// Top is the answer to Source.Top.
type Top struct {
	// Events are by falling score, and then by index, which is by age.
	Events []Scored
	// All is every vote, and Unmatched those that count under guards.
	All, Unmatched tally.Load
	// Totals counts every report of trouble, and Closed those that closings keep from counting.
	Totals, Closed tally.ByKind
}

// Published returns the totals as a ranking gives them, by the names of their kinds.
func (t Top) Published(r *rules.Rules) map[string]ranking.Total {
	var ranked tally.ByKind
	for _, e := range t.Events {
		ranked.Add(e.Members)
	}
	kinds, totals := catalog.NewKinds(r), map[string]ranking.Total{}
	for _, count := range t.Totals {
		totals[kinds.Of(count.Kind).Name] = ranking.Total{Reports: count.Reports, Ranked: ranked.Of(count.Kind), Closed: t.Closed.Of(count.Kind)}
	}
	return totals
}

// Scored is an event's exact total.
type Scored struct {
	// Index is the event's position in the scheme.
	Index int
	tally.Sum
	// Members counts the reports that the event counts.
	Members tally.ByKind
	// Holders are the positions of the producers that have a share in the score, rising, and Shares follows them.
	Holders []int
	Shares  []uint64
}

// AddShare adds the next producer's share of the event.
func (s *Scored) AddShare(producer int, sum tally.Sum, members tally.ByKind) {
	s.Add(sum)
	s.Members.Add(members)
	if sum.Score > 0 {
		s.Holders, s.Shares = append(s.Holders, producer), append(s.Shares, sum.Score)
	}
}

// ShareOf returns a producer's part of the score.
func (s *Scored) ShareOf(producer int) uint64 {
	if at, holds := slices.BinarySearch(s.Holders, producer); holds {
		return s.Shares[at]
	}
	return 0
}

// Forecast is the step's guess at what Top will say. A source may use it to
// do less work, but never to change an answer.
type Forecast struct {
	// Threshold is the last ranked score, and Mass the value of all votes.
	Threshold, Mass uint64
	// Scores is indexed like the scheme's events.
	Scores []uint64
	// Guards says whether the step is likely to ask about guards.
	Guards bool
	// Districts says that it will ask for districts, in the smallest of which any event may rank.
	Districts bool
	// Unmatched is the load of the votes that count under guards.
	Unmatched tally.Load

	// weight is the highest of a kind, and light is lightestGuard.
	weight, light uint64
}

// lightestGuard returns the lowest threshold that guards can save anything at.
func lightestGuard(r *rules.Rules) uint64 { return 2 * r.Settings.EvidencePerEvent * r.MaxWeight() }

// resolution limits the work of a proof: no guard is weighed against less than this
// fraction of all the unmatched votes, so only about so many can be heavy at each size.
const resolution = 500

// Least returns the weight from which a step asks about guards, given its last ranked score.
func (f Forecast) Least(threshold uint64, unmatched tally.Load) uint64 {
	return max(threshold, unmatched.Mass*f.weight/resolution, f.light, 1)
}

// Producer is a cloudlet whose reports a step counts.
type Producer struct {
	ID string
	// Budget is its link's bytes for an epoch, or zero for no limit.
	Budget int64
	// Vocabulary is the version of the one that it read its reports by, unless that is the rules' own.
	Vocabulary string
}

// ampleVotes is the sample of a budget of about 36,000 bytes.
const ampleVotes = 1000

// LimitFor returns how many votes a sample may take from the producer. Somebody is waiting
// for a ranking on demand, and it must leave the budget to the regular ones.
func (p Producer) LimitFor(q tally.Query, r *rules.Rules) int {
	switch s := r.Settings; {
	case q.Unmatched.Filtered(), q.At == tally.Late:
		return min(p.Limit(s)/2, p.LatestLimit(s))
	case r.Districts != nil && p.budgetedVotes(s) < ampleVotes:
		// They take two more samples and a longer push, for which a small budget has no room to spare.
		const uniformShare, otherShare = 2, 6
		if q.Unmatched == nil {
			return min(p.Limit(s), p.budgetedVotes(s)/uniformShare)
		}
		return min(p.Limit(s), p.budgetedVotes(s)/otherShare)
	}
	return p.Limit(r.Settings)
}

// LatestLimit returns how many votes may travel with the producer's push: what its
// link carries in about a second.
func (p Producer) LatestLimit(s rules.Settings) int {
	const fewest = 100
	if p.Budget == 0 || s.EvidencePerEvent == 0 {
		return p.Limit(s)
	}
	return int(min(int64(p.Limit(s)), max(p.Budget/packedVoteBytes*1000/s.EpochMs, fewest)))
}
