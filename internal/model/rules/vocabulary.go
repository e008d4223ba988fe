package rules

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// Vocabulary is the part of the rules that reports are read by: the settings,
// the lexicon and the gazetteer. It may be many megabytes, so all versions of the
// rules that differ only in sites or in rulings on events share one, and
// whatever is worked out from it. It is safe for concurrent use.
type Vocabulary struct {
	// Version names its content.
	Version string

	rules   *Rules
	derived sync.Map
}

// The latest vocabularies are kept, since old rules stay in use while new ones
// spread. These fail only for a size below one.
var (
	vocabularies, _  = lru.New[string, *Vocabulary](2)
	placeVersions, _ = lru.New[placeList, string](4)
)

// Vocabulary returns that of r. It hashes the lexicon, so a loop should keep the result.
func (r *Rules) Vocabulary() *Vocabulary {
	words := &Rules{Settings: r.Settings, Lexicon: r.Lexicon, Places: r.Places}
	for _, ruling := range r.InForce() {
		if ruling.Action == AddPlace || ruling.Action == AddAlias && ruling.Name != "" {
			words.Rulings = append(words.Rulings, ruling)
		}
	}
	v := &Vocabulary{Version: words.Version(), rules: words}
	if known, ok := vocabularies.Get(v.Version); ok {
		return known
	}
	vocabularies.Add(v.Version, v)
	return v
}

// Derive returns a function that calls build once for each vocabulary. build is
// given rules that hold only that vocabulary, and its result must never change.
func Derive[T any](build func(*Rules) T) func(*Vocabulary) T {
	key := new(byte)
	return func(v *Vocabulary) T {
		once, ok := v.derived.Load(key)
		if !ok {
			once, _ = v.derived.LoadOrStore(key, sync.OnceValue(func() T { return build(v.rules) }))
		}
		return once.(func() T)()
	}
}

// Version names the content of valid rules.
func (r *Rules) Version() string {
	rest := *r
	rest.Places = nil
	return hashOf(rest, placesVersion(r.Places))
}

// placeList identifies a list that is never changed, without reading it.
type placeList struct {
	first *Place
	count int
}

func placesVersion(places []Place) string {
	const batch = 1000
	if len(places) < batch {
		return hashOf(append([]Place{}, places...))
	}
	list := placeList{&places[0], len(places)}
	version, ok := placeVersions.Get(list)
	if !ok {
		for some := range slices.Chunk(places, batch) {
			version = hashOf(version, some)
		}
		placeVersions.Add(list, version)
	}
	return version
}

func hashOf(parts ...any) string {
	hash := sha256.New()
	// Only a position or a time that Validate refuses can fail to encode.
	_ = json.NewEncoder(hash).Encode(parts)
	return hex.EncodeToString(hash.Sum(nil)[:8])
}
