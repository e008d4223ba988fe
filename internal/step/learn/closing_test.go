package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// censuses stand in for those of a fleet's cloudlets. Each report is judged when it is first heard after the ruling.
type censuses struct {
	scopes map[uint64]func(*Evidence) catalog.Held
}

func (c *censuses) closeAsAStepDoes(in *Input) {
	evidence, inForce := in.Evidence, in.Rules.InForce()
	apply := func() {
		for i := range evidence {
			evidence[i].Held = nil
			for _, r := range inForce {
				if held := c.scopes[r.Seq]; held != nil {
					evidence[i].Held = append(evidence[i].Held, held(&evidence[i]))
				}
			}
		}
	}
	if apply(); c.scopes == nil {
		c.scopes = map[uint64]func(*Evidence) catalog.Held{}
	}
	in.Sealer = sealFunc(func(o catalog.Order, found *catalog.Catalog) {
		if c.scopes[o.Seq] != nil {
			return
		}
		then, judged := catalog.NewMatcher(found.View(in.Rules), in.Rules), map[uint64]catalog.ID{}
		c.scopes[o.Seq] = func(e *Evidence) catalog.Held {
			entry, known := judged[e.Reporter]
			if !known {
				entry = then.Entry(&e.Features, e.Site)
				judged[e.Reporter] = entry
			}
			return catalog.Held{Ruling: o.Seq, Entry: entry, Closed: slices.Contains(o.Events, entry)}
		}
		apply()
	})
}

// sealFunc is a Sealer that judges the evidence at each closing.
type sealFunc func(catalog.Order, *catalog.Catalog)

func (f sealFunc) Seal(o catalog.Order, found catalog.Overlay, _ Seen) { f(o, found.Catalog()) }
func (sealFunc) EndRun()                                               {}
