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
	}{
		"the same row":  {first: row, again: row, isRepeat: true},
		"other words":   {first: row, again: with(func(r *report.Report) { r.Text = "placed again" })},
		"another time":  {first: row, again: with(func(r *report.Report) { r.Time = "2027-02-05T08:00:00Z" })},
		"no time":       {first: untimed, again: untimed},
		"a phone's":     {first: texted, again: texted},
		"after a drill": {first: row, again: row, wasDrill: true},
		"in a drill":    {first: row, again: row, isDrill: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := logOf(t)
			_, _, err := s.Save(t.Context(), &c.first, nil)
			must(t, err)
			next, h := soon(s), operation.Handover{Counted: 1, Sent: 1, Cut: 1}
			h.Hash, _ = s.Hash(1)
			list := operation.List{{Drill: c.wasDrill}, {ID: next, Drill: c.isDrill}}
			must(t, s.Follow(t.Context(), operation.Order{List: list, Handovers: map[operation.ID]operation.Handover{next: h}}, byFirstWord(c.wasDrill)))
			if _, isRepeat, err := s.Save(t.Context(), &c.again, nil); err != nil || isRepeat != c.isRepeat {
				t.Errorf("it is a repeat: %t, %v", isRepeat, err)
			}
		})
	}
}
