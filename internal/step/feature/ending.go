package feature

import (
	"math/bits"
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

// allKinds has bit zero for a trouble of no known kind.
func (t *Trouble) allKinds() KindSet { return t.Kinds | 1<<t.Kind }

// Ending is what a message says is over or untrue.
type Ending struct {
	// Kinds are those of which it ends a report that has nothing else to tell it apart. Bit zero stands for a trouble of no known kind.
	Kinds KindSet
	// Place is the first that it names.
	Place Naming
	// News is what the model judges each report by. With none, Kinds decide.
	News *News
	// Retracted is set only by OnlyOf. No other call for help than that one is ended.
	Retracted *Trouble
	// SparesLives is set only by After, for a message that may be about a remark and not about a report.
	SparesLives bool
}

// Ends reports whether f says that a trouble is over or untrue. Votes and calls both go by it.
// In doubt it is false. The caller checks that both are of one sender and one scene.
func (f *Features) Ends(t Trouble) bool { return f.Over.Ends(t) }

// How sure the model must be that a trouble is over. A life at stake raises that, and more so if the plea does not say what
// would end it. A retraction is of whatever it follows.
const endBar, lifeBar, vaguePleaBar, retractionBar = 3 * trained.Unit / 4, 2 * trained.Unit, 3 * trained.Unit, 0

// Ends is Features.Ends. A nil Ending ends nothing.
func (e *Ending) Ends(t Trouble) bool {
	switch {
	case e == nil, e.isOfAnother(t):
		return false
	case e.News == nil:
		return t.allKinds()&^e.Kinds == 0
	}
	return !e.News.Spared.Has(t.Kind) && e.Sureness(t) > e.bar(t)
}

func (e *Ending) bar(t Trouble) int32 {
	switch {
	case e.News.Recants, e.News.Closes && !t.Danger:
		return retractionBar
	case t.Danger && t.Kinds == 0:
		return vaguePleaBar
	case t.Danger:
		return lifeBar
	}
	return endBar
}

// isOfAnother reports whether e cannot be about a report, whatever its words mean.
func (e *Ending) isOfAnother(t Trouble) bool {
	notRetracted := e.Retracted != nil && (t.Danger && t != *e.Retracted || t.allKinds()&^e.Retracted.allKinds() != 0)
	mayBeOfARemark := e.SparesLives && (t.Danger || t.People != 0)
	otherFlatOrPerson := e.News != nil && (!t.Terms.hasAll(e.News.Which) || e.News.isOfOthers(t))
	otherPlace := e.Place.differs(t.Place) && !e.TellsWhereTheyWent(t)
	return notRetracted || mayBeOfARemark || otherFlatOrPerson || otherPlace
}

// isOfOthers reports whether n speaks of people, and of none whom a report was about.
// A sender who was trapped must be among them, a sender's own rescue frees no relative, and "she" is no son.
func (n *News) isOfOthers(t Trouble) bool {
	trapped := n.arbiter.outputs.of(t.Kinds)&rescue != 0 && n.People != 0 && !n.Closes
	switch {
	case n.People.nouns() == 0 && (n.People|t.People)&(male|female) == male|female:
		return true
	case t.People.HasSender():
		return trapped && t.People.surelySender() && !n.People.HasSender()
	case t.People.nouns() == 0:
		return false
	case n.People.surelySender():
		return trapped
	}
	return n.People.nouns() != 0 && n.People&(t.People.nouns()|somebody) == 0
}

var rescue = trained.SetOf("rescue")

// TellsWhereTheyWent reports whether the places that e names may be where a report's people are now, and so say nothing of which report it ends.
func (e *Ending) TellsWhereTheyWent(t Trouble) bool {
	return e != nil && e.News != nil && e.News.People != 0 && t.People != 0
}

// Retracts reports whether e ends a message without saying of what: "false alarm", "resolved".
func (e *Ending) Retracts() bool { return e != nil && e.Kinds == ^KindSet(0) }

// Sweeps reports whether e does not say what it is about, as in a retraction or "it is fixed".
func (e *Ending) Sweeps() bool {
	const tooManyToName = 16
	if e == nil || e.Retracted != nil {
		return false
	}
	namesNothing := e.News != nil && e.News.Named|e.News.About == 0 && e.News.People == 0
	return namesNothing || bits.OnesCount64(uint64(e.Kinds)) >= tooManyToName
}

// After returns what e ends if it follows a message of its sender's. A retraction ends only that one's trouble.
func (e *Ending) After(last Stance, t Trouble) *Ending {
	switch {
	case last == Happening && e.Retracts():
		return e.OnlyOf(t)
	case last == Happening, !e.Sweeps():
		return e
	case e.News == nil, e.News.Recants:
		return nil
	}
	careful := *e
	careful.SparesLives = true
	return &careful
}

// OnlyOf returns e as said of one report.
func (e *Ending) OnlyOf(t Trouble) *Ending {
	narrow := *e
	narrow.Kinds, narrow.Retracted = e.Kinds&t.allKinds(), &t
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
