package importer

import (
	"testing"

	"crest/internal/base/knownbug"
)

func TestOneDaysLogWithFallingIDsCancelsNoNewerCall(t *testing.T) {
	const log = `Id,Date,Phone,Text
103,2027-01-05,504-555-0100,We are trapped on the roof
102,2027-01-05,504-555-0101,Tree down
101,2027-01-05,504-555-0100,We have been rescued
`
	s := newStation(t, "p0")
	expect(t, log, Options{}, Counts{Saved: 3}, s)
	knownbug.Always(t, "one-day-newest-first", lastWord(t, s))
}
