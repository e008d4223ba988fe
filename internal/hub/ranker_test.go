package hub

import (
	"errors"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

// The ledger refuses such a revision, and a step that is refused stops the hub.
func TestARolledBackHubLeavesItsLastEpochAlone(t *testing.T) {
	book := lt.Open(t, t.TempDir())
	lt.Commit(t, book, lt.Partial(lt.Next(book, lt.Epoch, "a"), 1))
	if revisable(book) != book.Latest() {
		t.Error("a whole ledger's partial ranking would not be revised")
	}
	lost := book.Reach()
	lost.Facts++
	if err := book.Reincarnate(lost, lt.During(lt.Epoch+1)); err != nil {
		t.Fatal(err)
	}
	if err := book.Commit(lt.Next(book, lt.Epoch, "a")); !errors.Is(err, ledger.ErrStale) || revisable(book) != nil {
		t.Errorf("a revision gives %v, and the rounds are offered %+v", err, revisable(book))
	}
}
