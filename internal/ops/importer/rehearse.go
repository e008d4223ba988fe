package importer

import (
	"context"
	"io"
	"slices"

	"crest/internal/model/report"
)

// rehearseNotes counts as unsent the lines whose notes even a first import would refuse. All rows have been counted as saved.
func (s *source) rehearseNotes(ctx context.Context, p *progress) error {
	notesOf, cleared := map[claim][]string{}, map[string]bool{}
	return s.trend.inOrder(s.asSent(ctx, newProgress(io.Discard, 0)), func(it *item) error {
		call := claim{reporter: it.Reporter, id: withSuffix(it.ID, it.gist())}
		had, isLaterLine := notesOf[call]
		if isLaterLine && !it.addsNotesTo(had) {
			return nil
		}
		var refusal string
		switch {
		case isLaterLine && cleared[it.Reporter] && !it.hasNoteOfDanger():
			refusal = undoesAllClear
		case isLaterLine && it.Reporter == "":
			refusal = hasNoSender
		}
		if refusal != "" {
			p.caution(it.At, refusal)
			p.add(Counts{Saved: -1, Unsent: 1})
			return nil
		}
		notesOf[call] = append(had, it.notes())
		if isAllClear, isWord := it.clears(); isWord {
			cleared[it.Reporter] = isAllClear
		}
		return nil
	})
}

// addsNotesTo reports whether a cloudlet would find a line's notes new to a call, which has had some others in turn.
func (it *item) addsNotesTo(had []string) bool {
	asked := &report.Report{Remarks: it.notes()}
	hasThem := func(notes string) bool { return !asked.HasRemarksBeyond(&report.Report{Remarks: notes}) }
	returns := it.Reporter != "" && !hasThem(had[len(had)-1]) && it.hasNoteOfDanger()
	return it.mayAddNotes() && (returns || !slices.ContainsFunc(had, hasThem))
}
