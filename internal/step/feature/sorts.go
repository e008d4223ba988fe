package feature

import trained "crest/internal/step/sense"

// kindSorts groups the rules' kinds.
type kindSorts struct {
	// lives are about people.
	lives, rescue, medical, missing KindSet
	// passing are over when they are gone, and solid are of structures that nothing is in.
	passing, solid KindSet
	// needs and services can be lacked, and structures damaged.
	needs, services, structures        KindSet
	leaks, fire, flood, road, collapse KindSet
	// plain gives the kinds whose troubles the words of a topic only name.
	plain map[string]KindSet
}

func newKindSorts(b *bridge) kindSorts {
	of := func(names ...string) KindSet { return b.fromModel(trained.SetOf(names...)) }
	return kindSorts{
		lives: of("rescue", "medical", "missing"), rescue: of("rescue"), medical: of("medical"), missing: of("missing"),
		passing: of("flood", "fire", "gas", "chemical", "security", "tree", "debris", "animal", "tornado", "sewage", "crash", "disease"), solid: of("bridge", "levee"),
		needs: of("water", "food", "shelter", "supplies", "fuel"), services: of("power", "communications"), structures: of("bridge", "building", "levee"),
		leaks: of("gas", "chemical"), fire: of("fire"), flood: of("flood"), road: of("road"), collapse: of("collapse"),
		plain: map[string]KindSet{"water": of("flood"), "bridge": of("bridge"), "tree": of("tree"), "gas": of("gas"), "rubble": of("debris"), "chemical": of("chemical")},
	}
}
