package reportfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// AnyIncoming is the Options.Incoming of a file whose codes are no directions.
const AnyIncoming = "any"

var (
	outgoing = regexp.MustCompile(`^((sms|mms|text|message|mensaje|call|llamada) )?(out(bound|going|box)?|sent|saliente|enviad[oa]s?|envoyes?|sortant)` +
		`( (sms|mms|text|messages?|api|reply|auto|call|items))*$`)
	// saysOutgoing matches the same among any other words, for a column that holds nothing but the direction.
	saysOutgoing = regexp.MustCompile(`\b(out(bound|going|box)|sent|saliente|enviad[oa]s?|envoyes?|sortant)\b`)
	// startsIncoming matches a direction whose later words say what became of the message, as in "Inbound - sent to voicemail".
	startsIncoming = regexp.MustCompile(`^((sms|mms|text|message|mensaje|call|llamada) )?(in(bound|coming|box)|received|entrante?|recibid[oa])\b`)
	// knownDirection matches what is plainly from the citizen, or a bearing.
	knownDirection = regexp.MustCompile(`\b(in(bound|coming|box)|received|missed|entrante?|recibid[oa]s?|recus?)\b|^in$|^\d{2,3}\b|` +
		`^((north|south|east|west|bound|norte|sur|este|oeste) ?)+$|^[nsew]{1,3}b?$`)
	// directionCode matches what programs write for a direction. Each gives these its own meanings.
	directionCode = regexp.MustCompile(`(?i)^(-?\d(\.0)?|true|false|yes|no|[io]|m[ot]|[rt]x)$`)
	messageType   = regexp.MustCompile(`^((message|msg|sms) )?type$`)
	// ticksIncoming and ticksOutgoing match the names of columns in which a yes gives the direction.
	ticksIncoming = regexp.MustCompile(`^(is )?in(coming|bound)$`)
	ticksOutgoing = regexp.MustCompile(`^(is )?(from me|out(going|bound))$`)
	// onlyAPhone matches the "address" of a phone's own export.
	onlyAPhone = regexp.MustCompile(`^\+?[\d ()-]{7,}$`)
)

// checkDirection keeps what a hotline wrote to a phone from passing for a citizen's words.
func (c *choice) checkDirection() {
	for _, cell := range slices.Concat(c.offered[tagsField].All(), c.offered[receivedField].All(), c.spareOf(direction, codedDirection)) {
		switch coded := c.incoming != AnyIncoming && c.codesDirection(cell); {
		case coded && c.incoming == "":
			c.ambiguous = cmp.Or(c.ambiguous, fmt.Errorf("%.80q is %.40q, which may mark a message from the citizen or one to them: "+
				"add --incoming with what it is for those from citizens, or --incoming %s if all are", cell.Column, cell.Text, AnyIncoming))
		case coded && !c.marksIncoming(cell), isOutgoing(cell):
			c.bad = cmp.Or(c.bad, fmt.Errorf("%.80q is %.40q, so these may be words to the citizen, and not theirs: delete the row, or else that cell", cell.Column, cell.Text))
		}
	}
	if c.incoming != "" && c.incoming != AnyIncoming && c.onlyTicksIncoming && len(c.spareOf(direction, codedDirection)) == 0 {
		c.bad = cmp.Or(c.bad, errors.New("the row is not marked as incoming, so these may be words to the citizen, and not theirs: delete the row, or else mark it"))
	}
}

func isOutgoing(cell table.Cell) bool {
	words := table.Words(cell.Text)
	return outgoing.MatchString(words) || cell.Spare() == direction && saysOutgoing.MatchString(words) && !startsIncoming.MatchString(words)
}

// marksIncoming goes by the name of a column such as "Outbound", since a file may have one for each direction, and otherwise by the user's code.
func (c *choice) marksIncoming(cell table.Cell) bool {
	words := table.NameWords(cell.Column[strings.LastIndexAny(cell.Column, "/.")+1:])
	if said, _ := answerOf(cell.Text); said != unclear && (ticksIncoming.MatchString(words) || ticksOutgoing.MatchString(words)) {
		return (said == yes) == ticksIncoming.MatchString(words)
	}
	return strings.EqualFold(strings.TrimSuffix(cell.Text, ".0"), c.incoming)
}

// onlyTicksIncoming reports whether a file marks its incoming messages, and leaves the others blank.
func onlyTicksIncoming(names []string) bool {
	has := func(words *regexp.Regexp) bool {
		return slices.ContainsFunc(names, func(name string) bool { return words.MatchString(table.NameWords(name)) })
	}
	return has(ticksIncoming) && !has(ticksOutgoing)
}

// codesDirection reports whether a cell may give the direction of a phone's message as a code.
// A "Type" or a "Box" beside a place is likelier the incident's.
func (c *choice) codesDirection(cell table.Cell) bool {
	said, remark := answerOf(cell.Text)
	isCode := directionCode.MatchString(cell.Text) || cell.Spare() == codedDirection && said != unclear && remark == ""
	namesDirection := cell.Spare() == direction && strings.HasSuffix(cell.Words(), "direction")
	isUnknownWord := namesDirection && !table.Missing(cell.Text) && !isOutgoing(cell) && !knownDirection.MatchString(table.Words(cell.Text))
	if !isCode && !isUnknownWord {
		return false
	}
	place := c.offered[placeField]
	addressIsPhone := onlyAPhone.MatchString(place.Text)
	hasSender := c.offered[phoneField].Filled() || c.offered[reporterField].Filled() || c.offered[contactField].Filled() || addressIsPhone
	placed := place.Filled() && !addressIsPhone || c.offered[latField].Filled() || c.offered[positionField].Filled() || len(c.spareOf(street)) > 0
	if !isCode { // Beside a place, a bare "Direction" is likelier the scene's.
		return hasSender && (!placed || cell.Words() != "direction")
	}
	if cell.Spare() == codedDirection || namesDirection {
		return hasSender || !placed
	}
	onlyCode := c.incoming != "" && len(c.spareOf(direction, codedDirection)) == 0 // the user means this column
	return (onlyCode || hasSender && !placed) && (cell.Spare() == direction || messageType.MatchString(cell.Words()))
}
