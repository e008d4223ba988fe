package central

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// closings takes each cloudlet's censuses again, from its raw reports.
type closings struct {
	// scopes are by the epoch of their Learn.
	scopes  map[int64]step.Scopes
	archive *step.Archive
	// named holds what the steps last said of each census, and taken those that have been taken.
	named map[censusKey]ranking.Census
	taken map[censusKey]takenCensus
}

type censusKey struct {
	producer string
	ruling   uint64
}

type takenCensus struct {
	scope entries.Digest
	*tally.Census
}

func newClosings() *closings {
	c := &closings{scopes: map[int64]step.Scopes{}, named: map[censusKey]ranking.Census{}, taken: map[censusKey]takenCensus{}}
	c.archive = step.NewArchive(func(epoch int64) ([]step.Scopes, error) { return []step.Scopes{c.scopes[epoch]}, nil })
	return c
}

// note takes in the censuses that a step names.
func (c *closings) note(record *ranking.Step) {
	for _, p := range slices.Concat(record.Sources(), record.Producers) {
		for _, census := range p.Censuses {
			if key := (censusKey{p.ID, census.Ruling}); c.named[key] != census {
				c.named[key] = census
				delete(c.taken, key)
			}
		}
	}
}

// giveCensuses gives each of a source's windows those that it needs under a scheme.
func (f *Fold) giveCensuses(s *source, scheme *tally.Scheme) error {
	schemes := parsedSchemes{}
	for i, w := range s.windows {
		if w.Censuses == nil {
			w.Censuses = tally.Censuses{}
		}
		for _, closing := range scheme.Needs(w.Cuts) {
			key, digest := censusKey{s.in.Producers[i].ID, closing.Ruling}, closing.Scope.Digest
			if f.closings.taken[key].scope != digest {
				census, err := f.takeCensus(s, i, closing, schemes)
				if err == nil {
					census, err = f.withLate(census, s, i, closing, schemes)
				}
				if err != nil {
					return err
				}
				f.closings.taken[key] = takenCensus{digest, census}
			}
			w.Censuses[digest] = f.closings.taken[key].Census
		}
	}
	return nil
}

// takeCensus takes that of a source's producer. If no step has named its span, that is the part of the window before the ruling.
func (f *Fold) takeCensus(s *source, producer int, closing tally.Closing, schemes parsedSchemes) (*tally.Census, error) {
	id, cuts := s.in.Producers[producer].ID, s.windows[producer].Cuts
	span, named := f.closings.named[censusKey{id, closing.Ruling}]
	if through := cuts.Closed[closing.Ruling]; !named {
		span = ranking.Census{Ruling: closing.Ruling, After: min(tally.Start(cuts), through), Through: through}
	}
	if span.Through <= span.After {
		return &tally.Census{}, nil
	}
	whole, err := s.in.Archive.Find(closing.Scope, f.state.Scopes)
	if err != nil {
		return nil, err
	}
	scope, frame := whole.For(id), f.rulesWith(span.Frame, s.in.Rules)
	if span.Vocabulary == "" {
		span.Vocabulary, span.SeenBy = s.readers[producer].Vocabulary, scope.SeenBy
	}
	var windows [2]*tally.Window
	for i, vocabulary := range []string{cmp.Or(span.SeenBy, span.Vocabulary), span.Vocabulary} {
		some, err := f.reports.Windows(f.readerBy(frame, vocabulary, s.readers[producer]), []ranking.StepProducer{{ID: id, Cuts: span.Cuts()}})
		if err != nil {
			return nil, err
		}
		windows[i] = some[0]
	}
	judgement, err := schemes.judgement(frame, closing.Ruling, scope)
	if err != nil {
		return nil, err
	}
	return tally.TakeCensus(span, judgement, scope.Seen, windows[0], windows[1]), nil
}

// withLate gives a census the reports that entered the log late, as far as the steps have said that it has them.
func (f *Fold) withLate(census *tally.Census, s *source, producer int, closing tally.Closing, schemes parsedSchemes) (*tally.Census, error) {
	id := s.in.Producers[producer].ID
	named := f.closings.named[censusKey{id, closing.Ruling}]
	if named.Late.Vocabulary == "" {
		return census, nil
	}
	scope, err := s.in.Archive.Find(closing.Scope, f.state.Scopes)
	if err != nil {
		return nil, err
	}
	frame, span := f.rulesWith(named.Late.Frame, s.in.Rules), ranking.Census{After: min(named.After, named.Late.Through), Through: named.Late.Through}
	windows, err := f.reports.Windows(f.readerBy(frame, named.Late.Vocabulary, s.readers[producer]).OfLate(), []ranking.StepProducer{{ID: id, Cuts: span.Cuts()}})
	if err != nil {
		return nil, err
	}
	judgement, err := schemes.judgement(frame, closing.Ruling, scope.For(id))
	if err != nil {
		return nil, err
	}
	return census.WithLate(named.Late, judgement, windows[0], windows[0].SavedBefore(closing, frame.Settings)), nil
}

// parsedSchemes are by the rules that they were parsed under.
type parsedSchemes map[*rules.Rules]tally.Schemes

func (all parsedSchemes) judgement(frame *rules.Rules, ruling uint64, scope tally.Scope) (tally.Judgement, error) {
	if _, parsed := all[frame]; !parsed {
		all[frame] = tally.NewSchemes(frame)
	}
	return all[frame].Judgement(ruling, scope)
}

// rulesWith returns a version of the rules whose frame has a digest: the likely one, unless only another's has.
func (f *Fold) rulesWith(frame uint64, likely *rules.Rules) *rules.Rules {
	if frame == 0 {
		return likely
	}
	return f.findRules(likely, func(n rulesNames) bool { return n.frame == entries.Digest(frame) })
}

// readerBy returns a reader under some rules, by the vocabulary with a version. That may be the likely one.
func (f *Fold) readerBy(frame *rules.Rules, vocabulary string, likely *tally.Reader) *tally.Reader {
	if frame == likely.Rules && vocabulary == likely.Vocabulary {
		return likely
	}
	return tally.ReaderBy(frame, f.findRules(frame, func(n rulesNames) bool { return n.vocabulary == vocabulary }).Vocabulary())
}

// rulesNames are what a cloudlet calls a version of the rules.
type rulesNames struct {
	frame      entries.Digest
	vocabulary string
}

func (f *Fold) findRules(likely *rules.Rules, wanted func(rulesNames) bool) *rules.Rules {
	for _, r := range slices.AppendSeq([]*rules.Rules{likely}, maps.Values(f.rules)) {
		if _, known := f.names[r]; !known && r != nil {
			f.names[r] = rulesNames{r.Frame().Digest(), r.Vocabulary().Version}
		}
		if r != nil && wanted(f.names[r]) {
			return r
		}
	}
	return likely
}
