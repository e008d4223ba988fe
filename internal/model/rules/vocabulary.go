package rules

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash"
	"slices"
	"sync"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
)

// Vocabulary is the part of the rules that reports are read by: the settings,
// the lexicon and the gazetteer. It may be many megabytes, so all versions of the
// rules that differ only in sites or in rulings on events share one, and
// whatever is worked out from it. It is safe for concurrent use.
type Vocabulary struct {
	// Version names its content.
	Version string

	rules *Rules
	// unruled is nil if no ruling adds to the gazetteer.
	unruled *Vocabulary
	derived sync.Map
}

// The latest vocabularies are kept, since old rules stay in use while new ones
// spread. These fail only for a size below one.
var (
	latest, _   = lru.New[string, *Vocabulary](2)
	prefixes, _ = lru.New[prefix, hash.Hash](4)
)

var vocabularies registry[string, Vocabulary]

// Vocabulary returns that of r. It hashes the lexicon, so a loop should keep the result.
func (r *Rules) Vocabulary() *Vocabulary {
	words := &Rules{Settings: r.Settings, Lexicon: r.Lexicon, Places: r.Places, Received: r.Received}
	for _, ruling := range r.InForce() {
		if ruling.Action == AddPlace || ruling.Action == AddAlias && ruling.Name != "" {
			words.Rulings = append(words.Rulings, ruling)
		}
	}
	v := vocabularyOf(words)
	latest.Add(v.Version, v)
	return v
}

func vocabularyOf(words *Rules) *Vocabulary {
	v := &Vocabulary{Version: words.Version(), rules: words}
	if known, ok := latest.Get(v.Version); ok {
		return known
	}
	if g := words.Received; len(words.Rulings) > 0 || g != nil && g.ruled.len() > 0 {
		unruled := *words
		if unruled.Rulings = nil; g != nil {
			unruled.Received = newGazetteer(g.file, noPlaces)
		}
		v.unruled = vocabularyOf(&unruled)
	}
	return vocabularies.get(v.Version, func() *Vocabulary { return v })
}

// Forget lets v be collected as soon as nothing uses it.
func (v *Vocabulary) Forget() { latest.Remove(v.Version) }

// Rest drops all that has been derived from v. It is built again if it is needed.
func (v *Vocabulary) Rest() {
	v.derived.Clear()
	v.Unruled().derived.Clear()
}

// Unruled returns v without what rulings add to the gazetteer. What is derived from
// that outlasts them, and its places have the same numbers.
func (v *Vocabulary) Unruled() *Vocabulary { return cmp.Or(v.unruled, v) }

// Derive returns a function that calls build once for each vocabulary, until that rests.
// build is given rules that hold only that vocabulary, and its result must never change.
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

// Version names the content of valid rules: it is a hash of their JSON form.
func (r *Rules) Version() string {
	// Only a position or a time that Validate refuses can fail to encode.
	head, _ := json.Marshal(Rules{Settings: r.Settings, Lexicon: r.Lexicon})
	rest := *r
	rest.Places = nil
	whole, _ := json.Marshal(rest)
	head = head[:len(head)-1]

	sum := hashThrough(head, r.Places)
	sum.Write(append(whole[len(head):], '\n'))
	if g := r.Received; g != nil {
		fmt.Fprint(sum, g.file.digest, g.ruled.digest)
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}

// prefix identifies the JSON of some rules up to the end of their places. A list of
// places is never changed, so it need not be read again.
type prefix struct {
	head   [sha256.Size]byte
	first  weak.Pointer[Place]
	places int
}

// hashThrough returns a hash that has taken in the JSON before the places, and those.
func hashThrough(head []byte, places []Place) hash.Hash {
	const batch = 1000
	sum := sha256.New()
	sum.Write(head)
	if len(places) == 0 {
		return sum
	}
	key := prefix{sha256.Sum256(head), weak.Make(&places[0]), len(places)}
	if known, ok := prefixes.Get(key); ok {
		return clone(known)
	}
	before := `,"places":[`
	for some := range slices.Chunk(places, batch) {
		list, _ := json.Marshal(some)
		sum.Write(append([]byte(before), list[1:len(list)-1]...))
		before = ","
	}
	if sum.Write([]byte("]")); len(places) >= batch {
		prefixes.Add(key, clone(sum))
	}
	return sum
}

func clone(sum hash.Hash) hash.Hash {
	copied, _ := sum.(hash.Cloner).Clone() // SHA-256 can always be cloned
	return copied
}
