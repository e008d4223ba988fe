package alarm

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/report"
)

func TestASecondNumberIsOnARow(t *testing.T) {
	const first, second = "504-555-0108", "985-555-0177"
	shows := func(contact string) error {
		d := newBoard(newBench(t))
		d.save(ticks("a", trapped, first), says("a", "Try my son first", contact))
		rows := d.settle()
		if !slices.ContainsFunc(rows, func(row calls.Row) bool { return strings.Contains(row.Contact, second) }) {
			return fmt.Errorf("after %q the rows are %s", contact, whereabouts(rows))
		}
		return nil
	}
	if err := shows(first + " / " + second); err != nil {
		t.Error(err)
	}
	if err := shows(second + " / " + first); err != nil {
		t.Error(err)
	}
}

func TestACallsRowDropsALaterWordThatWasReplaced(t *testing.T) {
	const moved = "We moved to 16 Cedar Street"
	for _, replacement := range []report.Report{says("a", "We moved to 18 Cedar Street", ""), {Reporter: "a", Withdraws: true}, ticks("a", "Trapped at 18 Cedar Street", "")} {
		d := newBoard(newBench(t))
		d.save(ticks("a", "Trapped at 12 Cedar Street", ""), says("a", moved, ""))
		d.settle()
		d.save(correcting(2, replacement))
		rows := d.settle()
		if called := rows[0]; called.LatestText != replacement.Text || called.Name != "12 Cedar Street" || called.AllClear || called.Calls != 1 {
			t.Errorf("after %+v the call's row is %+v", replacement, called)
		}
	}
}
