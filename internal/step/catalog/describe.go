package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

const (
	// nearPlaceM is how far outside an event a place may be and still locate it.
	nearPlaceM = 2000
	// farPlaceM is how far away a place may be and still give it a bearing.
	farPlaceM = 50_000
	// aroundM is the extent past which an event is not at any one place.
	aroundM = 300
	// AcrossM is the extent from which a title gives the size, and where the reports are densest.
	AcrossM       = 5000
	maxOtherNames = 8
)

// Describe says what and where the live or faded event id is. It reports false
// for an event that was merged away or has been forgotten.
func (c *Catalog) Describe(id ID, r *rules.Rules) (ranking.Description, bool) {
	return c.Describer(r).Describe(id)
}

// Describer describes many events of one catalog at little cost for each.
type Describer struct {
	overlay   Overlay
	rules     *rules.Rules
	kinds     *Kinds
	gazetteer *Gazetteer
}

// Describer returns one for c under r.
func (c *Catalog) Describer(r *rules.Rules) Describer {
	return Describer{c.Overlay(), r, NewKinds(r), GazetteerOf(r.Vocabulary())}
}

// Describe is Catalog.Describe.
func (by Describer) Describe(id ID) (ranking.Description, bool) {
	own, kinds := by.overlay.seat(id), by.kinds
	if own == nil {
		return ranking.Description{}, false
	}
	e, ruledTitle := by.overlay.ruled(id)
	if own.ID != id {
		e.Shape, e.Called = union(own.Shape, e.Shape), own.Called
	}
	kind := kinds.Of(kinds.Number(e.Kind))
	d := ranking.Description{Kind: kind.Name, Names: e.otherNames()}
	if isKnown := e.Founded != 0; isKnown {
		d.FirstSeen = by.rules.Settings.End(e.Founded)
	}
	d.Kinds = union([]string{kind.Name}, slices.DeleteFunc(slices.Clone(e.Main), func(name string) bool { return kinds.Number(name) == 0 }))
	if home := by.Home(id); home != NoHome {
		d.District = by.rules.Districts.All()[home].ID
	}
	var bearing string
	if len(e.Shape) > 0 {
		// Between events that a ruling merged there may be nothing, so the place is one part's.
		whole := around(Outline(e.Shape[:max(len(own.Shape), 1)]).Centre, e.Shape)
		lat, lon := whole.Centre.Degrees()
		d.Location, d.ExtentM = &ranking.Location{Lat: lat, Lon: lon}, whole.RadiusM
		d.Place, bearing = nearestPlace(whole, by.gazetteer)
		if CoversGround(e.Shape, by.rules.Settings.SceneM) {
			d.Area = circles(e.Shape)
		}
	}
	label := kind.Label
	if e.Kind == Other && e.Topic != "" {
		label = spoken(e.Topic) + " incident"
	}
	// One name cannot say where an event is that covers a city.
	if len(own.Shape) > 0 && Outline(own.Shape).RadiusM >= AcrossM {
		label += fmt.Sprintf(", %d km across,", (Outline(own.Shape).RadiusM+250)/500)
	}
	if len(d.Area) > 0 && d.Place != "" && e.onManyStreets() {
		e.Called = ""
	}
	d.Title = title(label, spoken(e.Called), bearing, d.ExtentM > aroundM || e.atManyHouses(), d)
	if d.Densest = by.densest(own); len(d.Densest) > 0 && e.Called == "" {
		d.Title = title(label+" densest", "", "", false, ranking.Description{Place: d.Densest[0].Place, Location: &d.Densest[0].Location})
	} else if len(d.Densest) > 0 && d.Densest[0].Place != "" && d.Densest[0].Place != e.Called {
		d.Title += ", densest near " + d.Densest[0].Place
	}
	if d.Location != nil {
		d.ExtentM = max(d.ExtentM, own.ErrorM)
	}
	d.Title = cmp.Or(ruledTitle, d.Title)
	return d, true
}

// seat returns the entry that gives an event its place: its own, unless only a part that a ruling merged into it is still reported.
func (v Overlay) seat(id ID) *Event {
	own := v.catalog.Lookup(id)
	if own == nil || !own.Unreported {
		return own
	}
	for _, part := range v.Parts(id) {
		if e := v.catalog.Find(part); e != nil && !e.Unreported && e.FadedAt == 0 && len(e.Shape) > 0 {
			return e
		}
	}
	return own
}

func (by Describer) densest(e *Event) (cores []ranking.Core) {
	if len(e.Shape) == 0 || Outline(e.Shape).RadiusM < AcrossM {
		return nil
	}
	for _, core := range e.Densest {
		place, _ := nearestPlace(core.Disc, by.gazetteer)
		cores = append(cores, ranking.Core{Circle: circles([]Disc{core.Disc})[0], Percent: core.Percent, Place: place})
	}
	return cores
}

// Former describes each part of the event id as it would be without rulings. It returns nil if none is in force.
func (by Describer) Former(id ID) (parts []ranking.Description) {
	ruled := by.overlay
	if len(ruled.about[id]) == 0 {
		return nil
	}
	by.overlay = (&Catalog{Events: ruled.catalog.Events, Faded: ruled.catalog.Faded}).Overlay()
	for _, part := range ruled.Parts(id) {
		if d, known := by.Describe(part); known {
			parts = append(parts, d)
		}
	}
	return parts
}

// atManyHouses reports whether e is called by a house that only a few of its reports give.
func (e *Event) atManyHouses() bool {
	return e.Called != "" && isDigit(e.Called[0]) && slices.ContainsFunc(e.Names, func(n Name) bool { return n.Text == e.Called && n.Rarity > 1 })
}

// onManyStreets reports whether e is called by a street that under about a fifth of its reports give.
func (e *Event) onManyStreets() bool {
	return slices.ContainsFunc(e.Names, func(n Name) bool {
		return n.Text == e.Called && n.Rarity > 2 && slices.ContainsFunc(strings.Fields(n.Key), feature.IsStreetSort)
	})
}

func circles(shape []Disc) (area []ranking.Circle) {
	for _, d := range shape {
		lat, lon := d.Centre.Degrees()
		area = append(area, ranking.Circle{Location: ranking.Location{Lat: lat, Lon: lon}, RadiusM: d.RadiusM})
	}
	return area
}

// Outline returns a disc that holds all of a shape, which must not be empty.
func Outline(shape []Disc) Disc {
	var east, north int64
	for _, d := range shape {
		e, n := shape[0].Centre.Offset(d.Centre)
		east, north = east+e, north+n
	}
	return around(shape[0].Centre.Move(east/int64(len(shape)), north/int64(len(shape))), shape)
}

// around returns the disc about centre that holds all of a shape.
func around(centre geo.Point, shape []Disc) Disc {
	whole := Disc{Centre: centre}
	for _, d := range shape {
		whole.RadiusM = max(whole.RadiusM, whole.Centre.Distance(d.Centre)+d.RadiusM)
	}
	return whole
}

func (e *Event) otherNames() []string {
	var names []string
	for _, n := range e.Names {
		same := func(text string) bool { return strings.EqualFold(text, n.Text) }
		if n.Text != "" && !same(e.Called) && !slices.ContainsFunc(names, same) && len(names) < maxOtherNames {
			names = append(names, spoken(n.Text))
		}
	}
	return names
}

// nearestPlace names the listed place that is at or near a disc, or else says
// where the disc lies from the nearest one: "6 km NE of Jacmel".
func nearestPlace(d Disc, g *Gazetteer) (near, bearing string) {
	place, least := g.nearest(d.Centre, d.RadiusM+farPlaceM)
	name, from := place.Name, place.At
	if name == "" || least < d.RadiusM+nearPlaceM {
		return name, ""
	}
	east, north := from.Offset(d.Centre)
	point := func(along int64, ahead, behind string) string {
		switch {
		case 5*max(along, -along) < 2*least: // under 23 degrees from the other axis
			return ""
		case along > 0:
			return ahead
		}
		return behind
	}
	return "", fmt.Sprintf("%d km %s%s of %s", (least+500)/1000, point(north, "N", "S"), point(east, "E", "W"), name)
}

// title joins a kind's label to the best name for the place. A name that holds
// the label's subject replaces it: "Bridge down" gives "Pelican Bridge down".
func title(label, called, bearing string, spread bool, d ranking.Description) string {
	subject, state, twoWords := strings.Cut(label, " ")
	switch {
	case twoWords && d.ExtentM < AcrossM && strings.HasSuffix(strings.ToLower(called), " "+strings.ToLower(subject)):
		return called + " " + state
	case called != "" && spread:
		return label + " around " + called
	case called != "":
		return label + " at " + called
	case d.Place != "":
		return label + " near " + d.Place
	case bearing != "":
		return label + " " + bearing
	case d.Location != nil && d.ExtentM > aroundM:
		return fmt.Sprintf("%s around %.3f, %.3f", label, d.Location.Lat, d.Location.Lon)
	case d.Location != nil:
		return fmt.Sprintf("%s at %.3f, %.3f", label, d.Location.Lat, d.Location.Lon)
	}
	return label
}

// spoken gives ordinary capitals to a name that was written all in one case.
func spoken(name string) string {
	const longestAcronym = 4
	if name == strings.ToLower(name) || name == strings.ToUpper(name) && len(name) > longestAcronym {
		return cases.Title(language.Und).String(name)
	}
	return name
}
