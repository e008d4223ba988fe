package reportfile

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/geo"
	"crest/internal/model/position"
)

var (
	// formsOwnFix matches where a survey's form was opened, which need not be the scene.
	formsOwnFix = regexp.MustCompile(`\b(start|background) geopoint\b`)
	westOrSouth = regexp.MustCompile(`\b(w|west|oeste|ouest|s|south|sur|sud)$`)
	// unit matches a length's unit at the end of a cell or of a column's words.
	unit     = regexp.MustCompile(`(?i)^(.*?)(?:\b|(\d))(km|kilomet(?:re|er)s|ft|feet|mi|miles|yd|yards)$`)
	metresIn = map[string]float64{"km": 1000, "ki": 1000, "ft": 0.3048, "fe": 0.3048, "mi": 1609.344, "yd": 0.9144, "ya": 0.9144}
)

// ofTheScene matches the name of a column for the event's place, and not for where the caller is or lives.
var ofTheScene = regexp.MustCompile(`^((where|donde|is|was|are|did|does|do|it|this|that|the|of|at|exactly|exact|happen(ed|ing)?|occur(red)?|take|took|needed|help|` +
	`address|streetaddress|street|full|location|locationname|description|name|place|placename|landmark|line|\d+|` +
	`incident|emergency|event|scene|problem|damage|hazard|report|case|service|request|sr|ticket|call|complaint|issue|` +
	`direccion|lugar|ubicacion|esta|es|fue|paso|ocurrio|el|la|de|del|incidente|emergencia|adresse|lieu)( |$))+$`)

// apartM is how far two of a row's positions must be to be different scenes.
const apartM = 250

// choosePlace fills the place, the position and its accuracy.
func (c *choice) choosePlace() {
	scene := map[int][]table.Cell{}
	hasStreet := !c.decided[placeField] && len(c.partsOfScene(street)) > 0
	hasScene := hasStreet
	for field := placeField; field <= accuracyField; field++ {
		scene[field] = slices.DeleteFunc(c.offered[field].All(), func(cell table.Cell) bool { return c.named(field, cell, formsOwnFix) })
		if field == placeField {
			scene[field] = sceneFirst(scene[field])
		} else if hasStreet || len(scene[placeField]) > 0 && isScene(scene[placeField][0]) {
			scene[field] = slices.DeleteFunc(scene[field], func(cell table.Cell) bool { return c.named(field, cell, callersOwn) })
		}
		hasScene = hasScene || len(scene[field]) > 0
		if !c.offered[field].Filled() {
			c.offered[field].Use(field)
		}
	}
	for field := placeField; field <= accuracyField; field++ {
		cells := scene[field]
		if !hasScene {
			cells = c.offered[field].All()
		}
		if len(cells) > 0 {
			c.take(field, cells[0])
			c.compare(field, cells[0], cells[1:])
		}
	}
	c.cells[latField].Text, c.cells[lonField].Text = Signed(c.cells[latField]), Signed(c.cells[lonField])
	c.readList()
	c.readUnit()
	c.dropOutvoted()
}

// isScene reports whether a column's name says that it holds the event's place.
func isScene(cell table.Cell) bool {
	return ofTheScene.MatchString(cell.Words()) || ofTheScene.MatchString(question(cell)) && !somebody.MatchString(table.Words(groupOf(cell)))
}

// sceneFirst moves the best column that is surely the scene's ahead of the others.
func sceneFirst(cells []table.Cell) []table.Cell {
	i := slices.IndexFunc(cells, isScene)
	if i <= 0 {
		return cells
	}
	return slices.Concat(cells[i:i+1], cells[:i], cells[i+1:])
}

// groupOf returns the path of the survey's group or the JSON object that holds a cell.
func groupOf(cell table.Cell) string { return cell.Column[:strings.LastIndexAny(cell.Column, "/.")+1] }

// question returns the words of a column's name without its group.
func question(cell table.Cell) string { return table.Words(cell.Column[len(groupOf(cell)):]) }

// compare refuses the file if columns that are named equally well give different scenes. It keeps every part of an address.
func (c *choice) compare(field int, best table.Cell, rivals []table.Cell) {
	for _, rival := range rivals {
		a, placedA := pointOf(field, best)
		b, placedB := pointOf(field, rival)
		switch {
		case placedA && placedB && a.Distance(b) <= apartM:
			c.use(field, rival)
		case placedA && placedB && best.Ties(rival):
			c.rivals(field, best, rival)
		case field == placeField && !placedA && !placedB && c.continues(best, rival) && c.areTwoPlaces(best, rival):
			c.rivals(field, best, rival)
		case field == placeField && !placedA && !placedB && c.continues(best, rival):
			c.join(field, ", ", rival)
		}
	}
}

var (
	// callersOwn matches a position's column that says whose it is, and so need not be the scene's.
	callersOwn  = regexp.MustCompile(`\b(caller|reporter|sender|submitter|informant|home|llamante|remitente)\b`)
	ofIncident  = regexp.MustCompile(`\b(incident|emergency|event|scene|problem|damage|hazard|incidente|emergencia|happen\w*|occur\w*|paso|ocurrio)\b`)
	postal      = regexp.MustCompile(`\b(address|direccion|adresse)$`)
	furtherLine = regexp.MustCompile(`\b(line )?[2-9]$`)
)

func isOfIncident(cell table.Cell) bool { return ofIncident.MatchString(cell.Words()) }

// describes matches the name of a column that tells of a place in words, which may begin with a number.
var describes = regexp.MustCompile(`\b(landmark|description|details|name|directions|reference|referencia)\b`)

// areTwoPlaces reports whether one of two cells may be where the caller lives. It may if both are houses, or if the row
// says who called, and has an address beside the incident's own column or beside another of the same name.
func (c *choice) areTwoPlaces(a, b table.Cell) bool {
	house := func(cell table.Cell) bool {
		return houseAddress.MatchString(cell.Text) && !furtherLine.MatchString(cell.Words()) && !describes.MatchString(cell.Words())
	}
	home := func(cell table.Cell) bool {
		return !isOfIncident(cell) && (house(cell) || postal.MatchString(cell.Words()))
	}
	one, other := table.Words(a.Text), table.Words(b.Text)
	if strings.Contains(one, other) || strings.Contains(other, one) {
		return false
	}
	if house(a) && house(b) {
		return !slices.Equal(strings.Fields(one)[:2], strings.Fields(other)[:2]) // "12 Elm St" is "12 Elm Street"
	}
	return c.hasPerson() && (home(a) && isOfIncident(b) || home(b) && isOfIncident(a) || a.Column == b.Column)
}

// continues reports whether a cell is more of an address, and not a program's record or another place.
func (c *choice) continues(address, more table.Cell) bool {
	isText := address.List == nil && more.List == nil && !strings.ContainsAny(more.Text, "{[")
	return isText && isScene(more) && (!c.verbatim || objectOf(address) == objectOf(more))
}

// pointOf reads a cell of a position, or of one coordinate, for comparing it with another of that field.
func pointOf(field int, cell table.Cell) (geo.Point, bool) {
	switch field {
	case latField, lonField:
		n, ok := Degrees(first(cell))
		return geo.FromDegrees(0, n), ok && n != 0 && geo.OnEarth(0, n)
	case placeField, positionField:
		text := cell.Text + pair(cell.List)
		fix, ok := position.Parse(text, nil)
		return fix.At, ok && isFine(fix, text)
	}
	return geo.Point{}, false
}

// dropOutvoted deals with a written position that lat and lon contradict.
func (c *choice) dropOutvoted() {
	l := pin(c.cells[latField], c.cells[lonField])
	if l == nil || !geo.OnEarth(l.Lat, l.Lon) || l.Lat == 0 && l.Lon == 0 {
		return
	}
	for _, field := range []int{placeField, positionField} {
		cell := c.cells[field]
		cell.Text = latFirst(cell.Text, cell.Column)
		at, placed := pointOf(field, cell)
		swapped := geo.OnEarth(l.Lon, l.Lat) && at.Distance(geo.FromDegrees(l.Lon, l.Lat)) <= apartM
		differs := placed && !swapped && at.Distance(geo.FromDegrees(l.Lat, l.Lon)) > apartM
		if differs || field == positionField && !placed && cell.Filled() && strings.Trim(written(cell), "0.,; ") != "" {
			c.caution("the position in %.80q is left out where %.80q gives another; --column position=NAME takes that one", cell.Column, c.cells[latField].Column)
		}
	}
}

// Signed returns a coordinate's text, with the minus that a column such as "Longitude (W)" stands for.
func Signed(cell table.Cell) string {
	n, ok := table.Number(cell.Text)
	if ok && n > 0 && westOrSouth.MatchString(cell.Words()) && !eitherSide.MatchString(cell.Words()) {
		return "-" + strings.TrimLeft(cell.Text, "'+")
	}
	return cell.Text
}

// eitherSide matches a name such as "Longitude (E/W)".
var eitherSide = regexp.MustCompile(`\b(e|east|n|north)\b`)

func numberCell(n float64) table.Cell { return table.Cell{Text: strconv.FormatFloat(n, 'f', -1, 64)} }

// latFirstName matches a column that is known to list the latitude first.
var latFirstName = regexp.MustCompile(`\blat\w* ?(and |y )?(lon|lng)|^geolocation$`)

// readList settles which number of a JSON list is the latitude: programs write both orders.
func (c *choice) readList() {
	// No report comes from beyond the northernmost town.
	const inhabited = 79
	for _, field := range []int{positionField, placeField} {
		cell := c.cells[field]
		if len(cell.List) < 2 || c.cells[latField].Filled() || latFirstName.MatchString(cell.Words()) {
			continue
		}
		l := pin(table.Cell{Text: cell.List[0]}, table.Cell{Text: cell.List[1]})
		switch {
		case l == nil || l.Lat == 0 && l.Lon == 0 || math.Abs(l.Lon) > inhabited:
		case math.Abs(l.Lat) > inhabited || lonFirstName.MatchString(cell.Column):
			c.cells[field] = table.Cell{List: []string{cell.List[1], cell.List[0]}}
		case !c.decided[field]:
			c.ambiguous = fmt.Errorf("%.80[1]q may list the latitude or the longitude first: if the latitude, add --column position=%.80[1]q, and otherwise rename it lonlat", cell.Column)
		}
	}
}

// readUnit turns an accuracy into metres.
func (c *choice) readUnit() {
	cell := &c.cells[accuracyField]
	if reach, _ := table.Number(cell.Text); cell.OfShape {
		*cell = numberCell(min(reach, widestShapeM))
	}
	number, name := cell.Text, ""
	if parts := unit.FindStringSubmatch(cell.Words()); parts != nil {
		name = parts[3]
	}
	if parts := unit.FindStringSubmatch(cell.Text); parts != nil {
		number, name = parts[1]+parts[2], parts[3]
	}
	if n, ok := table.Number(strings.Trim(number, "± ")); ok && name != "" {
		*cell = numberCell(math.Ceil(n * metresIn[strings.ToLower(name[:2])]))
	}
}
