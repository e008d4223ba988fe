package rounds

import (
	"github.com/cespare/xxhash/v2"

	"crest/internal/base/entries"
	"crest/internal/model/rules"
	"crest/internal/step/guard"
)

// reading is all that a cloudlet's votes depend on, beside its reports. While it
// stays the same, votes need be neither read nor sent again.
type reading struct {
	vocabulary string
	senders    senders
}

// senders is the part of a reading that a frame gives.
type senders struct {
	muted entries.Digest
	// carried says which cloudlet counts the reports that were carried by hand.
	carried entries.Digest
	kinds   int
	// sites is a hash of the whole fleet's, since a pin is judged by its distance from all of them.
	sites uint64
}

func sendersOf(r *rules.Rules) senders {
	s := senders{muted: entries.Set(r.Muted()).Digest(), carried: entries.Set(r.CarriedEntries()).Digest(), kinds: len(r.Lexicon.Kinds)}
	for id, site := range r.Sites {
		s.sites += guard.Mix(xxhash.Sum64String(id), uint64(site.Lat), uint64(site.Lon))
	}
	return s
}
