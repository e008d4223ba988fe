package reportfile

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// readScene fills the place, the position and its accuracy.
func (d *draft) readScene() {
	places, otherPlaces := byRank(d.of(as(placeField)))
	pins, otherPins := byRank(d.of(as(positionField), as(latField), as(lonField), as(accuracyField)))
	addressed := len(places) > 0 || len(d.partsOf(asStreet)) > 0
	pinned := slices.ContainsFunc(pins, func(e *entry) bool { return e.rule.As != as(accuracyField) })
	switch {
	case addressed && d.isForOthers():
		pins = nil // The sender's pin is not where the others are.
	case !addressed && !pinned && len(otherPins) > 0:
		pins = otherPins
		d.caution("the row gives no place of the scene, so it is placed by %.80q", pins[0].Column)
	}
	if !addressed && len(otherPlaces) > 0 {
		best := otherPlaces[0]
		places = slices.DeleteFunc(otherPlaces, func(e *entry) bool { return e != best && !areTwoHouses(best.Text, e.Text) })
	}
	for _, e := range slices.Concat(pins, places) {
		field := e.rule.As.field()
		e.Cell = e.rule.upright(e.Cell)
		isPosition := field == placeField && holdsPosition(e.Cell)
		switch {
		case isPosition && !d.cells[positionField].Filled():
			d.take(positionField, e)
		case isPosition:
		case !d.cells[field].Filled():
			d.take(field, e)
		case field == placeField && !strings.ContainsAny(e.Text, "{["): // A program's record is no more of an address.
			d.cells[field] = table.Cell{Text: written(d.cells[field])}
			joint := ", "
			if areTwoHouses(d.cells[field].Text, e.Text) && ofCell().Address.in(e.Text) {
				joint = " or "
				d.caution("%.80q gives a second address, so a call shows both, and is put on neither house", e.Column)
			}
			d.join(field, joint, e)
		}
		if field == accuracyField && e.taken {
			d.readAccuracy(e)
		}
	}
	d.readAddressParts()
}

// holdsPosition reports whether a place's cell is a position and nothing more.
func holdsPosition(cell table.Cell) bool {
	_, placed := pointIn(cell)
	return placed && isPosition(cell.Text+pair(cell.List))
}

// upright gives a coordinate its sign, and has a position start with its latitude.
func (c *Column) upright(cell table.Cell) table.Cell {
	switch {
	case c.Negative:
		cell.Text = negative(cell.Text)
	case c.LonFirst && len(cell.List) > 1:
		cell.List = []string{cell.List[1], cell.List[0]}
	case c.LonFirst, strings.HasPrefix(cell.Text, "{"): // as GeoJSON does
		if parts := lonFirstPair.FindStringSubmatch(cell.Text); parts != nil {
			cell.Text = parts[2] + ", " + parts[1]
		}
	}
	return cell
}

// readAccuracy turns an accuracy into metres.
func (d *draft) readAccuracy(e *entry) {
	decimalComma := slices.ContainsFunc(d.of(as(latField), as(lonField)), func(e *entry) bool { return strings.Contains(e.Text, ",") })
	length := d.length(e.Cell, e.rule.Unit, decimalComma)
	if e.OfShape {
		length = min(length, widestShapeM)
	}
	d.cells[accuracyField] = numberCell(length)
}

// partsOf leaves out a yes or a no, as under "Road".
func (d *draft) partsOf(role Role) []*entry {
	return slices.DeleteFunc(d.of(role), func(e *entry) bool {
		said, remark := answerOf(e.Text)
		isLetterStreet := role == asStreet && len(e.Text) == 1 && len(d.of(asHouseNumber, asStreetType)) > 0
		return said != unclear && remark == "" && !isLetterStreet && (role == asStreet || role == asStreetType || role == asTown)
	})
}

var (
	houseAddress = regexp.MustCompile(`^\d+[A-Za-z]?,? +\d*\pL{2}`)
	flatNumber   = regexp.MustCompile(`^#?\d{1,4}(-?\pL|-\d{1,3})?$`)
	flatLetter   = regexp.MustCompile(`^#?\pL(-?\d{1,4})?$`)
)

// readAddressParts makes an address of a street and its number, and adds the flat and, without a position, the town to any.
func (d *draft) readAddressParts() {
	place := &d.cells[placeField]
	if place.List != nil {
		return
	}
	if streets := d.partsOf(asStreet); len(streets) > 0 && !houseAddress.MatchString(place.Text) && !hasWords(place.Text, streets[0].Text) {
		place.Text, streets[0].taken = joinText(d.addressOn(streets[0].Text), ", ", place.Text), true
	} else if place.Text != "" && len(streets) == 0 && !houseAddress.MatchString(place.Text) {
		place.Text = d.addressOn(place.Text)
	}
	for _, e := range d.of(asFlat, asUnit) {
		said, _ := answerOf(e.Text)
		switch mayBeCrew := e.rule.As == asUnit; {
		case place.Text == "":
		case flatNumber.MatchString(e.Text) || !mayBeCrew && flatLetter.MatchString(e.Text):
			place.Text, e.taken = place.Text+", apt "+report.Plain(strings.TrimPrefix(e.Text, "#")), true
		case !mayBeCrew && said == unclear:
			d.join(placeField, ", ", e)
		}
	}
	for _, town := range d.partsOf(asTown) {
		if !d.isFinelyPinned() {
			place.Text, town.taken = withTown(place.Text, town.Text), true
		}
	}
	if codes := d.of(asPostcode); len(codes) > 0 && !d.isFinelyPinned() && hasDigits(place.Text) && !isNobody(codes[0].Text) {
		place.Text, codes[0].taken = joinText(place.Text, " ", wholePostcode(codes[0].Text)), true
	}
	for _, e := range d.of(addressParts...) {
		e.taken = e.taken || hasWords(place.Text, e.Text)
	}
}

// withTown adds a town unless the place names it after its street. "12 Ostend Rd" does not.
func withTown(place, town string) string {
	_, rest, _ := strings.Cut(place, ",")
	if houseAddress.MatchString(place) && !hasWords(rest, town) && !strings.HasSuffix(strings.TrimRight(table.Words(place), "0123456789 "), table.Words(town)) {
		return place + ", " + town
	}
	return joinText(place, ", ", town)
}

// wholePostcode undoes what a spreadsheet adds to a number.
func wholePostcode(cell string) string {
	return strings.TrimSuffix(strings.TrimPrefix(cell, "'"), ".0")
}

// areTwoHouses reports whether two places are addresses, and not one: "12 Elm St" is "12 Elm Street".
func areTwoHouses(a, b string) bool {
	start := func(place string) []string { return strings.Fields(table.Words(place))[:2] }
	return houseAddress.MatchString(a) && houseAddress.MatchString(b) && !slices.Equal(start(a), start(b))
}

func (d *draft) isFinelyPinned() bool {
	accuracy, _ := table.Number(d.cells[accuracyField].Text)
	return (d.cells[latField].Filled() || d.cells[positionField].Filled()) && accuracy <= widestShapeM
}

func (d *draft) addressOn(street string) string {
	for _, role := range []Role{asStreetType, asStreetSide, asHouseNumber} {
		switch parts := d.partsOf(role); {
		case len(parts) == 0:
		case role == asStreetType && strings.HasSuffix(table.Words(street), " "+table.Words(parts[0].Text)):
		case role != asStreetType && strings.HasPrefix(table.Words(street), table.Words(parts[0].Text)+" ") && len(strings.Fields(street)) > 2:
		case role == asStreetType:
			street += " " + parts[0].Text
		default:
			street = parts[0].Text + " " + street
		}
	}
	return street
}
