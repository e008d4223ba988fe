package calls

import (
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/plight"
)

func TestClosingTheAddressedRowLeavesARelativesPleaOpen(t *testing.T) {
	d := newDesk(t)
	first, graver := d.says("sms-1", call.Danger, "my mother is trapped", "12 elm"), d.says("sms-1", call.Danger, "my brother is not breathing", "")
	first.Contact, graver.Contact, graver.Plight.Signs = "+15045550142", "+15045550142", plight.Dying
	if d.deliver(first, graver); d.read(1).signs != plight.Dying {
		t.Errorf("the row with the address is %+v", d.read(1))
	}
	check(d.rule(1, call.Decision{State: call.Closed, Seen: d.read(1).Version}))
	if d.read(1).State != call.Closed || d.read(2).State != call.Open {
		t.Errorf("got %s", d.board())
	}
	check(d.rule(2, call.Decision{State: call.Acknowledged, Seen: d.read(2).Version}))
	if row := d.read(1); row.State != call.Closed || row.signs != plight.Dying {
		t.Errorf("a decision on the other row leaves %+v", row)
	}
}
