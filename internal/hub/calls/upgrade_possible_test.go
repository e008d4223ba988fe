package calls

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"crest/internal/model/call"
)

// The fixture is of commit 21001be6: 500 random messages of 100 phones, forms and SMS senders at two cloudlets, a third of them
// possible pleas or unread texts, with random answers, withdrawals and decisions.
func TestTheRowsAndDecisionsOfFormat8Stand(t *testing.T) {
	d, was := upgradedDesk(t, "format8")
	must(d.CatchUp(t.Context(), time.Minute))
	for _, want := range was.Rows {
		got := check(d.Row(want.ID, math.MaxInt, math.MaxInt))
		got.SenderCalls = nil
		if a, b := string(check(json.Marshal(got))), string(check(json.Marshal(want))); a != b {
			t.Errorf("got  %s\nwant %s", a, b)
		}
	}
	if counts, _ := d.Counts(); counts != was.Counts {
		t.Errorf("the counts are %+v, and were %+v", counts, was.Counts)
	}
}

func TestAPossiblePleaOfFormat8IsFollowedAfterTheUpgrade(t *testing.T) {
	d, was := upgradedDesk(t, "format8")
	rowsOf, followed := map[string][]Row{}, 0
	for _, row := range was.Rows {
		rowsOf[row.Reporter] = append(rowsOf[row.Reporter], row)
	}
	for _, row := range was.Rows {
		hasCalled := slices.ContainsFunc(rowsOf[row.Reporter], func(other Row) bool { return other.Calls > 0 })
		if row.PleaChance == 0 || row.State != call.Acknowledged || hasCalled {
			continue
		}
		writes := func(says call.Word, text, house string) call.Call {
			c := d.says(row.Reporter, says, text, house)
			c.Received = row.Updated.Add(time.Hour)
			return c
		}
		d.deliver(writes(call.Danger, "my father is trapped", "1 far road"))
		followed++
		must(d.CatchUp(t.Context(), time.Minute))
		for _, own := range rowsOf[row.Reporter] {
			if got := check(d.Row(own.ID, math.MaxInt, math.MaxInt)); own.PleaChance > 0 && (got.ID != own.ID || got.Owner != own.Owner || got.Calls != 0 || !keepsHistory(got, own)) {
				t.Errorf("after its sender's call for another, %+v is %+v", own, got)
			}
		}
	}
	if followed == 0 {
		t.Error("the fixture has no such row")
	}
}
