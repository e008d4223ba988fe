package calls

import (
	"testing"

	"crest/internal/model/call"
)

func TestATextedAddressPlacesAnEarlierPlea(t *testing.T) {
	d := newDesk(t)
	own, father := d.says("sms-1", call.Danger, "we are trapped", ""), d.says("sms-1", call.Danger, "my father is not breathing", "")
	address := d.says("sms-1", call.FollowUp, "12 elm", "12 elm")
	own.AboutSenderOnly = true
	for _, c := range []call.Call{own, father, address} {
		c.Contact = "+15045550142"
		d.deliver(c)
	}
	if d.read(1).Name == "" && d.read(2).Name == "" && len(d.rows()) == 3 {
		t.Error("the address has a row of its own")
	}
}
