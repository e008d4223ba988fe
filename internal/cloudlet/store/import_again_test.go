package store

import (
	"testing"

	"crest/internal/model/operation"
	"crest/internal/model/report"
)

func TestAFilesRowIsNotSavedAgainInTheNextOperation(t *testing.T) {
	row := report.Report{ID: "T1", Reporter: "hotline", Time: "2027-01-05T08:00:00Z", Text: "placed", Relayed: true}
	with := func(change func(*report.Report)) report.Report { changed := row; change(&changed); return changed }
	untimed, texted := with(func(r *report.Report) { r.Time = "" }), with(func(r *report.Report) { r.Relayed = false })
	for name, c := range map[string]struct {
		first, again                report.Report
		wasDrill, isDrill, isRepeat bool
		wasNoted                    bool
	}{
		"the same row":  {first: row, again: row, isRepeat: true},
		"other words":   {first: row, again: with(func(r *report.Report) { r.Text = "placed again" })},
		"another time":  {first: row, again: with(func(r *report.Report) { r.Time = "2027-02-05T08:00:00Z" })},
		"a new note":    {first: row, again: with(func(r *report.Report) { r.Remarks = "followup: he is not breathing" })},
		"other marks":   {first: row, again: with(func(r *report.Report) { r.Marks = "m" })},
		"other cells":   {first: row, again: with(func(r *report.Report) { r.Row = 1 })},
		"other fields":  {first: row, again: with(func(r *report.Report) { r.Unknown = `{"a":1}` })},
		"an old note":   {first: row, again: row, wasNoted: true},
		"no time":       {first: untimed, again: untimed},
		"a phone's":     {first: texted, again: texted},
		"after a drill": {first: row, again: row, wasDrill: true},
		"in a drill":    {first: row, again: row, isDrill: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := logOf(t)
			_, _, err := s.Save(t.Context(), &c.first, nil)
			must(t, err)
			if c.wasNoted {
				noted := with(func(r *report.Report) { r.ID, r.CorrectsID, r.Remarks = "T1-noted", "T1", "followup: all safe" })
				_, _, err = s.Save(t.Context(), &noted, nil)
				must(t, err)
			}
			next, h := soon(s), operation.Handover{Counted: s.Head(), Sent: s.Head(), Cut: s.Head()}
			h.Hash, _ = s.Hash(h.Cut)
			list := operation.List{{Drill: c.wasDrill}, {ID: next, Drill: c.isDrill}}
			must(t, s.Follow(t.Context(), operation.Order{List: list, Handovers: map[operation.ID]operation.Handover{next: h}}, byFirstWord(c.wasDrill)))
			if _, isRepeat, err := s.Save(t.Context(), &c.again, nil); err != nil || isRepeat != c.isRepeat {
				t.Errorf("it is a repeat: %t, %v", isRepeat, err)
			}
		})
	}
}
