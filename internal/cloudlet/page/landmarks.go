package page

import (
	"cmp"
	"fmt"
	"html/template"
	"slices"
	"strings"
	"sync"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

const (
	// maxLandmarks is as far as anyone scrolls. A place beyond them can be typed.
	maxLandmarks = 150
	// listBytes keeps the form under 30 KB, however long the names are.
	listBytes   = 17 << 10
	optionBytes = len(`<option value="" selected></option>`)
)

// Landmark is a place that the form offers. Its Value holds its position and
// name, so that a form outlives a change of the gazetteer.
type Landmark struct{ Value, Label string }

// LandmarkValue returns the Value for a place.
func LandmarkValue(at geo.Point, name string) string {
	return fmt.Sprintf("%d,%d %s", at.Lat, at.Lon, name)
}

// ParseLandmark returns the place that a Value stands for.
func ParseLandmark(value string) (place rules.Place, ok bool) {
	position, name, _ := strings.Cut(value, " ")
	_, err := fmt.Sscanf(position, "%d,%d", &place.At.Lat, &place.At.Lon)
	place.Name = name
	return place, err == nil && name != "" && geo.OnEarth(place.At.Degrees())
}

// Landmarks lists the places near a cloudlet, once for each version of the
// rules. It is safe for concurrent use.
type Landmarks struct {
	mu   sync.Mutex
	of   *rules.Rules
	list []Landmark
}

// Near returns the nearest places first, or the first by name if the cloudlet
// has no site. The one with the chosen value is always among them.
func (l *Landmarks) Near(cloudlet string, r *rules.Rules, chosen string) []Landmark {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.of != r {
		l.of, l.list = r, nearest(r.Gazetteer(), r.Site(cloudlet))
	}
	if place, ok := ParseLandmark(chosen); ok && !slices.ContainsFunc(l.list, func(m Landmark) bool { return m.Value == chosen }) {
		return append([]Landmark{{chosen, place.Name}}, l.list...)
	}
	return l.list
}

func nearest(g *rules.Gazetteer, site *geo.Point) (list []Landmark) {
	order := g.Compare
	if site != nil {
		order = func(a, b int) int {
			return cmp.Or(cmp.Compare(site.DistanceSquared(g.At(a)), site.DistanceSquared(g.At(b))), g.Compare(a, b))
		}
	}
	var first []int
	for n := range g.Len() {
		if len(first) < maxLandmarks || order(n, first[maxLandmarks-1]) < 0 {
			i, _ := slices.BinarySearchFunc(first, n, order)
			first = slices.Insert(first[:min(len(first), maxLandmarks-1)], i, n)
		}
	}
	size := 0
	for _, n := range first {
		p := g.Place(n)
		m := Landmark{LandmarkValue(p.At, p.Name), p.Name}
		if site != nil {
			m.Label = fmt.Sprintf("\u2068%s\u2069 (%.1f km)", p.Name, float64(site.Distance(p.At))/1000)
		}
		// html/template also writes a plus sign as five bytes.
		escaped := template.HTMLEscapeString(strings.ReplaceAll(m.Value+m.Label, "+", "&"))
		if size += optionBytes + len(escaped); size > listBytes {
			break
		}
		list = append(list, m)
	}
	return list
}
