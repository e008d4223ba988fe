package reportfile

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/geo"
)

// owner is whose place a column's name says that it holds.
type owner int

const (
	ofScene owner = iota
	// ofHome may be the scene or not. ofCaller is where the sender or their device was, and ofStaff where anybody else was.
	ofHome
	ofCaller
	ofStaff
)

func ownerIn(words string) owner {
	switch n := ofName(); {
	case n.FormsOwn.MatchString(words), n.CallersOwn.MatchString(words):
		return ofCaller
	case isOthers(words) && !n.WholeQuestion.MatchString(words):
		return ofStaff
	case n.Home.MatchString(words):
		return ofHome
	}
	return ofScene
}

func (c *candidate) owner() owner {
	return max(ownerIn(c.words), ownerIn(table.AllWords(respell(c.title))))
}

// isScene reports whether a column's name says that it holds the event's place.
func (c *candidate) isScene() bool {
	group, last := splitPath(c.title)
	return c.named(ofName().Scene) || ofName().Scene.in(last) && !ofName().Somebody.in(group) && !ofName().Staff.in(group)
}

// guessScene tells the event's place and position from anybody else's.
func (g *guesser) guessScene() {
	if !g.decided(placeField) {
		g.guessPlaces()
	}
	g.guessParts()
	sources := g.guessPositions()
	g.guessAccuracies(sources)
	if g.decided(positionField, latField) {
		return
	}
	// Nothing tells which of these is the scene, so they must agree.
	sources = slices.DeleteFunc(sources, func(s source) bool { return s[0].owner() >= ofCaller })
	for i := 1; i < len(sources); i++ {
		for _, a := range sources[:min(i, maxRivals)] {
			b := sources[i]
			g.conflicts = append(g.conflicts, conflict{slices.Concat(a, b), func(cells []table.Cell) bool { return areApart(cells[:len(a)], cells[len(a):]) },
				fmt.Sprintf("both %.80q and %.80q may hold the scene's position, and they differ: name one with --column position=NAME, or with --column lat=NAME --column lon=NAME", a[0].Name, b[0].Name)})
		}
	}
}

// maxRivals is how many of the best columns each other one is compared with.
const maxRivals = 3

func (g *guesser) guessPlaces() {
	g.findAddresses()
	var scenes []*candidate
	victims := slices.ContainsFunc(g.filledWith(as(placeField)), (*candidate).isVictims)
	hasScene := slices.ContainsFunc(g.filledWith(as(placeField)), (*candidate).isScene)
	hasPerson := g.hasSender() || g.has(asName)
	for _, c := range g.with(as(placeField)) {
		switch {
		case c.named(ofName().Staff), len(scenes) > 0 && c.share(isRecord) == 1:
			c.become(asIgnore)
		case c.isVictims() && !c.isScene():
			c.heading.Fit = -1
		case !c.isScene():
			// Only a name that says whose the place is puts it after another. Otherwise a call shows both.
			isSendersOwn := c.owner() == ofCaller || c.named(ofName().Own) && !isOthers(c.words)
			if c.Fallback = victims || isSendersOwn || !hasScene || !c.any(ofCell().Address.in); isSendersOwn {
				c.heading.Fit += 2 * byCells
			}
		case c.filled > 0:
			for _, best := range scenes[:min(len(scenes), maxRivals)] {
				g.conflicts = append(g.conflicts, conflict{[]*candidate{best, c}, twoPlacesTest(best, c, hasPerson), twoPlaces(best, c)})
			}
			scenes = append(scenes, c)
		}
	}
}

// isVictims reports whether a column's name says that help is needed there.
func (c *candidate) isVictims() bool {
	n := ofName()
	isSomebodyElses := slices.ContainsFunc([]pattern{n.Staff, n.CallersOwn, n.Own, n.Informant}, c.named) || c.owner() != ofScene && !c.named(n.Danger)
	return (c.named(n.Victims) || c.named(n.Another)) && !isSomebodyElses && !c.holdsPositions()
}

// findAddresses takes any column of street addresses for a place.
func (g *guesser) findAddresses() {
	placed := g.has(as(placeField), asStreet)
	for _, c := range g.filledWith(asDetail, asStatus) {
		if c.most(ofCell().Address.in) && !c.named(ofName().Staff) && !c.heading.InList && (placed || !isOthers(c.words)) {
			c.As, c.heading.Fit = as(placeField), byCells
		}
	}
}

func isRecord(cell string) bool { return strings.HasPrefix(cell, "{") }

func twoPlaces(a, b *candidate) string {
	return fmt.Sprintf("both %.80q and %.80q may hold the place, and they differ: name one with --column place=NAME", a.Name, b.Name)
}

// twoPlacesTest returns a test of whether one of two cells may be where the caller lives. It may if both are houses, or if the file
// says who called, and has an address beside the incident's own column or beside another of the same name.
func twoPlacesTest(a, b *candidate, hasPerson bool) func([]table.Cell) bool {
	n := ofName()
	isHouse := func(c *candidate, cell table.Cell) bool {
		return houseAddress.MatchString(cell.Text) && !c.named(n.FurtherLine) && !c.named(n.Describes)
	}
	isHomeBeside := func(c, other *candidate, cell table.Cell) bool {
		return other.named(n.OfIncident) && !c.named(n.OfIncident) && (isHouse(c, cell) || c.named(n.Postal))
	}
	return func(cells []table.Cell) bool {
		one, other := table.Words(cells[0].Text), table.Words(cells[1].Text)
		switch {
		case strings.Contains(one, other), strings.Contains(other, one), slices.ContainsFunc(cells, holdsPosition):
			return false
		case isHouse(a, cells[0]) && isHouse(b, cells[1]):
			return !slices.Equal(strings.Fields(one)[:2], strings.Fields(other)[:2]) // "12 Elm St" is "12 Elm Street"
		}
		return hasPerson && (isHomeBeside(a, b, cells[0]) || isHomeBeside(b, a, cells[1]) || a.heading.Name == b.heading.Name)
	}
}

// guessParts leaves out the parts that may be of the caller's address: those that do not say whose they are, in a file
// with a place that is not the scene, or with a person, a street and the incident's own column.
func (g *guesser) guessParts() {
	var scenes, others []*candidate
	for _, c := range g.filledWith(as(placeField)) {
		if c.Fallback && !c.holdsPositions() {
			others = append(others, c)
		} else if !c.Fallback {
			scenes = append(scenes, c)
		}
	}
	besideIncident := len(scenes) > 0 && scenes[0].isVictims() && !scenes[0].holdsPositions() && g.has(asStreet) && (g.hasSender() || g.has(asName))
	ofSomebody := slices.ContainsFunc(g.with(asDetail), func(c *candidate) bool { return c.ends(ofName().Street) })
	isWhole := !g.has(asHouseNumber)
	for _, c := range g.with(addressParts...) {
		aside := asName
		if c.As == asTown || c.As == asPostcode {
			aside = asDetail // which a call shows, and by which a hub checks its house
		}
		switch {
		case g.decided(placeField), aside == asDetail && ofSomebody:
			c.As = aside
		case c.named(ofName().OfIncident), len(others) == 0 && !besideIncident:
		case len(scenes) == 0 && c.As == asStreet:
			c.doubtf("%s", twoPlaces(others[0], c))
		case len(scenes) == 0:
		case c.As == asStreet && isWhole:
			c.As, c.Fallback, c.heading.Fit = as(placeField), true, byCells
		default:
			c.As = aside
		}
	}
}

// source is a column of positions, or one of latitudes and one of longitudes.
type source []*candidate

// guessPositions returns the sources that are read. The caller's counts only in a row without a scene, and anybody else's never.
func (g *guesser) guessPositions() (sources []source) {
	columns := g.with(as(positionField), as(latField), as(lonField))
	asksForAnothers := slices.ContainsFunc(g.filledWith(as(placeField)), func(c *candidate) bool { return c.isVictims() && c.named(ofName().Another) })
	mayBeOfIP := slices.ContainsFunc(g.columns, func(c *candidate) bool { return c.named(ofName().OfNetwork) })
	hasAddress := g.has(as(placeField), asStreet)
	hasOther := hasAddress || slices.ContainsFunc(columns, func(c *candidate) bool { return c.filled > 0 && c.owner() != ofStaff })
	for _, c := range columns {
		c.Negative = c.As != as(positionField) && lacksMinus(c.words)
		switch owner := c.owner(); {
		case g.decided(c.As.field()):
		case c.named(ofName().OfNetwork), hasAddress && (c.named(ofName().OfARegion) || g.isOfUnknownThing(c) && owner == ofScene), mayBeOfIP && strings.HasPrefix(c.words, "location l"):
			c.become(asDetail)
		case owner == ofStaff && hasOther, c != g.with(c.As)[0] && c.share(isOfAGrid) == 1:
			c.become(asIgnore)
		case owner == ofStaff:
			c.doubtf("%.80q may not be the scene's position, and no other column gives one: take it with --column %[2]s=%.80[1]q, or none with --column %[2]s=", c.Name, c.As)
		default:
			c.Fallback = owner != ofScene || asksForAnothers && !c.named(ofName().Victims)
		}
	}
	lons := g.filledWith(as(lonField))
	for _, lat := range g.filledWith(as(latField)) {
		if i := slices.IndexFunc(lons, func(lon *candidate) bool { return lon.Fallback == lat.Fallback }); i >= 0 {
			sources = append(sources, source{lat, lons[i]})
			lons = slices.Delete(lons, i, i+1)
		}
	}
	hasPair := len(sources) > 0
	for _, c := range g.filledWith(as(positionField), as(placeField)) {
		if g.guessOrder(c, hasPair); c.As == as(positionField) || c.holdsPositions() {
			sources = append(sources, source{c})
		}
	}
	g.doubtOtherDegrees(sources)
	return sources
}

// isOfUnknownThing reports whether a coordinate's name says whose it is, and not that it is the scene's. A survey names each after its question.
func (g *guesser) isOfUnknownThing(c *candidate) bool {
	whose := strings.TrimSpace(ofName().Coordinate.ReplaceAllString(c.words, ""))
	return !g.survey && c.As != as(positionField) && whose != "" && whose != c.words && !c.named(ofName().MayBePin)
}

// isOfAGrid knows a coordinate that is too large for degrees.
func isOfAGrid(cell string) bool {
	n, _ := table.Number(cell)
	return math.Abs(n) > 360
}

// doubtOtherDegrees finds a second pair of coordinates, under names that say nothing, by their being near the first.
func (g *guesser) doubtOtherDegrees(sources []source) {
	if len(sources) == 0 || g.decided(positionField, latField) {
		return
	}
	var cells []table.Cell
	for _, c := range sources[0] {
		for _, v := range c.values[:min(1, len(c.values))] {
			cells = append(cells, c.upright(v.Cell))
		}
	}
	at, placed := pointOfCells(cells)
	near := func(degrees float64) (found *candidate) {
		for _, c := range g.filledWith(asDetail) {
			if c.holdsDegrees() && c.most(func(cell string) bool { n, _ := table.Number(cell); return math.Abs(n-degrees) < 2 }) {
				found = c
			}
		}
		return found
	}
	lat, lon := at.Degrees()
	if a, b := near(lat), near(lon); placed && a != nil && b != nil && a != b {
		first := sources[0]
		g.conflicts = append(g.conflicts, conflict{append(source{a, b}, first...), func(cells []table.Cell) bool { return areApart(cells[:2], cells[2:]) },
			fmt.Sprintf("%.80q and %.80q may hold the scene's position, which differs from %.80q: name it with --column lat=NAME --column lon=NAME", a.Name, b.Name, first[0].Name)})
	}
}

// guessOrder settles which number of a JSON list is the latitude: programs write both orders.
func (g *guesser) guessOrder(c *candidate, hasPair bool) {
	// No report comes from beyond the northernmost town.
	const inhabited = 79
	listed, latFirst := false, c.named(ofName().LatFirst)
	c.LonFirst = c.named(ofName().LonFirst) && !latFirst
	for _, v := range c.values {
		if len(v.List) < 2 {
			continue
		}
		if l := pin(table.Cell{Text: v.List[0]}, table.Cell{Text: v.List[1]}); l != nil && (l.Lat != 0 || l.Lon != 0) {
			listed, latFirst = true, latFirst || math.Abs(l.Lon) > inhabited
			c.LonFirst = c.LonFirst || math.Abs(l.Lat) > inhabited && !latFirst
		}
	}
	if isKnown := latFirst || c.LonFirst || hasPair || g.decided(c.As.field()); listed && !isKnown {
		c.doubtf("%.80[1]q may list the latitude or the longitude first: if the latitude, add --column position=%.80[1]q, and otherwise give it lon-first in the mapping", c.Name)
	}
}

func pointOfCells(cells []table.Cell) (geo.Point, bool) {
	switch len(cells) {
	case 1:
		at, placed := pointIn(cells[0])
		return at, placed && at != geo.Point{}
	case 2:
		if l := pin(cells[0], cells[1]); l != nil && geo.OnEarth(l.Lat, l.Lon) {
			return geo.FromDegrees(l.Lat, l.Lon), l.Lat != 0 || l.Lon != 0
		}
	}
	return geo.Point{}, false
}

// areApart reports whether two sources give different scenes, and not one with its numbers exchanged.
func areApart(one, other []table.Cell) bool {
	a, placedA := pointOfCells(one)
	b, placedB := pointOfCells(other)
	return placedA && placedB && a.Distance(b) > apartM && max(abs(a.Lat-b.Lon), abs(a.Lon-b.Lat)) > geo.UnitsPerDegree/1000
}

func abs(n int32) int32 { return max(n, -n) }

// guessAccuracies gives each accuracy its unit, and has it count where the position does that it is named after.
func (g *guesser) guessAccuracies(sources []source) {
	read := slices.Concat(sources...)
	unit := g.findAccuracies(len(read) > 0)
	for _, c := range g.with(as(accuracyField)) {
		for word := range strings.FieldsSeq(table.AllWords(c.heading.Name) + " " + unit) {
			if metres := terms().metres[word]; metres != 0 && metres != 1 {
				c.Unit = word
			}
		}
		stem := strings.TrimSpace(ofName().Accuracy.Split(c.words, 2)[0])
		isItsOwn := func(other *candidate) bool { return other != c && stem != "" && strings.HasPrefix(other.words, stem) }
		isAnothers := func(other *candidate) bool {
			return isItsOwn(other) && (other.holdsPositions() || other.holdsDegrees())
		}
		switch i := slices.IndexFunc(read, isItsOwn); {
		case len(read) == 0 && !g.decided(accuracyField) && !c.most(hasDigits):
			c.become(asIgnore)
		case i >= 0:
			c.Fallback = read[i].Fallback && read[i].As != as(placeField)
		case !g.decided(accuracyField) && (c.owner() == ofStaff || slices.ContainsFunc(g.columns, isAnothers)):
			c.become(asIgnore)
		default:
			c.Fallback = len(read) > 0 && !slices.ContainsFunc(read, func(c *candidate) bool { return !c.Fallback || c.As == as(placeField) })
		}
		isNoLength := func(cell string) bool {
			_, ok := metres(cell, c.Unit, false)
			_, withComma := metres(cell, c.Unit, true)
			return !ok && !withComma
		}
		if cell, at, found := c.find(isNoLength); found && c.As != asIgnore {
			c.doubtf("%v: %s", at, noLength(c.Name, cell))
		}
	}
}

// findAccuracies doubts the long lengths that stand under an unknown name. It returns the unit that a column of its own gives the accuracies.
func (g *guesser) findAccuracies(pinned bool) (unit string) {
	isCoarse := func(cell string) bool {
		length, _ := metres(cell, "", false)
		return length > apartM
	}
	hasUnit := func(cell string) bool {
		parts := length.FindStringSubmatch(cell)
		return parts != nil && terms().metres[table.Words(parts[2])] != 0
	}
	for _, c := range g.filledWith(asDetail, as(accuracyField)) {
		switch {
		case c.As == asDetail:
			if pinned && !g.decided(accuracyField) && !g.has(as(accuracyField)) && c.most(hasUnit) && c.any(isCoarse) {
				c.doubtf("%.80q may say how coarse the position is: if so, add --column accuracy=%.80[1]q, and otherwise --column accuracy=", c.Name)
			}
		case c.most(func(cell string) bool { return terms().metres[table.Words(cell)] != 0 }):
			if c.As, unit = asIgnore, table.Words(c.values[0].Text); len(c.values) > 1 {
				c.doubtf("%.80q has several units: write each beside its accuracy, and delete the column", c.Name)
			}
		}
	}
	return unit
}
