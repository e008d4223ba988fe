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
	in.Seal = func(o catalog.Order, found *catalog.Catalog, _ Seen) {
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
	}
}
