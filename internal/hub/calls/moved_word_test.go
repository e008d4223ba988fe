package calls

import (
	"slices"
	"testing"

	"crest/internal/model/call"
)

func TestAWordThatWasAcknowledgedInAnotherHouseholdsRowReopensItsOwn(t *testing.T) {
	centre, shelter := newDesk(t), newDesk(t)
	shelter.Site = "p1"
	elm, oak := centre.says("ana", call.Danger, "my parents", "12 elm"), centre.says("ana", call.Danger, "three children", "40 oak")
	word := centre.says("ana", call.FollowUp, "the gate is open", "")
	shelter.deliver(elm, word)
	acknowledgement := check(shelter.book.CallEntry(check(shelter.rule(1, call.Decision{State: call.Acknowledged})).Undo)).Decision
	centre.deliver(oak)
	check(centre.rule(2, call.Decision{State: call.Closed}))
	centre.deliver(elm, word)
	must(centre.Adopt(t.Context(), []call.Decision{*acknowledgement}))
	if row := centre.read(2); row.LatestText != word.Text || row.State != call.Open || centre.read(1).State != call.Acknowledged {
		t.Errorf("the board is %s", centre.board())
	}
}

func TestAPleaInTwoRowsOfOneNamedPlaceIsFiledAndCountedOnce(t *testing.T) {
	d := newDesk(t)
	plea := func(text, contact string) call.Call {
		return d.from("ana", 0, func(c *call.Call) { c.Text, c.Contact, c.Where = text, contact, call.Where{Place: "Podfenrus"} })
	}
	d.deliver(plea("People trapped at Podfenrus, call me", "r1"), plea("People trapped at Podfenrus", ""))
	for id, elsewhere := range map[int]bool{1: false, 2: true} {
		row := d.read(id)
		i := slices.IndexFunc(row.History, func(p Past) bool { return p.Contact == "r1" })
		if i < 0 || row.History[i].FiledElsewhere != elsewhere || row.Calls != 1 {
			t.Errorf("row %d has %d calls, and the history %+v", id, row.Calls, row.History)
		}
	}
}
