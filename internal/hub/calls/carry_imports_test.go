package calls

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// line is a row of a hotline's log, as it is imported at some hour.
func line(seq uint64, hour int, id call.ShortID, text string, changes ...func(*call.Call)) call.Call {
	c := call.Call{Seq: seq, Origin: report.OriginID{Producer: "p1", Boot: 1, Counter: seq}, Received: noon.Add(time.Duration(hour)*time.Hour + time.Duration(seq)*time.Second)}
	c.Key, c.ID, c.Reporter, c.Text, c.Relayed, c.Written = call.KeyOf(c.Origin), id, "ana", text, true, noon.Add(-time.Hour)
	c.House, c.Place = "#12 elm", "#12 elm"
	for _, change := range changes {
		change(&c)
	}
	return c
}

func TestOnlyAFilesUnchangedRowStaysClosedInALaterOperation(t *testing.T) {
	const plea, noted = "trapped", "trapped ‖ needs insulin"
	first := line(1, 0, 7, plea)
	note := line(2, 0, 8, noted, func(c *call.Call) { c.Corrects = first.Key })
	untimed, unplaced := func(c *call.Call) { c.Written = time.Time{} }, func(c *call.Call) { c.House, c.Place, c.Written = "", "", noon }
	again, open := line(3, 9, 7, plea), []string{"#12 elm"}
	for name, c := range map[string]struct {
		closed, imported []call.Call
		want             []string
	}{
		"unchanged":                 {[]call.Call{first}, []call.Call{again}, nil},
		"with the note that it had": {[]call.Call{first, note}, []call.Call{line(3, 9, 7, noted)}, nil},
		"with a new note":           {[]call.Call{first}, []call.Call{line(3, 9, 7, noted)}, open},
		"as it was before its note": {[]call.Call{first, note}, []call.Call{again}, open},
		"with a note afterwards":    {[]call.Call{first}, []call.Call{again, line(4, 9, 8, noted, func(c *call.Call) { c.Corrects = again.Key })}, open},
		"with a new line":           {[]call.Call{first}, []call.Call{again, line(4, 9, 9, "not breathing", unplaced)}, []string{"", "#12 elm"}},
		"under another id":          {[]call.Call{first}, []call.Call{line(3, 9, 9, plea)}, open},
		"at another time":           {[]call.Call{first}, []call.Call{line(3, 9, 7, plea, func(c *call.Call) { c.Written = noon })}, open},
		"with more people":          {[]call.Call{first}, []call.Call{line(3, 9, 7, plea, func(c *call.Call) { c.Plight.People = 4 })}, open},
		"without a time":            {[]call.Call{line(1, 0, 7, plea, untimed)}, []call.Call{line(3, 9, 7, plea, untimed)}, open},
	} {
		t.Run(name, func(t *testing.T) {
			db := check(openStore(t.TempDir()))
			defer db.Close()
			x, switched := newDraftIndex(db), noon.Add(3*time.Hour)
			for _, m := range c.closed {
				x.take(deliveryOf(m, time.Time{}))
			}
			x.close(x.rows()[0])
			if x.unfinished(Choice{ForADrill: true}).ids.Imports != nil {
				t.Error("a drill cannot replay the file")
			}
			next := x.switchedAt(db, switched.Add(-time.Hour)).switchedAt(db, switched)
			for _, m := range c.imported {
				next.take(deliveryOf(m, switched))
			}
			if got := openHouses(next); !slices.Equal(got, c.want) {
				t.Errorf("%q is open", got)
			}
		})
	}
}
