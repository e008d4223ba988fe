package calls

import (
	"context"
	"testing"
	"time"

	"crest/internal/cloudlet/outbox"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
)

func desksWithOneCall(t *testing.T) (centre, shelter *desk) {
	centre, shelter = newDesk(t), newDesk(t)
	shelter.Site = "p1"
	centre.deliver(centre.from("ana", 0))
	shelter.deliver(shelter.from("ana", 0))
	return centre, shelter
}

func TestAnAcknowledgedReopeningBeatsAClosingAcrossACut(t *testing.T) {
	centre, shelter := desksWithOneCall(t)
	closing := shelter.journalled(call.Decision{State: call.Closed})
	for _, asked := range []call.Decision{{State: call.Acknowledged, Owner: new("boat 3")}, {State: call.Closed}, {State: call.Open}, {State: call.Acknowledged}} {
		centre.journalled(asked)
	}
	must(centre.Adopt(t.Context(), []call.Decision{closing}))
	if centre.read(1).State == call.Closed {
		t.Error("the call is closed")
	}
}

func TestARestoreRevivesNoAssignmentThatWasUndone(t *testing.T) {
	restored, shelter := desksWithOneCall(t)
	must(shelter.Adopt(t.Context(), []call.Decision{restored.journalled(call.Decision{State: call.Closed})}))
	entry := check(shelter.rule(1, call.Decision{State: call.Acknowledged, Owner: new("boat 3")})).Undo
	assigned, box := *check(shelter.book.CallEntry(entry)).Decision, check(outbox.Open(t.TempDir()))
	must(box.Hear(homeward.Question{Decisions: []call.Decision{assigned, shelter.journalled(call.Decision{Undo: entry})}}))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if data, err := box.Answer(1<<20, 0)(ended, new(homeward.Question{Restored: 1}).Encode()); err == nil {
		for _, it := range check(homeward.DecodeAnswer(data)).Items {
			must(restored.Adopt(t.Context(), []call.Decision{*it.Decision}))
		}
	}
	if restored.read(1).Owner != "" {
		t.Error("the call has an owner again")
	}
}

func TestClosingAllOfASendersAfterANoteSparesAColleaguesRow(t *testing.T) {
	d := newDesk(t)
	d.deliver(d.says("ana", call.Danger, "we are trapped", "12 elm"), d.says("ana", call.Danger, "my mother", "7 oak"))
	check(d.rule(1, call.Decision{State: call.Acknowledged, Owner: new("boat 3")}))
	check(d.rule(2, call.Decision{State: call.Acknowledged, Note: "rang her"}))
	check(d.rule(2, call.Decision{State: call.Closed, Sender: true, Seen: d.read(2).Version}))
	if d.read(1).State == call.Closed {
		t.Error("the assigned row is closed")
	}
}

func TestAClosingBeatsAnUndoneAssignmentAcrossACut(t *testing.T) {
	centre, shelter := desksWithOneCall(t)
	must(shelter.Adopt(t.Context(), []call.Decision{centre.journalled(call.Decision{State: call.Acknowledged})}))
	entry := check(shelter.rule(1, call.Decision{State: call.Acknowledged, Owner: new("boat 3")})).Undo
	assigned, undone := *check(shelter.book.CallEntry(entry)).Decision, shelter.journalled(call.Decision{Undo: entry})
	centre.journalled(call.Decision{State: call.Closed})
	must(centre.Adopt(t.Context(), []call.Decision{assigned, undone}))
	if centre.read(1).State != call.Closed {
		t.Error("the call is no longer closed")
	}
}

func TestASiteAgreesWithARestoredHubThatAcknowledgesACall(t *testing.T) {
	restored, shelter := desksWithOneCall(t)
	lost, box := newDesk(t), check(outbox.Open(t.TempDir()))
	lost.deliver(lost.from("ana", 0))
	heard := []call.Decision{lost.journalled(call.Decision{State: call.Closed, Seen: lost.read(1).Version})}
	must(shelter.Adopt(t.Context(), heard))
	must(box.Hear(homeward.Question{Decisions: heard}))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if data, err := box.Answer(1<<20, 0)(ended, new(homeward.Question{Restored: 1}).Encode()); err == nil {
		for _, it := range check(homeward.DecodeAnswer(data)).Items {
			must(restored.Adopt(t.Context(), []call.Decision{*it.Decision}))
		}
	}
	asked := call.Decision{ID: "C-p1-1", By: "ops", State: call.Acknowledged, Note: "please go", Seen: restored.read(1).Version}
	entry := check(restored.Rule(t.Context(), asked, noon.Add(time.Minute))).Undo
	must(shelter.Adopt(t.Context(), []call.Decision{*check(restored.book.CallEntry(entry)).Decision}))
	if shelter.read(1).State == call.Closed {
		t.Error("the site keeps the call closed")
	}
}

func TestALateTextAboutAnotherHouseReopensNoCall(t *testing.T) {
	d := newDesk(t)
	own, late := d.says("sms-1", call.Danger, "we are trapped", "12 elm"), d.says("sms-1", call.Danger, "my mother is trapped", "7 oak")
	father := d.says("sms-1", call.Danger, "my father is not breathing", "")
	own.AboutSenderOnly, own.Contact, late.Contact, father.Contact = true, "+15045550142", "+15045550142", "+15045550142"
	d.deliver(own, father)
	check(d.rule(1, call.Decision{State: call.Closed}))
	check(d.book.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p2", Batch: call.Batch{Calls: []call.Call{late}}}}}))
	if d.read(1).State != call.Closed {
		t.Error("the call is open again")
	}
}

func TestAWordThatWasClosedInAnotherHouseholdsRowReopensItsOwn(t *testing.T) {
	centre, shelter := newDesk(t), newDesk(t)
	shelter.Site = "p1"
	elm, oak := centre.says("ana", call.Danger, "my parents", "12 elm"), centre.says("ana", call.Danger, "three children", "40 oak")
	word := centre.says("ana", call.FollowUp, "the gate is open", "")
	centre.deliver(elm, word)
	centre.journalled(call.Decision{State: call.Closed})
	shelter.deliver(oak)
	closing := check(shelter.book.CallEntry(check(shelter.rule(2, call.Decision{State: call.Closed})).Undo)).Decision
	must(centre.Adopt(t.Context(), []call.Decision{*closing}))
	if row := centre.read(2); row.LatestText != word.Text || row.State != call.Open || centre.read(1).State != call.Closed {
		t.Errorf("the board is %s", centre.board())
	}
	if check(centre.rule(2, call.Decision{State: call.Closed, Seen: centre.read(2).Version})); centre.read(2).State != call.Closed {
		t.Error("it cannot be closed")
	}
}
