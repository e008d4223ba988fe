package step

import (
	"maps"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/base/entries"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// The steps around a ranking, its revisions and the hub's readers all need that ranking's scheme, whose
// indexes take a region 30 ms to build. So one is shared for as long as anything holds it. That never changes a result.

type schemeKey struct {
	rules   weak.Pointer[rules.Rules]
	catalog entries.Digest
}

type builtScheme struct {
	divided guard.Divided
	scheme  weak.Pointer[tally.Scheme]
}

const keptSchemes = 16

var builtSchemes, _ = lru.New[schemeKey, builtScheme](keptSchemes) // It fails only for a size below one.

func schemeOf(r *rules.Rules, c *catalog.Catalog, crowdedIn map[guard.Key]int64) (*tally.Scheme, error) {
	divided := guard.Divided{}
	for key := range crowdedIn {
		divided[key] = true
	}
	key := schemeKey{weak.Make(r), tally.EntriesOf(r, c).Digest()}
	built, _ := builtSchemes.Get(key)
	if s := built.scheme.Value(); s != nil && maps.Equal(built.divided, divided) {
		return s, nil
	}
	s, err := tally.NewScheme(r, c, divided)
	if err == nil {
		builtSchemes.Add(key, builtScheme{divided, weak.Make(s)})
	}
	return s, err
}
