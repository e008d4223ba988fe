// Package replica holds a copy of parts of one cloudlet's votes, and knows which parts it lacks.
package replica

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/step/tally"
)

// Run is all that a span of a log gives to a window. Both lists are by rising Seq.
type Run struct {
	Span
	Votes         []tally.Vote
	PhotoVersions []tally.PhotoVersion
}

// RunOf returns a span of a window, which must cover it.
func RunOf(w *tally.Window, span Span) Run {
	run, part := Run{Span: span}, *w
	part.Cuts = ranking.Cuts{Earlier: []uint64{span.After}, Cut: span.Through}
	for vote := range part.Newest(tally.Final) {
		run.Votes = append(run.Votes, *vote)
	}
	slices.Reverse(run.Votes)
	run.PhotoVersions = those(w.PhotoVersions, versionSeq, span.Has)
	return run
}

func voteSeq(v tally.Vote) uint64            { return v.Seq }
func versionSeq(v tally.PhotoVersion) uint64 { return v.Seq }

// IsSound reports whether all of the run lies in its span, in order.
func (r Run) IsSound() bool {
	return rises(r.Votes, voteSeq, r.Span) && rises(r.PhotoVersions, versionSeq, r.Span)
}

func rises[T any](list []T, seq func(T) uint64, within Span) bool {
	for _, item := range list {
		if !within.Has(seq(item)) {
			return false
		}
		within.After = seq(item)
	}
	return true
}

// Replica holds votes that were all read alike. The windows that it has returned never change. The zero value is empty.
type Replica struct {
	held     Spans
	votes    []tally.Vote
	versions []tally.PhotoVersion
}

// Held returns the reports that it has.
func (r *Replica) Held() Spans { return r.held }

// Lacks returns the reports of a span that it does not have.
func (r *Replica) Lacks(s Span) Spans { return Spans{s}.Without(r.held) }

// Add takes in what it lacks of a sound run.
func (r *Replica) Add(run Run) {
	isNew := r.Lacks(run.Span).Has
	r.votes = merged(r.votes, those(run.Votes, voteSeq, isNew), voteSeq)
	r.versions = merged(r.versions, those(run.PhotoVersions, versionSeq, isNew), versionSeq)
	r.held = r.held.With(run.Span)
}

// Keep drops all but some reports.
func (r *Replica) Keep(wanted Spans) {
	if kept := r.held.Within(wanted); kept.Len() < r.held.Len() {
		*r = Replica{kept, those(r.votes, voteSeq, kept.Has), those(r.versions, versionSeq, kept.Has)}
	}
}

// Window returns the votes within some cuts, as far as it has them.
func (r *Replica) Window(site *geo.Point, cuts ranking.Cuts) *tally.Window {
	return &tally.Window{Site: site, Cuts: cuts, Votes: slices.Clip(r.votes), PhotoVersions: slices.Clip(r.versions)}
}

func those[T any](list []T, seq func(T) uint64, wanted func(uint64) bool) (some []T) {
	for _, item := range list {
		if wanted(seq(item)) {
			some = append(some, item)
		}
	}
	return some
}

// merged leaves the items of held where they are, since windows point to them.
func merged[T any](held, more []T, seq func(T) uint64) []T {
	if len(held) == 0 || len(more) == 0 || seq(more[0]) > seq(held[len(held)-1]) {
		return append(held, more...)
	}
	all := slices.Concat(held, more)
	slices.SortFunc(all, func(a, b T) int { return cmp.Compare(seq(a), seq(b)) })
	return all
}
