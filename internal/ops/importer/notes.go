package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// Staff add notes to a row after it was imported. If the row is a call, it is saved again as a correction of itself.
// So the notes reach whoever reads the call, and the row still counts once.

// notes returns the row's remarks, without the name of its sheet.
func (it *item) notes() string {
	namesSheet := func(remark string) bool { return strings.HasPrefix(remark, reportfile.SheetRemark) }
	return strings.Join(slices.DeleteFunc(strings.Split(it.Remarks, "; "), namesSheet), "; ")
}

func (it *item) mayAddNotes() bool {
	return it.Remarks != "" && len(it.Cells) > 0 && !it.IsCorrection() && sense(&it.Report).Travels()
}

// askNoted asks whether the report that is a call's row has the row's notes.
func (in *inquiry) askNoted() {
	i := slices.IndexFunc(in.questions, (*question).found)
	if i < 0 || !in.mayAddNotes() {
		return
	}
	found := in.questions[i]
	in.noted = &question{to: found.to, Report: found.Report, form: found.form, former: true}
	in.noted.Remarks, in.noted.Row = in.notes(), in.Report.Row
	in.savedCall = claim{found.to, in.Reporter, withSuffix(in.ID, in.gist())}
}

// hasNewNotes leaves out a row that cannot be corrected if an earlier release saved it, since that kept no notes to compare.
func (in *inquiry) hasNewNotes() bool {
	return in.noted != nil && in.noted.answer.Unnoted && (in.canAddNotes() || !in.noted.answer.Unmarked)
}

func (in *inquiry) canAddNotes() bool { return in.Reporter != "" && in.noted.Reporter == in.Reporter }

// noteUndoesAllClear reports whether a row's sender has since said that it is over, and no note says otherwise.
// A correction would make the plea their newest word again.
func (s *sender) noteUndoesAllClear(in *inquiry) bool {
	return s.traces.cleared[senderAt{in.senderKey(), in.noted.to}] && !in.hasNoteOfDanger()
}

func (it *item) hasNoteOfDanger() bool {
	return slices.ContainsFunc(report.WordsOfRemarks(it.notes()), func(words string) bool { return isCall(&report.Report{Text: words}) })
}

// noteStance takes a row that is to be sent. Reading it takes time, which a file is spared unless a sender's later line may have a note.
func (s *sender) noteStance(in *inquiry) {
	isOnlyForPhotos := in.asked(in.to) != nil && in.asked(in.to).found() && !in.restores
	if file := s.traces.source; !file.hasRemarks || !file.sendersRepeat || isOnlyForPhotos {
		return
	}
	if isAllClear, isWord := in.clears(); isWord {
		s.traces.cleared[senderAt{in.senderKey(), in.to}] = isAllClear
	}
}

// These say why a call's new note is not sent.
const (
	undoesAllClear = "the call has gained a note, which would undo its sender's later all-clear: " +
		"move the note to the call's row on the board, or add a new row if they are in danger again"
	hasNoSender = "the call has gained a note since it was imported, but has no sender who could correct it: " +
		"move the note to the call's row on the board, or add it to the row's text, which sends the row as a second call"
)

// addNotes makes a saved row a correction of itself.
func (in *inquiry) addNotes() {
	notes := []byte(in.Remarks)
	if versions := in.noted.answer.NotedOver; versions > 0 { // An earlier version may have the id that they alone give.
		notes = fmt.Append(notes, "\n", versions)
	}
	in.CorrectsID, in.ID, in.restores = in.noted.ID, withSuffix(in.ID, digestOf(notes)), true
	in.to = in.noted.to
	in.askAt(in.to)
	in.asked(in.to).answer.Producer = in.noted.answer.Producer
}

// waitsForLaterLines holds back a row whose note the saved call once had. A log may have a line for each update of a call, and only
// the last says how things stand. So each line with notes settles the one that was held before it.
func (s *sender) waitsForLaterLines(in *inquiry, found *question) bool {
	if in.noted == nil || s.hasAllRows {
		return false
	}
	if s.returning[in.savedCall] != nil {
		delete(s.returning, in.savedCall)
		s.progress.add(Counts{Repeated: 1})
	}
	if in.noted.answer.NotedOver == 0 {
		return false
	}
	s.returning[in.savedCall], s.used[found.to] = in, true
	in.settle(fate{true, found.to, found.ID, found.answer.Seq})
	return true
}

// returningNotes returns the rows that are still held back, in the order of their calls.
func (s *sender) returningNotes() []*inquiry {
	return slices.SortedFunc(maps.Values(s.returning), func(a, b *inquiry) int {
		return cmp.Or(cmp.Compare(a.noted.to, b.noted.to), cmp.Compare(a.noted.answer.Seq, b.noted.answer.Seq))
	})
}
