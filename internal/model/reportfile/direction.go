package reportfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// AnyIncoming is the Options.Incoming of a file whose codes are no directions.
const AnyIncoming = "any"

var (
	outgoing = regexp.MustCompile(`^((sms|mms|text|message) )?(out(bound|going|box)?|sent|saliente|enviado|envoye)( (sms|mms|text|message|api|reply))?$`)
	// directionCode matches what programs write for a direction. Each gives these its own meanings.
	directionCode = regexp.MustCompile(`(?i)^(-?\d(\.0)?|true|false|yes|no|[io]|m[ot]|[rt]x)$`)
	messageType   = regexp.MustCompile(`^((message|msg|sms) )?type$`)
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
		case coded && !strings.EqualFold(strings.TrimSuffix(cell.Text, ".0"), c.incoming), outgoing.MatchString(table.Words(cell.Text)):
			c.bad = cmp.Or(c.bad, fmt.Errorf("%.80q is %.40q, so these may be words to the citizen, and not theirs: delete the row, or else that cell", cell.Column, cell.Text))
		}
	}
}

// codesDirection reports whether a cell may give the direction of a phone's message as a code.
// A "Type" or a "Box" beside a place is likelier the incident's.
func (c *choice) codesDirection(cell table.Cell) bool {
	if !directionCode.MatchString(cell.Text) {
		return false
	}
	place := c.offered[placeField]
	addressIsPhone := onlyAPhone.MatchString(place.Text)
	hasSender := c.offered[phoneField].Filled() || c.offered[reporterField].Filled() || c.offered[contactField].Filled() || addressIsPhone
	placed := place.Filled() && !addressIsPhone || c.offered[latField].Filled() || c.offered[positionField].Filled() || len(c.spareOf(street)) > 0
	if cell.Spare() == codedDirection || cell.Spare() == direction && strings.HasSuffix(cell.Words(), "direction") {
		return hasSender || !placed
	}
	onlyCode := c.incoming != "" && len(c.spareOf(direction, codedDirection)) == 0 // the user means this column
	return (onlyCode || hasSender && !placed) && (cell.Spare() == direction || messageType.MatchString(cell.Words()))
}
