package rounds

import (
	"crest/internal/base/entries"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// reading is all that a cloudlet's votes depend on, beside its reports. While it
// stays the same, votes need be neither read nor sent again.
type reading struct {
	vocabulary string
	senders    senders
	site       geo.Point
	hasSite    bool
}

// senders is the part of a reading that a frame gives every cloudlet alike.
type senders struct {
	muted entries.Digest
	kinds int
}

func sendersOf(r *rules.Rules) senders {
	return senders{entries.Set(r.Muted()).Digest(), len(r.Lexicon.Kinds)}
}

func readingOf(vocabulary string, s senders, site *geo.Point) reading {
	if site == nil {
		return reading{vocabulary: vocabulary, senders: s}
	}
	return reading{vocabulary, s, *site, true}
}
