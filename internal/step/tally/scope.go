package tally

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// Scope says which of one cloudlet's reports a resolve or mark-false closes. The Learn that carries
// the ruling out fixes it, so no later catalog can open a closed report or close another.
type Scope struct {
	// Closes are the entries that the ruling closed.
	Closes []catalog.ID
	// Before is the scheme that the ruling found, and After the one that its Learn left.
	Before, After entries.Set
	// Seen is how far rankings had counted the log by then, and SeenBy the version of the vocabulary that they read it by.
	Seen   uint64
	SeenBy string
	// Heard is set by a cloudlet, as in the question that brought the scope.
	Heard uint64
}

// Judgement applies a Scope. It is safe for concurrent use.
type Judgement struct {
	ruling        uint64
	closes        []catalog.ID
	before, after *Scheme
}

// Schemes parses each set of entries once, under one version of the rules. It is safe for concurrent use.
type Schemes struct {
	rules *rules.Rules
	// parsed holds a func() (*Scheme, error) for each digest, and for the Identity of each set, which spares working that out again.
	parsed *sync.Map
}

// NewSchemes returns Schemes that have parsed nothing yet.
func NewSchemes(r *rules.Rules) Schemes { return Schemes{r, &sync.Map{}} }

// Parse is ParseScheme.
func (s Schemes) Parse(set entries.Set) (*Scheme, error) {
	parse, isKnown := s.parsed.Load(set.Identity())
	if !isKnown {
		parse, _ = s.parsed.LoadOrStore(set.Digest(), sync.OnceValues(func() (*Scheme, error) { return ParseScheme(s.rules, set) }))
		s.parsed.Store(set.Identity(), parse)
	}
	return parse.(func() (*Scheme, error))()
}

// Judgement returns that of a ruling's scope.
func (s Schemes) Judgement(ruling uint64, scope Scope) (j Judgement, err error) {
	j = Judgement{ruling: ruling, closes: scope.Closes}
	if j.before, err = s.Parse(scope.Before); err == nil {
		j.after, err = s.Parse(scope.After)
	}
	return j, err
}

// IsOfParts reports whether its schemes are Parts.
func (j Judgement) IsOfParts() bool { return j.before.IsPart() }

// Judged is a report before some judgements. It remembers its last two entries, since the closings of one Learn share their schemes.
type Judged struct {
	Features *feature.Features
	Site     *geo.Point
	schemes  [2]*Scheme
	entries  [2]catalog.ID
}

func (r *Judged) entryIn(s *Scheme) catalog.ID {
	if i := slices.Index(r.schemes[:], s); i >= 0 {
		return r.entries[i]
	}
	r.schemes, r.entries = [2]*Scheme{s, r.schemes[0]}, [2]catalog.ID{s.matcher.Entry(r.Features, r.Site), r.entries[0]}
	return r.entries[0]
}

// Held returns the entry that had a report at the ruling. seen says whether a ranking had had the report to count.
func (j Judgement) Held(r *Judged, seen bool) catalog.Held {
	return j.settle(j.holding(r.entryIn(j.before)), func() catalog.ID { return r.entryIn(j.after) }, seen)
}

func (j Judgement) holding(entry catalog.ID) catalog.Held {
	return catalog.Held{Ruling: j.ruling, Entry: entry, Closed: slices.Contains(j.closes, entry)}
}

// settle takes where the ruling found a report. That stands if a commander could have seen it there.
// Any other report goes by the later scheme, which has learnt from it.
func (j Judgement) settle(found catalog.Held, entryAfter func() catalog.ID, seen bool) catalog.Held {
	if shown := seen && found.Entry != 0; shown || found.Closed {
		return found
	}
	if later := j.holding(entryAfter()); later.Entry != 0 {
		return later
	}
	return found
}

// Closing is a resolve or mark-false that bears on a scheme.
type Closing struct {
	Ruling uint64
	// At is when it was made, or zero if the scheme's rules do not have it in force.
	At    time.Time
	Scope catalog.ScopeID
	// Stands is true while it keeps an event out of the ranking.
	Stands bool
}

// closingsOf returns those of a view, by rising Ruling.
func closingsOf(view *catalog.View, r *rules.Rules) (closings []Closing) {
	if len(view.Closings) == 0 {
		return nil
	}
	made := map[uint64]time.Time{}
	for _, ruling := range r.InForce() {
		made[ruling.Seq] = time.UnixMilli(ruling.At.UnixMilli())
	}
	for _, c := range view.Closings {
		at, found := slices.BinarySearchFunc(closings, c.Ruling, func(c Closing, ruling uint64) int { return cmp.Compare(c.Ruling, ruling) })
		if !found {
			closings = slices.Insert(closings, at, Closing{Ruling: c.Ruling, At: made[c.Ruling], Scope: c.Scope})
		}
		closings[at].Stands = closings[at].Stands || c.Stands
	}
	return closings
}

// Closings returns all that bear on the scheme's events, by rising Ruling.
func (s *Scheme) Closings() []Closing { return s.closings }

// Needs returns the closings whose censuses a count of a window needs: those that
// may have closed a report in it, and those whose earlier reporters are not new.
func (s *Scheme) Needs(cuts ranking.Cuts) (closings []Closing) {
	for _, c := range s.closings {
		_, inWindow := cuts.Closed[c.Ruling]
		if holds := c.Stands && !c.At.IsZero(); c.Scope.Digest != 0 && (inWindow || holds) {
			closings = append(closings, c)
		}
	}
	return closings
}

// ClosingsOf returns the rulings that closed an event or a part of it, whether or not it has returned.
func (s *Scheme) ClosingsOf(event int) []uint64 { return s.matcher.Rulings(event) }
