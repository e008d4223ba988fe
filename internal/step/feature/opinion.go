package feature

import (
	"cmp"
	"math/bits"
	"reflect"

	"crest/internal/base/wire"
	trained "crest/internal/step/sense"
)

// The rules of allclear.go end a trouble only in words that they know, and people tell of a rescue in any words. The network
// hears far more, but does not reason: alone, it would let "there is no fire" end a gas leak. So each checks the other.
// journal/learnt-all-clears.md has the figures for each alone.

// News is what a message speaks of, by its words alone.
type News struct {
	// Named are the kinds that the lexicon has any clue to.
	Named  KindSet
	People People
	// Which are the flat and the person that it names. Things are its known things and supplies, and Words its other terms.
	Which, Things, Words Terms
	// Strange is true if it has words that the rules do not know, and Long if it has room for a story.
	Strange, Long bool
}

// Opinion is the network's reading of a message that may be good news. It judges that against each report.
type Opinion struct {
	News
	Gist trained.Gist
	// Recants is true if it takes a message back, as "my mistake" does, and "resolved" does not.
	Recants bool
	// Doubt is how far the rules find its words to tell against an all-clear.
	Doubt doubt
	// Kinds are those of which it ends a report that has nothing else to tell it apart.
	Kinds KindSet
	// sparesLives is true if it may be about a remark, and not about a report.
	sparesLives bool
	arbiter     *arbiter
}

// arbiter is what an Opinion needs of its Extractor. Votes outlive that, and must not keep its caches.
type arbiter struct {
	model   *trained.Model
	outputs kindOutputs
	sorts   kindSorts
}

// Equal reports whether o and other were read alike, by whichever Extractors.
func (o *Opinion) Equal(other *Opinion) bool { return reflect.DeepEqual(o, other) }

// weigh finds the kinds that the network takes an ending to be of.
func (e *Extractor) weigh(over *Ending) {
	o, anywhere := over.Opinion, *over
	anywhere.Place = Naming{} // which is known only once the phrases are read
	for k := range Kind(e.kinds + 1) {
		if o != nil && anywhere.Sureness(e.Fitting(&o.News, k)) > endBar {
			o.Kinds |= 1 << k
		}
	}
}

// Fitting returns a report of one kind that speaks of just what a message does.
func (e *Extractor) Fitting(news *News, k Kind) Trouble {
	t := Trouble{Kinds: 1 << k &^ 1, Kind: k, Terms: news.Which.and(news.Things), Danger: e.sorts.lives.Has(k)}
	if t.Danger {
		t.People = cmp.Or(news.People&others, news.People, sender)
	}
	return t
}

// Sureness is the network's score for e ending a trouble.
func (e *Ending) Sureness(t Trouble) int32 {
	return e.Opinion.arbiter.model.Network.Ends(&e.Opinion.Gist, e.Pair(t))
}

const (
	// endBar is how sure the network must be to end a trouble that the rules leave.
	// A life at stake raises that, and so does a word that worries the rules, or a text so short that they should have known it.
	endBar, forALife, forTheRules = trained.Unit, trained.Unit / 2, trained.Unit
	// objectionBar is how sure it must be that a trouble stands, to keep one that the rules end.
	objectionBar = -3 * trained.Unit
)

func (e *Ending) networkObjects(t Trouble) bool {
	return e.Opinion != nil && e.Sureness(t) < objectionBar
}

// endsByOpinion reports whether the network is sure that the message ends a trouble, and nothing that the rules know forbids it.
func (e *Ending) endsByOpinion(t Trouble) bool {
	o := e.Opinion
	if o.kinds() == 0 {
		return false
	}
	rulesHaveSpoken := o.Doubt != noDoubt || e.Kinds|e.Perils != 0
	switch {
	case o.sparesLives && (t.Danger || t.People != 0):
		return false
	case rulesHaveSpoken && !o.Long, o.Doubt == worrying && !o.isStory():
		return false
	case t.Danger && e.Narrow&t.Kinds != 0 && !e.Terms.answer(t.Terms): // "nobody is trapped in the trailer", of a car
		return false
	case !t.Terms.hasAll(o.Which): // It is of another flat, or of somebody else by name.
		return false
	case e.Place.differs(t.Place) && (t.People == 0 || o.People == 0): // Only people move.
		return false
	}
	bar := int32(endBar)
	if o.Doubt == worrying || !o.Long {
		bar += forTheRules
	}
	if t.Danger {
		bar += forALife
	}
	return e.Sureness(t) > bar
}

// TellsWhereTheyWent reports whether the places that e names may be where a report's people are now, and so say nothing of which report it ends.
func (e *Ending) TellsWhereTheyWent(t Trouble) bool {
	return e != nil && e.Opinion.isStory() && e.Opinion.People != 0 && t.People != 0
}

func (o *Opinion) kinds() KindSet {
	if o == nil {
		return 0
	}
	return o.Kinds
}

// isStory reports whether the message is long, and in words of its own. The rules are surer of any other.
func (o *Opinion) isStory() bool { return o != nil && o.Strange && o.Long }

// sweeps reports whether the message does not say what it is about. No text names so many kinds.
func (o *Opinion) sweeps() bool {
	const tooManyToName = 20
	return bits.OnesCount64(uint64(o.kinds())) >= tooManyToName
}

// afterRemark returns what is left of an opinion that may be about a remark of its sender's, and not about their report.
func (o *Opinion) afterRemark() *Opinion {
	if o == nil || o.Recants {
		return nil
	}
	careful := *o
	careful.sparesLives = true
	return &careful
}

func encodeOpinion(w *wire.Writer, o *Opinion) {
	if w.Bool(o != nil); o == nil {
		return
	}
	for _, n := range [...]uint64{uint64(o.Named), uint64(o.People), uint64(o.Which), uint64(o.Things), uint64(o.Words), uint64(o.Doubt)} {
		w.Uint(n)
	}
	for _, value := range o.Gist {
		w.Byte(byte(value))
	}
	w.Bool(o.Recants)
	w.Bool(o.Strange)
	w.Bool(o.Long)
}

func (e *Extractor) decodeOpinion(r *wire.Reader) *Opinion {
	if !r.Bool() || e.model == nil || e.model.Network == nil {
		return nil
	}
	news := News{Named: KindSet(r.Uint()), People: People(r.UintUpTo(uint64(everyone))), Which: Terms(r.Uint()), Things: Terms(r.Uint()), Words: Terms(r.Uint())}
	d := doubt(r.UintUpTo(uint64(worrying)))
	var gist trained.Gist
	for i := range gist {
		gist[i] = int8(r.Byte())
	}
	recants := r.Bool()
	news.Strange, news.Long = r.Bool(), r.Bool()
	return &Opinion{News: news, Gist: gist, Recants: recants, Doubt: d, arbiter: e.arbiter}
}
