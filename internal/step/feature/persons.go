package feature

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/call"
)

// Persons returns the third persons of a text as they travel with a call.
func (s Subjects) Persons() call.Persons {
	p := call.Persons{Any: s.Others, Male: s.sex&male != 0, Female: s.sex&female != 0}
	for _, noun := range s.nouns {
		if hash := uint16(xxhash.Sum64String(noun) % call.NounHashes); !slices.Contains(p.Nouns, hash) && len(p.Nouns) < call.MostNouns {
			p.Nouns = append(p.Nouns, hash)
		}
	}
	return p
}
