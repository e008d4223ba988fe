package step

import (
	"slices"

	"crest/internal/model/report"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// A producer may read by words that no catalog at hand was learnt by. Its sample then shows what it calls each place,
// and the events that had those reports go by the new names too.

// firstWithHouses is the first Version that told the houses of a street apart.
const firstWithHouses = 3

// readsByUnlearntWords reports whether a producer reads a past epoch by neither that epoch's vocabulary nor the latest Learn's.
func (r *run) readsByUnlearntWords(p Producer) bool {
	return r.filter == nil && !r.current() && p.Vocabulary != "" && p.Vocabulary != r.State.ReadBy
}

// followRenamings follows the uniform sample.
func (r *run) followRenamings() {
	knewNoHouses := r.State.Version < firstWithHouses
	if !knewNoHouses && !slices.ContainsFunc(r.Producers, r.readsByUnlearntWords) {
		return
	}
	reader, newNames, read := feature.ExtractorOf(r.words), map[string][]string{}, map[string]bool{}
	for i := range r.evidence.items {
		item := &r.evidence.items[i]
		for _, p := range item.Phrases {
			wasItsStreet := knewNoHouses && feature.IsHouse(p.Names[0]) && r.wasCounted(item)
			if isRenamed := wasItsStreet || p.Listed && r.readsByUnlearntWords(r.Producers[item.Producer]); !isRenamed || read[p.Names[0]] {
				continue
			}
			read[p.Names[0]] = true
			for _, text := range append([]string{p.Text}, p.Aliases...) {
				for _, old := range reader.Extract(&report.Report{Place: text}, nil).Phrases {
					key := old.Names[0]
					if wasItsStreet {
						key = old.Names[len(old.Names)-1]
					}
					newNames[key] = append(newNames[key], p.Names[0])
				}
			}
		}
	}
	r.catalog = withNewNames(r.catalog, newNames)
}

// withNewNames gives each event the new names of those that it has, but none that a live event has already.
func withNewNames(c *catalog.Catalog, newNames map[string][]string) *catalog.Catalog {
	later := *c
	later.Events, later.Faded = slices.Clone(c.Events), slices.Clone(c.Faded)
	for _, events := range [][]catalog.Event{later.Events, later.Faded} {
		for i, e := range events {
			events[i].Names = nil
			for _, old := range e.Names {
				for _, key := range newNames[old.Key] {
					events[i].Names = append(events[i].Names, catalog.Name{Key: key, Recurs: old.Recurs})
				}
			}
		}
	}
	return c.WithHindsight(&later)
}
