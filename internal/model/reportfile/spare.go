package reportfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// Some columns stand for no field, and still change what a row means. They are read apart from the fields, since
// the names of those decide which line is the header, and how earlier releases read a row.

// The sorts of spare column.
const (
	asksDanger = iota + 1
	asksSafety
	asksHarm
	asksUrgency
	asksWellbeing
	houseNumber
	street
	streetSide
	streetType
	flat
	town
	personsName
	halfOfDay
	direction
	codedDirection
	// response is for what responders note, which changes while the report stays the same.
	response
	other
)

var (
	dangerWords = regexp.MustCompile(`\b(danger|endangered|peligro|perigo|danje|peril|life or death|vida o muerte|life (threat\w*|safety)|(life|lives|vidas?|vies?) (\w+ ){0,2}(risk|stake|threatened|riesgo|jeu)|` +
		`(risk|threat) (to|of) (life|lives|death)|riesgo (de|para la) (vida|muerte)|(riesgo|urgence) vitale?|trapped|atrapad[oa]s?|piegee?s?|sos|` +
		`(needs?|requires?|awaiting|necesitan?|requieren?) (\w+ |to be )?(rescued?|rescuing|rescate|rescatad[oa]s?)|rescue (needed|required|requested))\b`)
	// noQuestion matches a name under which a yes cannot stand, and reversed one under which a yes may mean no danger.
	noQuestion = regexp.MustCompile(`\b(type|kind|level|zone|notes?|comments?|remarks?|description|details|tipo|nivel|zona|niveau)\b`)
	reversed   = regexp.MustCompile(`\b(out of|no|not|non|never|free|safe|past|fuera de|sin|libre|hors)( \w+)? (danger|peligro|peril|life|trapped|atrapad\w+|risk|riesgo)\b`)

	spareNames = []struct {
		sort  int
		words *regexp.Regexp
	}{
		{houseNumber, ofScene(`(house|street|building) (number|no|num)|numero (exterior|de casa)|num ext`)},
		{street, ofScene(`street( name| and number)?|road( name)?|calle( y numero)?|rue|domicilio|address line 1`)},
		{streetSide, ofScene(`street (pre ?)?dir(ection)?`)},
		{streetType, ofScene(`street (type|suffix)`)},
		{flat, ofScene(`(apt|apartment|flat|unit|suite|lot|room|apto|apartamento|depto)( (unit|suite|number|no|num))*|numero interior`)},
		{town, ofScene(`city|town|village|ciudad|pueblo|localidad|ville`)},
		{personsName, regexp.MustCompile(`^((first|last|full|family|caller|resident|household|victim|patient|your) (s )?)?name$|^(surname|nombre( completo)?|apellidos?|nom|prenom)$`)},
		{halfOfDay, regexp.MustCompile(`^(a ?m (or )?p ?m|meridiem|half( of (the )?day)?)$`)},
		{direction, regexp.MustCompile(`^((message|msg|sms|text|call) )?(direction|folder|box|in(bound|coming)? (or )?out(bound|going)?|sent (or )?received|received (or )?sent)$|` +
			`^(msg|sms|mms) type$|^((direccion|tipo|sentido|sens|type) (del?|du) (mensaje|message|sms)|sentido|sens)$`)},
		{codedDirection, regexp.MustCompile(`^((is )?(from me|out(going|bound)|in(coming|bound))|msg box)$`)},
		{response, regexp.MustCompile(`\b(status|state|estado|statut|resol\w+|closed?|action|response|assigned|crew|team|priority|updated?|modified|verified|approved|index|row)\b`)},
	}
)

func ofScene(words string) *regexp.Regexp {
	return regexp.MustCompile(`^((incident|emergency|scene|location|address) )?(` + words + `)$`)
}

// sortOfSpare is the table.Schema's Spare.
func sortOfSpare(column string, inList bool) int {
	sort := sortOfName(column, inList)
	if sort == other || sort == response || sort == 0 {
		return cmp.Or(sortOfOpening(column), sort)
	}
	return sort
}

func sortOfName(column string, inList bool) int {
	if asksAboutDanger(column) {
		if reversed.MatchString(table.NameWords(column)) {
			return asksSafety
		}
		return asksDanger
	}
	if inList {
		return sortOfHarm(column)
	}
	group := strings.LastIndexAny(column, "/.") + 1
	for _, name := range spareNames {
		inGroup := name.words.MatchString(table.NameWords(column[group:])) && !somebody.MatchString(table.NameWords(column[:group]))
		if name.words.MatchString(table.NameWords(column)) || inGroup && name.sort != personsName {
			return name.sort
		}
	}
	return cmp.Or(sortOfHarm(column), other)
}

// surveyGroup matches what a survey writes before a question: a path, or ODK's prefix.
var surveyGroup = regexp.MustCompile(`^([^ (]*[/.])[^ ]+$|^([^ ]*_[^ ]*-|[^ ]*-)[^ -]*_[^ -]*$|^([^(]*/)[^/(]+ [^/]+$`)

var (
	// answerHint matches the answers that a question offers.
	answerHint = regexp.MustCompile(`(?i)[ :-]+(yes|y|s[ií]|oui) ?/ ?(no|n|non)\??$`)
	// oneQuestion matches a question in which a slash means "or".
	oneQuestion = regexp.MustCompile(`(?i)^¿?(is|are|do|does|has|have|anyone|anybody|someone|hay|alguien) [^?]*\?$`)
)

// splitGroup parts a column's own question from its survey group.
func splitGroup(column string) (group, question string) {
	column = answerHint.ReplaceAllString(column, "")
	if parts := surveyGroup.FindStringSubmatch(column); parts != nil && !oneQuestion.MatchString(column) {
		group = strings.Join(parts[1:], "")
	}
	return group, column[len(group):]
}

// notAnID matches a name whose last word is the id's only by chance.
var notAnID = regexp.MustCompile(`\b((yes|si) no|(tel|telephone|phone|mobile|mob|cell|contact) (no|num|number))$`)

// checkID refuses a column such as "Tel. No" for the id. Earlier releases took it, so no other reading knows their rows.
func (c *choice) checkID() {
	id := c.offered[idField]
	if id.Filled() && !c.decided[idField] && (notAnID.MatchString(id.Words()) || id.Spare() == houseNumber || id.Spare() == flat) {
		c.ambiguous = cmp.Or(c.ambiguous, fmt.Errorf("%.80[1]q may not be the id: if it is none, add --column id= and, for a phone, --column phone=%.80[1]q; otherwise add --column id=%.80[1]q", id.Column))
	}
}

var anyKind = regexp.MustCompile(`\b(any|algun|cualquier) (kind|type|tipo)\b`)

func isNoQuestion(words string) bool {
	return noQuestion.MatchString(anyKind.ReplaceAllString(words, ""))
}

// asksAboutDanger reports whether a column's own question does, and not only its group's name.
func asksAboutDanger(column string) bool {
	group, question := splitGroup(column)
	words, group := table.NameWords(group+question), table.NameWords(group)
	endsInQuestion := func(match []int) bool { return match[1] > len(group) }
	return slices.ContainsFunc(dangerWords.FindAllStringIndex(words, -1), endsInQuestion) && !isNoQuestion(words)
}

// spareOf returns the row's filled cells of some sorts.
func (c *choice) spareOf(sorts ...int) (cells []table.Cell) {
	for _, cell := range c.spare {
		if slices.Contains(sorts, cell.Spare()) {
			cells = append(cells, cell)
		}
	}
	return cells
}

// tellApart lists the cells that are not saved, and may be all that tells one household's row from another's: a name or
// a part of an address, and in a row with no sender that is ticked as a danger or has no text, any that a spreadsheet leaves alone.
func (c *choice) tellApart() {
	cells := c.spareOf(personsName, houseNumber, street, streetSide, streetType, flat, town)
	hasSender := c.cells[idField].Filled() || c.cells[phoneField].Filled() || c.cells[reporterField].Filled()
	if !hasSender && (c.cells[dangerField].Filled() || !c.cells[textField].Filled()) {
		cells = append(cells, slices.DeleteFunc(c.spareOf(other, asksHarm, asksUrgency, asksWellbeing, codedDirection), func(cell table.Cell) bool { return !isLasting(cell.Text) })...)
	}
	for _, cell := range slices.Concat(cells, c.offered[reporterField].All()) {
		if !c.isTaken(cell) && !isNobody(cell.Text) && !role.MatchString(table.Words(cell.Text)) {
			c.apart = append(c.apart, cell.Text)
		}
	}
	slices.Sort(c.apart)
}

// reformatted matches a fraction, a long number, a date or a clock.
var reformatted = regexp.MustCompile(`\d[.,:/-]\d|\d-\pL{3}|\pL{3}-\d|^\d{5,}$|^[\d\s]*[%$€£]`)

// isLasting reports whether a spreadsheet saves a cell as it found it.
func isLasting(cell string) bool {
	return !reformatted.MatchString(cell) && !slices.Contains([]string{"true", "false"}, strings.ToLower(cell))
}

var longCoordinate = regexp.MustCompile(`(?i)^location\.(latitude|longitude|lng)$`)

// checkOwn refuses a file in crest's own form that has a danger or a position under a name which that form lacks.
func (c *choice) checkOwn(spare []table.Cell) {
	for _, cell := range spare {
		said, _ := answerOf(written(cell))
		switch {
		case cell.Spare() == asksDanger && said == yes && !c.decided[dangerField] && !isYes(c.offered[dangerField].Text):
			c.ambiguous = fmt.Errorf("%.80[1]q is no field of an export: add --column danger=%.80[1]q, or leave it out with --column danger=danger", cell.Column)
		case longCoordinate.MatchString(cell.Column) && !c.decided[latField] && !c.offered[lonField].Filled():
			c.ambiguous = fmt.Errorf("%.80q is no field of an export: name the position with --column lat=NAME --column lon=NAME, or take none with --column lat=", cell.Column)
		}
	}
}

// otherDangers returns the answers to a question of danger in other words than the field's own.
func (c *choice) otherDangers() []table.Cell {
	if c.decided[dangerField] {
		return nil
	}
	if unsure := c.spareOf(asksSafety); len(unsure) > 0 {
		c.ambiguous = cmp.Or(c.ambiguous, fmt.Errorf("a yes under %.80[1]q may mean a life in danger, or none: if a danger, add --column danger=%.80[1]q; "+
			"otherwise turn its answers round under the name Danger, or leave it out with --column danger=", unsure[0].Column))
	}
	return answersIn(c.spareOf(asksDanger))
}

// answersIn gives each item of a list a cell of its own.
func answersIn(cells []table.Cell) (answers []table.Cell) {
	for _, cell := range cells {
		if cell.List == nil {
			answers = append(answers, cell)
		}
		for _, item := range cell.List { // one for each member of a survey's repeated group
			cell.Text, cell.List = item, nil
			answers = append(answers, cell)
		}
	}
	return answers
}

// chooseAddressParts makes an address of a street and its number, and adds the flat and, without a position, the town to any.
func (c *choice) chooseAddressParts() {
	place := &c.cells[placeField]
	if c.decided[placeField] || place.List != nil || isPosition(place.Text) {
		return
	}
	if streets := c.spareOf(street); len(streets) > 0 && place.Filled() && !isScene(*place) {
		c.rivals(placeField, *place, streets[0])
	}
	if streets := c.partsOfScene(street); len(streets) > 0 && !houseAddress.MatchString(place.Text) && !hasWords(place.Text, streets[0].Text) {
		address := streets[0].Text
		for _, sort := range []int{streetType, streetSide, houseNumber} {
			parts := c.partsOfScene(sort)
			if len(parts) == 0 {
				continue
			}
			switch part := parts[0].Text; {
			case hasWords(address, part):
			case sort == streetType:
				address += " " + part
			default:
				address = part + " " + address
			}
			c.use(placeField, parts[0])
		}
		if !place.Filled() {
			place.Text = ""
		}
		place.Text = joinText(address, ", ", place.Text)
		c.use(placeField, streets[0])
	}
	if !place.Filled() {
		return
	}
	for _, cell := range c.partsOfScene(flat) {
		said, _ := answerOf(cell.Text)
		switch mayBeCrew := strings.Contains(cell.Words(), "unit"); {
		case flatNumber.MatchString(cell.Text) || !mayBeCrew && flatLetter.MatchString(cell.Text):
			place.Text += ", apt " + report.Plain(strings.TrimPrefix(cell.Text, "#"))
			c.use(placeField, cell)
		case !mayBeCrew && said == unclear:
			c.join(placeField, ", ", cell)
		}
	}
	if towns := c.partsOfScene(town); len(towns) > 0 && !c.cells[latField].Filled() && !c.cells[positionField].Filled() {
		c.join(placeField, ", ", towns[0])
	}
}

func hasWords(text, part string) bool {
	return strings.Contains(" "+table.Words(text)+" ", " "+table.Words(part)+" ")
}

// partsOfScene leaves out the parts that may be of the caller's address: those that do not say whose they are, in a row
// with a place that was not taken, or with a person, a street and the incident's own column.
func (c *choice) partsOfScene(sort int) []table.Cell {
	twoPlaces := slices.ContainsFunc(c.offered[placeField].All(), func(cell table.Cell) bool { return !c.isTaken(cell) && !isScene(cell) }) ||
		slices.ContainsFunc(c.spareOf(other), isSomebodysAddress) ||
		c.hasPerson() && len(c.spareOf(street)) > 0 && c.cells[placeField].Filled() && isOfIncident(c.cells[placeField])
	return slices.DeleteFunc(c.spareOf(sort), func(cell table.Cell) bool {
		said, _ := answerOf(cell.Text)
		return twoPlaces && !isOfIncident(cell) || said != unclear && sort != houseNumber && sort != flat && sort != streetSide
	})
}

func isSomebodysAddress(cell table.Cell) bool {
	return postal.MatchString(cell.Words()) && (somebody.MatchString(cell.Words()) || callersOwn.MatchString(cell.Words())) && !strings.Contains(cell.Text, "@")
}

// hasPerson reports whether the row says who called.
func (c *choice) hasPerson() bool {
	return len(c.spareOf(personsName)) > 0 || c.offered[phoneField].Filled() || c.offered[contactField].Filled() || c.offered[reporterField].Filled()
}

var (
	houseAddress = regexp.MustCompile(`^\d+[A-Za-z]?,? +\d*\pL{2}`)
	flatNumber   = regexp.MustCompile(`^#?\d{1,4}(-?\pL|-\d{1,3})?$`)
	flatLetter   = regexp.MustCompile(`^#?\pL(-?\d{1,4})?$`)
)
