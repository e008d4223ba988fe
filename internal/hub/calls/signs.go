package calls

import (
	"iter"

	"crest/internal/model/scene"
)

// signs keeps, for each scene.Likeness, the part that leads, while some threads are sorted.
type signs struct {
	index
	// leads are those that it has read or changed. A claim with no Key means that no part has the sign. before has them as they were.
	leads, before map[uint64]claim
}

func newSigns(x index) signs { return signs{x, map[uint64]claim{}, map[uint64]claim{}} }

// joining is the second number in the key of a part that would follow another.
const joining = 1

// claimKey sorts as Part.CompareAsLead does.
func claimKey(p *scene.Part) string {
	var rank uint64
	if p.Joins {
		rank = joining
	}
	return string(key(signsTable, p.Sign, rank, p.Since.Milli, p.Since.N, p.First))
}

func (g signs) lead(sign uint64) claim {
	lead, read := g.leads[sign]
	if !read {
		g.load(key(leadsTable, sign), lead.code)
		g.leads[sign], g.before[sign] = lead, lead
	}
	return lead
}

func (g signs) setLead(sign uint64, lead claim) {
	g.leads[sign] = lead
	g.store(key(leadsTable, sign), lead.code)
}

// replace takes a thread's new parts in place of its old ones.
func (g signs) replace(thread uint64, old, parts []scene.Part) {
	claimed := map[string]bool{}
	for i := range parts {
		if p := &parts[i]; p.Sign != 0 {
			claimed[claimKey(p)] = true
			g.enter(p.Sign, claim{p.AsLead(), thread, claimKey(p)})
		}
	}
	for i := range old {
		if p := &old[i]; p.Sign != 0 && !claimed[claimKey(p)] {
			g.withdraw(p.Sign, thread, claimKey(p))
		}
	}
}

func (g signs) enter(sign uint64, c claim) {
	lead := g.lead(sign)
	if c == lead {
		return
	}
	g.store([]byte(c.Key), c.code)
	if lead.Key == "" || c.Key <= lead.Key {
		g.setLead(sign, c)
	}
}

func (g signs) withdraw(sign, thread uint64, claimKey string) {
	var c claim
	if g.load([]byte(claimKey), c.code); c.Thread != thread {
		return // the part has gone to another thread, which has entered it again
	}
	if g.put([]byte(claimKey), nil); g.lead(sign).Key != claimKey {
		return
	}
	var next claim
	for claims := range g.scan(key(signsTable, sign), nil, false) {
		decode(claims.Value(), next.code)
		break
	}
	g.setLead(sign, next)
}

// threadsWithNewLead goes through those with a part that may now belong in another row.
func (g signs) threadsWithNewLead() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for sign, was := range g.before {
			if was.Key == "" || was.Lead == g.leads[sign].Lead {
				continue
			}
			for claims := range g.scan(key(signsTable, sign, joining), nil, false) {
				var c claim
				if decode(claims.Value(), c.code); !yield(c.Thread) {
					return
				}
			}
		}
	}
}

// follow moves each part to the row of the one that leads it.
func (g signs) follow(parts []scene.Part) {
	for i := range parts {
		if p := &parts[i]; p.Joins {
			p.Follow(g.lead(p.Sign).Lead)
		}
	}
}
