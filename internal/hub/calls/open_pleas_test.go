package calls

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

func wrongWhen(isWrong bool, what string) error {
	if isWrong {
		return errors.New(what)
	}
	return nil
}

func TestATextedAddressPlacesAnEarlierPlea(t *testing.T) {
	d := newDesk(t)
	own, father := d.says("sms-1", call.Danger, "we are trapped", ""), d.says("sms-1", call.Danger, "my father is not breathing", "")
	address := d.says("sms-1", call.FollowUp, "12 elm", "12 elm")
	own.Bare = true
	for _, c := range []call.Call{own, father, address} {
		c.Contact = "+15045550142"
		d.deliver(c)
	}
	knownbug.Always(t, "sms-address-places-neither-plea", wrongWhen(d.read(1).Name == "" && d.read(2).Name == "" && len(d.rows()) == 3, "the address has a row of its own"))
}

func TestACorrectionThatSaysWeKeepsTheNumberOfPeople(t *testing.T) {
	e := newExchange(t)
	for _, r := range []*report.Report{
		{Reporter: "ana", ID: "plea", Text: "40 residents are trapped at 12 Oak Street, the water is 5 feet deep"},
		{Reporter: "ana", CorrectsID: "plea", Text: "We are in the blue house"},
	} {
		_, _, err := e.log.Save(t.Context(), r, nil)
		must(err)
	}
	e.drain()
	most := 0
	for _, r := range e.rows() {
		most = max(most, int(r.People))
	}
	if most != 2 && most != 40 {
		t.Fatalf("the row has %d people", most)
	}
	knownbug.Always(t, "correction-we-shrinks-count", wrongWhen(most == 2, "40 people have become 2"))
}
