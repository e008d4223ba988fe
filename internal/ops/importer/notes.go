package importer

import (
	"slices"
	"strings"

	"crest/internal/model/reportfile"
	"crest/internal/step/feature"
)

// Staff add notes to a row after it was imported. If the row is a call, it is saved again as a correction of itself.
// So the notes reach whoever reads the call, and the row still counts once.

// notes returns the row's remarks, without the name of its sheet.
func (it *item) notes() string {
	namesSheet := func(remark string) bool { return strings.HasPrefix(remark, reportfile.SheetRemark) }
	return strings.Join(slices.DeleteFunc(strings.Split(it.Remarks, "; "), namesSheet), "; ")
}

// askNoted asks whether the report that is a call's row has the row's notes.
func (in *inquiry) askNoted() {
	i := slices.IndexFunc(in.questions, (*question).found)
	if i < 0 || in.Remarks == "" || len(in.Cells) == 0 || in.IsCorrection() || !sense(&in.Report).Travels() {
		return
	}
	found := in.questions[i]
	in.noted = &question{to: found.to, Report: found.Report, form: found.form, former: true}
	in.noted.Remarks, in.noted.Row = in.notes(), in.Report.Row
}

// hasNewNotes leaves out a row that cannot be corrected if an earlier release saved it, since that kept no notes to compare.
func (in *inquiry) hasNewNotes() bool {
	return in.noted != nil && in.noted.answer.Unnoted && (in.canAddNotes() || !in.noted.answer.Unmarked)
}

func (in *inquiry) canAddNotes() bool { return in.Reporter != "" && in.noted.Reporter == in.Reporter }

// restate makes a saved row a correction of itself, on account of some notes.
func (in *inquiry) restate(saved *question, notes string) {
	in.CorrectsID, in.ID, in.restores = saved.ID, withSuffix(in.ID, digestOf([]byte(notes))), true
	in.to = saved.to
	in.askAt(in.to)
	in.asked(in.to).answer.Producer = saved.answer.Producer
}

// mustStayLastWord reports whether a saved row is an all-clear whose plea has just been restated, and whose sender has told of no trouble since.
func (s *sender) mustStayLastWord(in *inquiry, saved *question) bool {
	knowsTheirTroubles := s.traces.ends[saved.to].Senders
	return s.noted[in.Reporter] != "" && saved.Reporter == in.Reporter && in.stance() == feature.Disputing &&
		in.hasOrder() && knowsTheirTroubles && !in.mayBeOutdated
}
