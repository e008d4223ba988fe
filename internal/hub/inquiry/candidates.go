package inquiry

import (
	"sync"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// matcher finds an event's reports among the candidates of cloudlets that lack the scheme. It is safe for concurrent use.
type matcher struct {
	event  catalog.ID
	scheme func() (*tally.Scheme, error)
	// vocabularies are those that such a cloudlet is likely to read by.
	vocabularies func() []*rules.Vocabulary
}

func (d *Service) newMatcher(epoch int64, scheme entries.Set, event catalog.ID) matcher {
	under := d.ledger.RulesFor(epoch)
	newest, _ := d.ledger.NewestRules()
	return matcher{
		event:        event,
		scheme:       sync.OnceValues(func() (*tally.Scheme, error) { return tally.ParseScheme(under, scheme) }),
		vocabularies: sync.OnceValue(func() []*rules.Vocabulary { return []*rules.Vocabulary{under.Vocabulary(), newest.Vocabulary()} }),
	}
}

func (m matcher) extractorOf(version string) *feature.Extractor {
	for _, v := range m.vocabularies() {
		if v.Version == version {
			return feature.ExtractorOf(v)
		}
	}
	return nil
}

// match returns the seqs of those of an answer's candidates that are of the event, or false if it has none that the hub can read.
func (m matcher) match(answer []byte) (seqs []uint64, matched bool) {
	err := contain.Run(func() error {
		candidates := photo.DecodeCandidates(answer, m.extractorOf)
		if matched = candidates != nil; !matched {
			return nil
		}
		scheme, err := m.scheme()
		for i := 0; err == nil && i < len(candidates.Votes); i++ {
			if vote := &candidates.Votes[i]; scheme.IsOf(m.event, &vote.Features, candidates.Site) {
				seqs = append(seqs, vote.Seq)
			}
		}
		return err
	})
	return seqs, matched && err == nil
}
