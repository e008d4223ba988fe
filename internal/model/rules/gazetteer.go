package rules

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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

// Gazetteer returns the places with those and the aliases that rulings in
// force add. An alias goes to every place that has the ruling's name, in any
// case. The result is sorted and has no repeats, so it does not depend on the
// order of the input. It is shared, and must not be changed.
func (r *Rules) Gazetteer() []Place { return gazetteerOf(r.Vocabulary()) }

var gazetteerOf = Derive(sortPlaces)

func sortPlaces(r *Rules) []Place {
	places := append(make([]Place, 0, len(r.Places)+len(r.Rulings)), r.Places...)
	added := map[string][]string{}
	for _, ruling := range r.InForce() {
		switch ruling.Action {
		case AddPlace:
			places = append(places, Place{ruling.Name, ruling.Aliases, geo.FromDegrees(*ruling.Lat, *ruling.Lon)})
		case AddAlias:
			name := strings.ToLower(ruling.Name)
			added[name] = append(added[name], ruling.Aliases...)
		}
	}
	if len(added) > 0 {
		for i, p := range places {
			places[i].Aliases = slices.Concat(p.Aliases, added[strings.ToLower(p.Name)])
		}
	}
	return combinePlaces(places)
}

// combinePlaces sorts places in place, and joins those of one name and position.
func combinePlaces(places []Place) []Place {
	slices.SortFunc(places, comparePlaces)
	combined := places[:0]
	for _, p := range places {
		if last := len(combined) - 1; last >= 0 && comparePlaces(combined[last], p) == 0 {
			combined[last].Aliases = append(combined[last].Aliases, p.Aliases...)
			continue
		}
		p.Aliases = slices.Clone(p.Aliases)
		combined = append(combined, p)
	}
	for i, p := range combined {
		slices.Sort(p.Aliases)
		combined[i].Aliases = slices.Compact(p.Aliases)
	}
	return combined
}

func comparePlaces(a, b Place) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.At.Lat, b.At.Lat), cmp.Compare(a.At.Lon, b.At.Lon))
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
