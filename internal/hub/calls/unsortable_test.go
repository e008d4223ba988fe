package calls

import (
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/rules"
)

// poisoned is a journal whose second entry panics the sorter.
type poisoned struct{ *ledger.Ledger }

func (j poisoned) CallEntry(n uint64) (*call.Entry, error) {
	e, err := j.Ledger.CallEntry(n)
	if n == 2 && err == nil {
		e.Quotes = []*call.Quote{nil}
	}
	return e, err
}

func TestAnEntryThatPanicsTheSorterStillGivesItsRowsAtEveryStart(t *testing.T) {
	d := &desk{book: check(ledger.Open(t.TempDir(), rules.Default()))}
	defer d.book.Close()
	d.deliver(d.from("a", 0))
	d.deliver(d.from("a", 0), d.from("b", 500, func(c *call.Call) { c.Says = call.FollowUp }))
	d.deliver(d.from("a", 0))
	kept := t.TempDir()
	for _, dir := range []string{kept, kept, t.TempDir()} {
		d.Register = check(Open(dir, poisoned{d.book}))
		must(d.derive(t.Context()))
		d.blank.Store(false)
		if got := d.board(); got != "3 ope 1/1, 2 ope 1/1, 1 ope 1/2" || d.Unsorted() != 1 {
			t.Errorf("%d entries are unsorted, and the rows are %s", d.Unsorted(), got)
		}
		must(d.Close())
	}
}
