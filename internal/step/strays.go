package step

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// stray is an unmatched report, with what grouping asks about it. A ranking groups most of them three times.
type stray struct {
	*learn.Evidence
	// names are those that it may be grouped under.
	names []nameUse
	// home is the district that an event of it alone would have.
	home int
	// inDistricts is what districts group in its place. One default pin gathers strays from the whole region, so they lose it.
	inDistricts *stray
}

type nameUse struct {
	strayName
	phrase *feature.Phrase
}

type strayName struct {
	guard guard.Key
	kind  uint32
}

// knownStrays are those that a run has made under a scheme.
type knownStrays struct {
	under *tally.Scheme
	of    map[*learn.Evidence]*stray
}

// straysOf returns one for each item.
func (r *run) straysOf(items []*learn.Evidence) []*stray {
	known := &r.strays
	if known.under != r.scheme {
		*known = knownStrays{r.scheme, make(map[*learn.Evidence]*stray, len(items))}
	}
	strays, facilities := make([]*stray, len(items)), catalog.NewFacilities(r.Rules)
	var lacking []int
	for i, item := range items {
		if strays[i] = known.of[item]; strays[i] == nil {
			lacking = append(lacking, i)
		}
	}
	for n, made := range parallel.Map(lacking, func(i int) *stray { return r.newStray(items[i], facilities) }) {
		strays[lacking[n]], known.of[made.Evidence] = made, made
	}
	return strays
}

func (r *run) newStray(item *learn.Evidence, facilities catalog.Facilities) *stray {
	s := &stray{Evidence: item, names: namesOf(item, facilities), home: catalog.NoHome}
	if r.districts == nil {
		return s
	}
	s.home, s.inDistricts = r.homeOf(item), s
	if r.scheme.OnPlaceholder(&item.Features) {
		unpinned := *item
		unpinned.Features = item.Unpinned()
		s.inDistricts = &stray{Evidence: &unpinned, names: namesOf(&unpinned, facilities), home: s.home}
	}
	return s
}

func namesOf(item *learn.Evidence, facilities catalog.Facilities) (uses []nameUse) {
	for _, p := range item.Phrases {
		// A pin says more than a town's name, a road's or a nickname, which many troubles share.
		building := p.Address || facilities.IsLandmark(p) && !facilities.Broad(p.Names[0])
		if names := building || item.Source != feature.Pin && facilities.NameClass(p) > catalog.Plain; names && !item.Corrected {
			uses = append(uses, nameUse{strayName{guard.OfName(p.Names[0]), uint32(item.Kind)}, p})
		}
	}
	return uses
}

func (r *run) homeOf(item *learn.Evidence) int {
	home := catalog.NoHome
	if at, known := r.scheme.Whereabouts(&item.Features, item.Site); known {
		home = catalog.HomeAt(r.Rules, at)
	}
	if home == catalog.NoHome && item.Site != nil {
		return catalog.HomeAt(r.Rules, *item.Site)
	}
	return home
}

func (s *stray) onMap() bool { return s.Source == feature.Pin || s.Source == feature.Gazetteer }

func evidenceOf(strays []*stray) []*learn.Evidence {
	items := make([]*learn.Evidence, len(strays))
	for i, s := range strays {
		items[i] = s.Evidence
	}
	return items
}

// faded finds the faded events that a stray may revive.
type faded struct {
	// oldestNamed gives the lowest ID that goes by each name.
	oldestNamed map[string]catalog.ID
	scenes      []fadedScene
}

type fadedScene struct {
	id catalog.ID
	catalog.Disc
}

func (r *run) faded() faded {
	all := faded{oldestNamed: map[string]catalog.ID{}}
	for i := range r.catalog.Faded {
		e := &r.catalog.Faded[i]
		for _, name := range e.Names {
			if id, known := all.oldestNamed[name.Key]; !known || e.ID < id {
				all.oldestNamed[name.Key] = e.ID
			}
		}
		for _, disc := range e.Shape {
			disc.RadiusM += r.Rules.Settings.SceneM
			all.scenes = append(all.scenes, fadedScene{e.ID, disc})
		}
	}
	return all
}

// hasOlder reports whether a stray is at the scene of one that is older than an event, or uses one of its names.
func (all faded) hasOlder(s *stray, than catalog.ID) bool {
	for _, p := range s.Phrases {
		for _, name := range p.Names {
			if id, known := all.oldestNamed[name]; known && id < than {
				return true
			}
		}
	}
	return s.onMap() && slices.ContainsFunc(all.scenes, func(scene fadedScene) bool { return scene.id < than && scene.Holds(s.Place, 0) })
}
