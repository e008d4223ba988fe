package tally

import (
	"testing"

	"pgregory.net/rapid"

	"crest/internal/base/wire"
	"crest/internal/step/catalog"
)

func TestCountingAgainMovesNoReportOfAProvisionalEvent(t *testing.T) {
	s := twoEventsUnder(t)
	rapid.Check(t, func(t *rapid.T) {
		s.Events[1].ID = catalog.Series(rapid.Uint64().Draw(t, "series")) + 2
		w, book := drawWindow(t), &Book{}
		book.Note(w.Labels(Stamp{Step: 1}, s, []int{0, 1}))
		var saved wire.Writer
		book.Write(&saved)
		in := wire.NewReader(saved)
		w.Book = ReadBook(in)
		if moves, err := w.Moves(s), in.End(); len(moves) > 0 || err != nil {
			t.Fatalf("got the moves %v, %v", moves, err)
		}
	})
}
