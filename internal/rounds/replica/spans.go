package replica

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/tally"
)

// Span is the reports of a log after one seq, through another.
type Span struct{ After, Through uint64 }

// SpanOf returns the window that some cuts give at a moment.
func SpanOf(cuts ranking.Cuts, at tally.Moment) Span {
	start := tally.Start(cuts)
	return Span{start, max(tally.Stop(cuts, at), start)}
}

// Len returns how many reports it has.
func (s Span) Len() uint64 { return s.Through - s.After }

// Has reports whether a report is one of them.
func (s Span) Has(seq uint64) bool { return s.After < seq && seq <= s.Through }

// Spans is a set of reports. Its spans are in order, not empty, and do not touch. No method changes it.
type Spans []Span

// With returns the union of the set and some spans.
func (all Spans) With(more ...Span) (union Spans) {
	sorted := slices.Concat(all, more)
	slices.SortFunc(sorted, func(a, b Span) int { return cmp.Compare(a.After, b.After) })
	for _, s := range sorted {
		if last := len(union) - 1; last >= 0 && s.After <= union[last].Through {
			union[last].Through = max(union[last].Through, s.Through)
		} else if s.Len() > 0 {
			union = append(union, s)
		}
	}
	return union
}

// Without returns the reports that the set has and another lacks.
func (all Spans) Without(other Spans) (rest Spans) {
	for _, s := range all {
		for _, o := range other {
			if o.After > s.After && s.Len() > 0 {
				rest = append(rest, Span{s.After, min(o.After, s.Through)})
			}
			s.After = min(max(s.After, o.Through), s.Through)
		}
		if s.Len() > 0 {
			rest = append(rest, s)
		}
	}
	return rest
}

// Within returns the reports that the set and another both have.
func (all Spans) Within(other Spans) Spans { return all.Without(all.Without(other)) }

// Len returns how many reports it has.
func (all Spans) Len() (reports uint64) {
	for _, s := range all {
		reports += s.Len()
	}
	return reports
}

// Has reports whether a report is in the set.
func (all Spans) Has(seq uint64) bool {
	return slices.ContainsFunc(all, func(s Span) bool { return s.Has(seq) })
}
