package rules

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"strings"
	"unicode/utf8"

	"crest/internal/model/geo"
)

// MaxNameBytes limits a name, an alias, and a word or phrase of the lexicon.
const MaxNameBytes = 200

// Place is an entry of the gazetteer.
type Place struct {
	Name    string    `json:"name"`
	Aliases []string  `json:"aliases,omitempty"`
	At      geo.Point `json:"at"`
}

// Gazetteer holds the places of the file, and over them the places and aliases that rulings in
// force add. Places are numbered: the file's by name and position, and then the added ones.
// Nothing in it depends on the order of the input, and it never changes.
type Gazetteer struct {
	file, ruled *placeList
	// numbers holds the number of each ruled place, and added the ruled places that the file lacks.
	numbers, added []int
}

func newGazetteer(file, ruled *placeList) *Gazetteer {
	g := &Gazetteer{file: file, ruled: ruled}
	for i := range ruled.len() {
		n, listed := file.find(ruled.entry(i))
		if !listed {
			n, g.added = g.Len(), append(g.added, i)
		}
		g.numbers = append(g.numbers, n)
	}
	return g
}

// Gazetteer returns that of r. A loop should keep the result.
func (r *Rules) Gazetteer() *Gazetteer { return gazetteerOf(r.Vocabulary()) }

var (
	gazetteerOf = Derive(layPlaces)
	fileOf      = Derive(func(r *Rules) *placeList { return listPlaces(entryPlace, r.Places) })
)

// layPlaces gives an alias to every place that has the ruling's name, in any case.
func layPlaces(r *Rules) *Gazetteer {
	if r.Received != nil {
		return r.Received
	}
	var ruled []Place
	file, aliases := fileOf(r.Vocabulary().Unruled()), map[string][]string{}
	for _, ruling := range r.Rulings {
		if ruling.Action == AddPlace {
			ruled = append(ruled, Place{ruling.Name, ruling.Aliases, geo.FromDegrees(*ruling.Lat, *ruling.Lon)})
		} else {
			name := strings.ToLower(ruling.Name)
			aliases[name] = append(aliases[name], ruling.Aliases...)
		}
	}
	for _, p := range ruled {
		ruled = append(ruled, Place{p.Name, aliases[strings.ToLower(p.Name)], p.At})
	}
	for n := 0; n < file.len() && len(aliases) > 0; n++ {
		entry := file.entry(n)
		if more := aliases[strings.ToLower(nameIn(entry))]; more != nil {
			ruled = append(ruled, Place{nameIn(entry), more, positionIn(entry)})
		}
	}
	return newGazetteer(file, listPlaces(entryRuledPlace, ruled))
}

// Len returns how many places there are.
func (g *Gazetteer) Len() int { return g.file.len() + len(g.added) }

// Ruled returns the numbers of the places that rulings have added or given an alias.
func (g *Gazetteer) Ruled() []int { return g.numbers }

func (g *Gazetteer) entry(n int) string {
	if n < g.file.len() {
		return g.file.entry(n)
	}
	return g.ruled.entry(g.added[n-g.file.len()])
}

// Name returns that of place n. Whatever keeps it keeps the whole list in memory.
func (g *Gazetteer) Name(n int) string { return nameIn(g.entry(n)) }

// At returns the position of place n.
func (g *Gazetteer) At(n int) geo.Point { return positionIn(g.entry(n)) }

// Place returns place n, with its aliases sorted.
func (g *Gazetteer) Place(n int) Place {
	p := placeOf(strings.Clone(g.entry(n)))
	if i, ruled := g.ruled.find(g.entry(n)); ruled {
		p.Aliases = set(append(p.Aliases, placeOf(g.ruled.entry(i)).Aliases...))
	}
	return p
}

// Compare orders two places by name, and then by position.
func (g *Gazetteer) Compare(a, b int) int { return strings.Compare(g.entry(a)[1:], g.entry(b)[1:]) }

// Named yields the numbers of the places with a name, lowest first.
func (g *Gazetteer) Named(name string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for n := g.file.from(name); n < g.file.len() && g.Name(n) == name; n++ {
			if !yield(n) {
				return
			}
		}
		for i := g.ruled.from(name); i < g.ruled.len() && nameIn(g.ruled.entry(i)) == name; i++ {
			if n := g.numbers[i]; n >= g.file.len() && !yield(n) {
				return
			}
		}
	}
}

// Has reports whether some place has a name, in any case.
func (g *Gazetteer) Has(name string) bool {
	for n := range g.Len() {
		if strings.EqualFold(g.Name(n), name) {
			return true
		}
	}
	return false
}

func (p Place) validate() error {
	err := cmp.Or(validateNames(p.Name), validateNames(p.Aliases...))
	if lat, lon := p.At.Degrees(); err == nil && !geo.OnEarth(lat, lon) {
		err = offMap(lat, lon)
	}
	if err != nil {
		return fmt.Errorf("place %.40q: %w", p.Name, err)
	}
	return nil
}

func offMap(lat, lon float64) error {
	return fmt.Errorf("%v, %v is not on the map: give lat from -90 to 90 and lon from -180 to 180", lat, lon)
}

func validateNames(names ...string) error {
	for _, name := range names {
		switch {
		case strings.TrimSpace(name) == "":
			return errors.New("a name or word is empty: fill it in or remove it")
		case len(name) > MaxNameBytes:
			return fmt.Errorf("%.40q... has %d bytes: shorten it to %d", name, len(name), MaxNameBytes)
		case !utf8.ValidString(name):
			return fmt.Errorf("%q is not UTF-8: save the file in that encoding", name)
		}
	}
	return nil
}
