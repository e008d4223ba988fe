package feature

import (
	"cmp"
	"math/bits"
	"reflect"
	"slices"

	trained "crest/internal/step/sense"
)

// Trouble is what it takes to tell whether a later message ends a report of trouble.
type Trouble struct {
	Kinds  KindSet
	Kind   Kind
	People People
	Terms  Terms
	Place  Naming
	Danger bool
}

// Trouble returns what a report of trouble is about.
func (f *Features) Trouble() Trouble {
	return Trouble{f.Kinds, f.Kind, f.People, f.Terms, namingOf(f.Phrases), f.Danger}
}

// News is what a message speaks of, by its words alone.
type News struct {
	// Named are the kinds that the lexicon has any clue to.
	Named  KindSet
	People People
	// Which are the flat and the person that it names. Things are its known things and supplies, and Words its other terms.
	Which, Things, Words Terms
	// Place is the first that it names.
	Place Naming
}

// Ending is a message that may say that a trouble is over or untrue. The model judges it against each report.
type Ending struct {
	News
	Gist trained.Gist
	// Recants is true if it takes a message back, as "my mistake" does, and "resolved" does not.
	Recants bool
	// Kinds are those of which it ends a report that has nothing else to tell it apart.
	Kinds KindSet
	// Of, unless nil, is the one report that it is about. It then ends only that one's kinds, and no other call for help.
	Of *Trouble
	// sparesLives is true if it may be about a remark, and not about a report.
	sparesLives bool
	// arbiter is nil in an Ending that ends its Kinds, whatever else the reports say.
	arbiter *arbiter
}

// arbiter is what an Ending needs of its Extractor. Votes outlive that, and must not keep its caches.
type arbiter struct {
	model   *trained.Model
	outputs kindOutputs
	lives   KindSet
}

// Equal reports whether e and other were read alike, by whichever Extractors.
func (e *Ending) Equal(other *Ending) bool { return reflect.DeepEqual(e, other) }

// Ends reports whether f says that a trouble is over or untrue. Votes and calls both go by it.
// In doubt it is false. The caller checks that both are of one sender and one scene.
func (f *Features) Ends(t Trouble) bool { return f.Over.Ends(t) }

// endBar is how sure the model must be. journal/learnt-all-clears.md has what each bar hears, and wrongly ends.
const endBar = 2 * trained.Unit

// Ends is Features.Ends. A nil Ending ends nothing.
func (e *Ending) Ends(t Trouble) bool {
	switch {
	case e == nil:
		return false
	case e.Of != nil && (t.Danger && t != *e.Of || t.allKinds()&^e.Of.allKinds() != 0):
		return false
	case e.sparesLives && (t.Danger || t.People != 0):
		return false
	case e.arbiter == nil:
		return t.allKinds()&^e.Kinds == 0
	case !t.Terms.hasAll(e.Which):
		return false // It is of another flat, or of somebody else by name.
	}
	return e.Sureness(t) > endBar
}

// Sureness is the model's score for e ending a trouble.
func (e *Ending) Sureness(t Trouble) int32 {
	return e.arbiter.model.Ends(&e.Gist, e.arbiter.pair(&e.News, t))
}

// allKinds has bit zero for a trouble of no known kind.
func (t *Trouble) allKinds() KindSet { return t.Kinds | 1<<t.Kind }

// Fitting returns a report of one kind that speaks of just what a message does.
func (e *Extractor) Fitting(news *News, k Kind) Trouble {
	t := Trouble{Kinds: 1 << k &^ 1, Kind: k, Terms: news.Which.and(news.Things), Place: news.Place, Danger: e.sorts.lives.Has(k)}
	if t.Danger {
		t.People = cmp.Or(news.People&others, news.People, sender)
	}
	return t
}

// newEnding returns nil for a message that ends nothing.
func (e *Extractor) newEnding(news News, gist trained.Gist, recants bool) *Ending {
	over := &Ending{News: news, Gist: gist, Recants: recants, arbiter: e.arbiter}
	for k := range Kind(e.kinds + 1) {
		if over.Sureness(e.Fitting(&news, k)) > 0 {
			over.Kinds |= 1 << k
		}
	}
	if over.Kinds == 0 {
		return nil
	}
	return over
}

// Sweeps reports whether e does not say what it is about, as in a retraction or "it is fixed". No text names so many kinds.
func (e *Ending) Sweeps() bool {
	const tooManyToName = 16
	return e != nil && (e.Of == nil && bits.OnesCount64(uint64(e.Kinds)) >= tooManyToName)
}

// Retracts reports whether e closes a matter without saying which, whether or not lives were at stake: "false alarm", "resolved".
func (e *Ending) Retracts() bool {
	return e.Sweeps() && (e.arbiter == nil || e.Recants || e.arbiter.lives&^e.Kinds == 0)
}

// After returns what e ends if it follows a message of its sender's. A retraction ends only that one's trouble.
func (e *Ending) After(last Stance, t Trouble) *Ending {
	switch {
	case !e.Retracts():
		return e
	case last == Happening:
		return e.OnlyOf(t)
	case e.Recants:
		return nil
	}
	careful := *e // "resolved" takes back no remark
	careful.sparesLives = true
	return &careful
}

// OnlyOf returns e as said of one report.
func (e *Ending) OnlyOf(t Trouble) *Ending {
	narrow := *e
	narrow.Kinds, narrow.Of = e.Kinds&t.allKinds(), &t
	return &narrow
}

// Elsewhere reports whether f and other both name places, and share no name.
func (f *Features) Elsewhere(other *Features) bool {
	shared := func(p *Phrase) bool {
		return slices.ContainsFunc(other.Phrases, func(q *Phrase) bool {
			return !p.OtherHouse(q.Names[0]) && (slices.Contains(p.Names, q.Names[0]) || slices.Contains(q.Names, p.Names[0]))
		})
	}
	return len(f.Phrases) > 0 && len(other.Phrases) > 0 && !slices.ContainsFunc(f.Phrases, shared)
}
