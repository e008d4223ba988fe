package rounds

import "crest/internal/base/entries"

// NewResponderAside returns a Responder for a node that stands in for the leader. A hub knows
// the vocabulary by the hubs' name for it, and a post only by its content, so it is held under both.
func NewResponderAside(id string, frame entries.Set, sets Sets, words *Vocabulary) *Responder {
	return NewResponderWith(id, NewLibrary(), frame, sets, words, &Vocabulary{words.shared.Version, words.shared, words.unruled})
}
