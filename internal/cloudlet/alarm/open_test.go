package alarm

import (
	"slices"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

const atElm = "We are trapped at 12 Elm Street"

func isMarked(row calls.Row) bool { return row.AllClear }

func (d *board) saveEach(reports ...report.Report) []calls.Row {
	for _, r := range reports {
		d.save(r)
	}
	return d.settle()
}

// from returns a message of one sender's as it travels, some seconds after the hour.
func from(seconds int, says call.Word, text string) call.Call {
	at := time.Date(2027, 1, 5, 12, 0, seconds, 0, time.UTC)
	return call.Call{Seq: uint64(seconds), Key: uint64(seconds), Received: at, Says: says, Reporter: "a", Text: text}
}

func TestAnAddressThatIsGivenAgainIsNoLongerTakenBack(t *testing.T) {
	moved := says("a", "We moved to 16 Cedar Street", "")
	rows := newBoard(newBench(t)).saveEach(ticks("a", atElm, ""), moved, correcting(2, report.Report{Reporter: "a", Withdraws: true}), moved)
	stands := slices.ContainsFunc(rows, func(row calls.Row) bool { return row.Name == "16 Cedar Street" && !row.AllClear })
	if !stands {
		t.Error("the rows are", summary(rows))
	}
}

func TestAWordThatComesBeforeItsCallIsTiedToIt(t *testing.T) {
	d := newBoard(newBench(t))
	d.deliver("far", from(2, call.FollowUp, "the blue house"))
	d.deliver("near", from(1, call.Danger, trapped))
	rows := d.rows()
	if len(rows) > 1 && !slices.ContainsFunc(rows, func(row calls.Row) bool { return row.Follows != "" }) {
		t.Error("the rows are", summary(rows))
	}
}

func TestAHeldCallTakesItsOwnTimeOnceItHasOne(t *testing.T) {
	d, numbered := newBoard(newBench(t)), from(1, call.Danger, trapped)
	held := numbered
	held.Seq, held.Received = 0, numbered.Received.Add(15*time.Second) // as the hub stamps it
	d.deliver("near", held)
	d.deliver("near", numbered)
	rows := d.rows()
	if !rows[0].Received.Equal(numbered.Received) {
		t.Error("the rows are", summary(rows))
	}
}

func TestAHeldWithdrawalMarksItsCallOnceTheLogIsBack(t *testing.T) {
	d, plea, numbered := newBoard(newBench(t)), from(1, call.Danger, trapped), from(2, call.TakenBack, "")
	plea.Reporter, numbered.Reporter, numbered.Corrects = report.FormPrefix+"a", report.FormPrefix+"a", plea.Key
	held := numbered
	held.Seq, held.Corrects = 0, 0
	for _, c := range []call.Call{plea, held, numbered} {
		d.deliver("near", c)
	}
	rows := d.rows()
	if !slices.ContainsFunc(rows, isMarked) {
		t.Error("the rows are", summary(rows))
	}
}

func TestASecondHouseholdsBarePleaFromTheFormHasItsOwnRow(t *testing.T) {
	const tablet = report.FormPrefix + "tablet"
	rows := newBoard(newBench(t)).saveEach(ticks(tablet, "My father is not breathing", ""), says(tablet, "We are at 90 Oak Street please call us", "2"))
	if len(rows) == 1 {
		t.Error("the rows are", summary(rows))
	}
}
