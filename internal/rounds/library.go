package rounds

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/base/entries"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// Library parses frames and schemes, and keeps the latest few, since a hub may
// go back to one. It is safe for concurrent use, so a simulated fleet can share one.
type Library struct {
	frames  *lru.Cache[entries.Digest, *rules.Rules]
	schemes *lru.Cache[schemeKey, *tally.Scheme]
	updated *lru.Cache[updateKey, heldSet]
}

type updateKey struct {
	from   entries.Digest
	update string
}

type schemeKey struct {
	frame  *rules.Rules
	digest entries.Digest
}

// NewLibrary returns an empty Library.
func NewLibrary() *Library {
	l := &Library{}
	// These fail only for a size below one.
	l.frames, _ = lru.New[entries.Digest, *rules.Rules](message.Slots)
	l.schemes, _ = lru.New[schemeKey, *tally.Scheme](message.Slots)
	l.updated, _ = lru.New[updateKey, heldSet](message.Slots)
	return l
}

func (l *Library) apply(u *message.Update, from heldSet) (heldSet, error) {
	if u.Whole {
		from = heldSet{}
	}
	return cached(l.updated, updateKey{from.digest, u.Key()}, func() (heldSet, error) {
		set, err := u.Apply(from.set)
		return heldSet{set, set.Digest()}, err
	})
}

func (l *Library) frame(held heldSet) (*rules.Rules, error) {
	return cached(l.frames, held.digest, func() (*rules.Rules, error) { return rules.FromEntries(held.set) })
}

func (l *Library) scheme(frame *rules.Rules, held heldSet) (*tally.Scheme, error) {
	return cached(l.schemes, schemeKey{frame, held.digest}, func() (*tally.Scheme, error) { return tally.ParseScheme(frame, held.set) })
}

func cached[K comparable, V any](cache *lru.Cache[K, V], key K, parse func() (V, error)) (V, error) {
	if value, ok := cache.Get(key); ok {
		return value, nil
	}
	value, err := parse()
	if err == nil {
		cache.Add(key, value)
	}
	return value, err
}
