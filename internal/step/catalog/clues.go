package catalog

import (
	"math"
	"math/bits"

	"crest/internal/step/feature"
)

// clue is what one thing about a report says of an event: its kind, its place, a
// name or its cloudlet. Clues add up. The report may be of any event for which their
// grounds are enough, and goes to the one of those with the best odds.
type clue struct {
	grounds int64
	// odds is the logarithm of a likelihood.
	odds int64
}

const (
	// bit is what twice the likelihood adds to odds.
	bit        = 8
	unsuitable = math.MinInt64

	enough = 12
	// The grounds of a precise pin in a compact event, on a wide one, and near either.
	inScene     = 17
	onGround    = 14
	besideShape = 4
	// A name that other places have too gives at most recurring, and each further name adds anotherName.
	recurring   = 18
	anotherName = 4
	// aboutAnother is taken from names that follow the landmark of some other place.
	aboutAnother = 8
	// listedPlace is the most that a place in the gazetteer adds to odds: it may be a namesake's, or a neighbour's.
	listedPlace = 1 * bit
)

var (
	against = clue{grounds: -1 << 20}

	otherKind   = clue{0, -2 * bit}
	relatedKind = clue{-5, -10 * bit}
	// A kind that was only guessed gives way to a whole name, or to a pin and a part of one.
	guessedKind = clue{-7, -10 * bit}
	// A report of no kind needs a name or a pin in a compact event. It is the likelier to belong
	// if it has no words at all, or such reports are the event's.
	noKind     = clue{-5, -4 * bit}
	unreadKind = clue{-3, -3 * bit}
	chatter    = clue{-6, -4 * bit}

	wholeName = clue{22, 12 * bit}
	partName  = clue{18, 9 * bit}
	// oneWord is the word that tells a landmark from others, in a phrase that is no landmark.
	oneWord = clue{18, 6 * bit}

	pinElsewhere     = clue{-10, -6 * bit}
	roughlyElsewhere = clue{0, -1 * bit}
)

func (m *Matcher) kindClue(event int32, f *feature.Features) clue {
	e := m.kinds[event]
	switch {
	case m.passesOver(event, f):
		return against
	case f.Kind == 0 && e.main == 0 && (e.all.Has(0) || f.PhotoOnly || f.Tagged && len(m.events[event].Names) == 0):
		return clue{}
	case f.Kind == 0 && (e.all.Has(0) || f.PhotoOnly):
		return unreadKind
	case f.Kind == 0 && f.Stance == feature.Aside:
		return chatter
	case f.Kind == 0 && e.main == 0:
		return clue{grounds: chatter.grounds}
	case f.Kind == 0:
		return noKind
	case f.Kind == e.main:
		return clue{}
	case e.all.Has(f.Kind):
		return otherKind
	case e.admits.Has(f.Kind) || e.main != 0 && f.Kinds.Has(e.main):
		return relatedKind
	case f.Guessed:
		return guessedKind
	}
	return against
}

// nameClue returns what a report's phrase says of an event that bears its name. The first is likeliest to be the subject, and
// an event that is only mentioned beside another gains no odds.
func nameClue(b bearer, how clue, phrase int, mention bool) clue {
	if how.odds -= bit * b.rarity; b.recurs {
		how.grounds = min(how.grounds, recurring)
	}
	if mention || b.around {
		how.odds = 0
	} else if phrase > 0 {
		how.odds = how.odds * 3 / 4
	}
	return how
}

// lg returns the logarithm of n, which is positive, as odds.
func lg(n int64) int64 {
	whole := bits.Len64(uint64(n)) - 1
	return int64(whole)*bit + int64(uint64(n)<<(64-whole)>>61)
}
