package reportfile

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// AnyIncoming is the Options.Incoming of a file whose codes are no directions.
const AnyIncoming = "any"

// directionCode matches what programs write for a direction. Each gives these its own meanings.
var directionCode = regexp.MustCompile(`(?i)^(-?\d(\.0)?|true|false|yes|no|[io]|m[ot]|[rt]x)$`)

// guessDirection finds the cells that tell a hotline's own messages from those of its callers.
func (g *guesser) guessDirection() {
	n := ofName()
	directions := g.with(asDirection)
	hasSender, placed := g.hasSender(), g.has(as(placeField), as(positionField), as(latField), asStreet)
	blankIsOutgoing := !slices.ContainsFunc(directions, func(c *candidate) bool { return c.ends(n.TicksOutgoing) })
	for _, c := range slices.Concat(directions, g.with(as(tagsField), as(receivedField))) {
		isCode := g.codeTest(c, hasSender, placed, len(directions) == 0)
		code, at, coded := c.find(isCode)
		if coded && g.options.Incoming == "" {
			c.doubtf("%v: %.80q is %.40q, which may mark a message from the citizen or one to them: "+
				"add --incoming with what it is for those from citizens, or --incoming %s if all are", at, c.Name, code, AnyIncoming)
		}
		var incoming, outgoing []string
		for _, v := range c.values {
			if c.isOutgoing(v.Text) || isCode(v.Text) && !g.marksIncoming(c, v.Text) {
				outgoing = append(outgoing, v.Text)
			} else {
				incoming = append(incoming, v.Text)
			}
		}
		switch {
		case coded, c.As == asDirection && (outgoing != nil || c.any(ofCell().StartsIncoming.in)):
			if c.become(asDirection); !blankIsOutgoing || !c.ends(n.TicksIncoming) || incoming == nil {
				incoming = append(incoming, "")
			}
			c.Incoming = incoming
		case c.As == asDirection:
			c.become(asStatus)
		default:
			c.Outgoing = outgoing
		}
	}
}

func (g *guesser) hasSender() bool {
	return g.has(as(phoneField), asOtherTel, as(contactField), as(reporterField), asSender, asCaller)
}

// ends reports whether the last step of a column's name matches.
func (c *candidate) ends(p pattern) bool {
	_, last := splitPath(c.title)
	return p.MatchString(table.NameWords(last))
}

func (c *candidate) isOutgoing(cell string) bool {
	says := ofCell()
	return says.Outgoing.in(cell) || c.As == asDirection && says.SaysOutgoing.in(cell) && !says.StartsIncoming.in(cell)
}

// marksIncoming goes by the name of a column such as "Outbound", since a file may have one for each direction, and otherwise by the user's code.
func (g *guesser) marksIncoming(c *candidate, cell string) bool {
	in, out := c.ends(ofName().TicksIncoming), c.ends(ofName().TicksOutgoing)
	if said, _ := answerOf(cell); said != unclear && (in || out) {
		return (said == yes) == in
	}
	return isAmong([]string{g.options.Incoming}, cell)
}

// codeTest returns a test of whether a cell may give a message's direction as a code. A "Type" or a "Box" beside a place is likelier the incident's.
func (g *guesser) codeTest(c *candidate, hasSender, placed, noOther bool) func(string) bool {
	isTicked := c.As == asDirection && c.ends(ofName().CodedDirection)
	saysDirection := c.As == asDirection && strings.HasSuffix(c.words, "direction")
	codesCount := hasSender || !placed
	if !isTicked && !saysDirection {
		userMeansIt := g.options.Incoming != "" && noOther
		codesCount = (userMeansIt || hasSender && !placed) && (c.As == asDirection || c.named(ofName().MessageType))
	}
	// Beside a place, a bare "Direction" is likelier the scene's.
	wordsCount := saysDirection && hasSender && (!placed || c.words != "direction")
	return func(cell string) bool {
		switch {
		case g.options.Incoming == AnyIncoming:
			return false
		case directionCode.MatchString(cell), isTicked && isTick(cell):
			return codesCount
		}
		return wordsCount && !c.isOutgoing(cell) && !ofCell().KnownDirection.in(cell)
	}
}
