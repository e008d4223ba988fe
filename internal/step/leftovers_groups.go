package step

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/parallel"
)

// leftover is the unmatched reports of one kind that share a name or a window. A reporter's are together, the heaviest first.
type leftover struct {
	kind  feature.Kind
	items []*stray
	score uint64
	// phrase is the first with the name, or nil for a window.
	phrase *feature.Phrase
	layout layout
	// weight counts each of a reporter's items, and ofAnyKind is the same for the whole window.
	weight, ofAnyKind uint64
}

// layout is one way to tile the map with windows.
type layout struct{ size, shift int }

// A size is as guard.Window takes it, but for a county's. That is four times a town's, and no guard has it.
const regionSize, townSize, sceneSize, countySize = 0, 1, guard.Sizes - 1, -1

func (l layout) windowAt(p geo.Point) uint64 {
	if l.size == countySize {
		return guard.Window(geo.Point{Lat: p.Lat / 4, Lon: p.Lon / 4}, townSize, l.shift)
	}
	return guard.Window(p, l.size, l.shift)
}

func (g *leftover) isWide() bool { return g.phrase == nil && g.layout.size != sceneSize }

// guard returns that of any group but a county's.
func (g *leftover) guard() guard.Key {
	if g.phrase != nil {
		return guard.OfName(g.phrase.Names[0])
	}
	return guard.Windows(g.items[0].Place, g.kind)[g.layout.size*guard.Shifts+g.layout.shift]
}

// grouping is the groups of some strays that weigh more than a bar, names and finer windows first.
type grouping struct {
	groups []*leftover
	// regions are those of them in the largest windows.
	regions []*leftover
	// ofKind and all weigh the strays that are on the map.
	ofKind [rules.MaxKinds + 1]uint64
	all    uint64
	// scale is the highest weight of a kind.
	scale, bar uint64
}

// pin is a stray on the map. It repeats what each layout reads, which then lies together in memory.
type pin struct {
	at     geo.Point
	kind   feature.Kind
	weight uint64
	item   *stray
}

func group(r *rules.Rules, strays []*stray, bar uint64) *grouping {
	all, pins := &grouping{scale: r.MaxWeight(), bar: bar}, make([]pin, 0, len(strays))
	for _, item := range strays {
		if item.onMap() && !item.Corrected {
			weight := item.Weight * all.scale
			pins = append(pins, pin{item.Place, item.Kind, weight, item})
			all.ofKind[item.Kind] += weight
			all.all += weight
		}
	}
	var bySize [guard.Sizes + 1][]*leftover
	parallel.Each(1+len(bySize), func(i int) {
		if i == 0 {
			all.groups = all.underNames(strays)
		} else {
			bySize[i-1] = all.inWindows(pins, sceneSize-(i-1))
		}
	})
	all.groups, all.regions = append(all.groups, slices.Concat(bySize[:]...)...), bySize[sceneSize-regionSize]
	return all
}

func (all *grouping) underNames(strays []*stray) (groups []*leftover) {
	weights, index := make(map[strayName]uint64, len(strays)), map[strayName]*leftover{}
	for _, item := range strays {
		for _, u := range item.names {
			weights[u.strayName] += item.Weight * all.scale
		}
	}
	for _, item := range strays {
		for _, u := range item.names {
			if weights[u.strayName] <= all.bar {
				continue
			}
			if index[u.strayName] == nil {
				index[u.strayName] = &leftover{kind: item.Kind, phrase: u.phrase}
				groups = append(groups, index[u.strayName])
			}
			index[u.strayName].items = append(index[u.strayName].items, item)
		}
	}
	return all.scored(groups)
}

// inWindows returns the groups in the windows of one size. A wide one must be a crowd, and of a known kind.
func (all *grouping) inWindows(pins []pin, size int) (groups []*leftover) {
	// Each window's pins are a list, by their positions from 1.
	type window struct {
		first, last, pins int32
		weight            uint64
	}
	var windows []window
	index, next := map[uint64]int{}, make([]int32, len(pins)+1)
	fewest := int32(crowd)
	if size == sceneSize {
		fewest = 1
	}
	for l := (layout{size, guard.Shifts - 1}); l.shift >= 0; l.shift-- {
		clear(index)
		clear(next)
		windows = windows[:0]
		for i, p := range pins {
			key, position := l.windowAt(p.at), int32(i+1)
			at, known := index[key]
			if !known {
				at, index[key] = len(windows), len(windows)
				windows = append(windows, window{first: position})
			}
			w := &windows[at]
			next[w.last], w.last, w.pins, w.weight = position, position, w.pins+1, w.weight+p.weight
		}
		for _, w := range windows {
			if w.weight <= all.bar || w.pins < fewest {
				continue
			}
			var kinds [rules.MaxKinds + 1]struct {
				pins   int32
				weight uint64
				group  *leftover
			}
			for i := w.first; i != 0; i = next[i] {
				k := &kinds[pins[i-1].kind]
				k.pins, k.weight = k.pins+1, k.weight+pins[i-1].weight
			}
			for i := w.first; i != 0; i = next[i] {
				p := &pins[i-1]
				k := &kinds[p.kind]
				if chatter := p.kind == 0 && size != sceneSize; chatter || k.weight <= all.bar || k.pins < fewest {
					continue
				}
				if k.group == nil {
					k.group = &leftover{kind: p.kind, items: make([]*stray, 0, k.pins), layout: l, weight: k.weight, ofAnyKind: w.weight}
					groups = append(groups, k.group)
				}
				k.group.items = append(k.group.items, p.item)
			}
		}
	}
	return all.scored(groups)
}

func (all *grouping) scored(groups []*leftover) []*leftover {
	for _, g := range groups {
		g.score = all.scoreOf(g.items)
	}
	return groups
}

// scoreOf returns the most that items could score as an event. A reporter's must be together, the heaviest first.
func (all *grouping) scoreOf(items []*stray) (score uint64) {
	for i, item := range items {
		if i == 0 || item.Reporter != items[i-1].Reporter {
			score += item.Weight * all.scale
		}
	}
	return score
}
