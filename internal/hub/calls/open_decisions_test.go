package calls

import (
	"context"
	"slices"
	"testing"

	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// journalled decides on the first row, and returns the decision as it travels.
func (d *desk) journalled(asked call.Decision) call.Decision {
	return *check(d.book.CallEntry(check(d.rule(1, asked)).Undo)).Decision
}

func TestARestoreRevivesNoClosingThatWasTakenBack(t *testing.T) {
	lost, restored, box := newDesk(t), newDesk(t), check(outbox.Open(t.TempDir()))
	lost.deliver(lost.from("ana", 0))
	restored.deliver(restored.from("ana", 0))
	must(box.Hear(homeward.Question{Decisions: []call.Decision{lost.journalled(call.Decision{State: call.Closed})}}))
	lost.journalled(call.Decision{State: call.Open})

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if data, err := box.Answer(1<<20, 0)(ended, new(homeward.Question{Restored: 1}).Encode()); err == nil {
		for _, it := range check(homeward.DecodeAnswer(data)).Items {
			must(restored.Adopt(t.Context(), []call.Decision{*it.Decision}))
		}
	}
	if restored.read(1).State == call.Closed {
		t.Error("the call is closed")
	}
}

func TestASecondTextedPleaKeepsItsAddress(t *testing.T) {
	d := newDesk(t)
	first, graver := d.says("sms-1", call.Danger, "we are trapped", "12 elm"), d.says("sms-1", call.Danger, "my father is not breathing", "")
	first.AboutSenderOnly, first.Contact, graver.Contact = true, "+15045550142", "+15045550142"
	d.deliver(first)
	check(d.rule(1, call.Decision{State: call.Closed}))
	address := d.read(1).Name
	d.deliver(graver)
	inSight := slices.ContainsFunc(d.rows(), func(r Row) bool { return r.State == call.Open && r.Name == address })
	if !inSight {
		t.Errorf("no open row is at %q", address)
	}
}

func TestACorrectionLowersTheNumberOfPeople(t *testing.T) {
	d := newDesk(t)
	plea, corrected := d.says("ana", call.Danger, "we are here", "12 elm"), d.says("ana", call.Danger, "we are here", "12 elm")
	plea.Plight.People, corrected.Plight.People, corrected.Corrects = 40, 4, plea.Key
	d.deliver(plea, corrected)
	people := d.read(1).People
	if people != 4 {
		t.Errorf("the row has %d people", people)
	}
}

func TestAClosingBeatsABareAcknowledgementOfARowWithAnOwner(t *testing.T) {
	centre, shelter := newDesk(t), newDesk(t)
	shelter.Site = "p1"
	centre.deliver(centre.from("ana", 0))
	shelter.deliver(shelter.from("ana", 0))
	must(shelter.Adopt(t.Context(), []call.Decision{centre.journalled(call.Decision{Owner: new("boat 3")})}))
	acknowledged := shelter.journalled(call.Decision{State: call.Acknowledged, Seen: shelter.read(1).Version})
	centre.journalled(call.Decision{State: call.Closed, Seen: centre.read(1).Version})
	must(centre.Adopt(t.Context(), []call.Decision{acknowledged}))
	state := centre.read(1).State
	if state != call.Closed {
		t.Errorf("the row is %s", state)
	}
}

func TestADecisionOnManyRowsSparesOneThatIsAssignedBeforeItCommits(t *testing.T) {
	d := newDesk(t)
	x := newDraftIndex(d.db)
	for _, caller := range []string{"ana", "ben"} {
		x.take(entryOf(scene.Message{Producer: "p1", Call: d.from(caller, 0)}))
	}
	one := &call.Decision{ID: "C-p1-2", State: call.Acknowledged, Seen: 1, Owner: new("boat 3")}
	many := &call.Decision{ID: "C-p1-1", State: call.Acknowledged, Seen: 1, Owner: new("boat 7"), Also: []call.Sight{{ID: one.ID, Seen: 1}}}
	one.Effect, _ = x.effectOf(one, 1, noon)
	many.Effect, _ = x.effectOf(many, 2, noon)
	for _, made := range []*call.Decision{one, many} {
		x.take(&call.Entry{Format: call.Format, Decision: made})
	}
	owner := x.present(x.rowByID(hashOf(one.ID)), 0, 0).Owner
	if owner != *one.Owner {
		t.Errorf("the owner is %q", owner)
	}
}

func TestClosingAllOfASendersSparesARowThatAColleagueHasAssigned(t *testing.T) {
	d := newDesk(t)
	d.deliver(d.says("ana", call.Danger, "we are trapped", "12 elm"), d.says("ana", call.Danger, "my mother", "7 oak"))
	seen := d.read(2).Version
	check(d.rule(1, call.Decision{State: call.Acknowledged, Owner: new("boat 3")}))
	check(d.rule(2, call.Decision{State: call.Closed, Sender: true, Seen: seen}))
	if d.read(1).State == call.Closed {
		t.Error("the assigned row is closed")
	}
}

// A link's first question may be its only one.
func TestARestoreIsKnownBeforeTheNextCall(t *testing.T) {
	d := newDesk(t)
	d.deliver(d.from("ana", 0))
	must(d.book.Reincarnate(ledger.Reach{}, noon))
	d.rows()
	atFirst := d.Restored()
	d.deliver(d.from("ben", 0))
	if d.rows(); d.Restored() == 0 {
		t.Fatal("the restore is never known")
	}
	if atFirst == 0 {
		t.Error("a new link hears of no restore")
	}
}

func TestAHolderOfAnAnswerHearsThatAnotherHasTextedIt(t *testing.T) {
	d := newDesk(t)
	d.deliver(d.from("sms-1", 0, func(c *call.Call) { c.Origin = report.OriginID{Producer: "home", Boot: 1, Counter: 1} }))
	answer, post := d.journalled(call.Decision{Answer: &call.Answer{Text: "stay inside"}}).Key, new(call.Post)
	tellCarrier := func(x index) error {
		post = x.nextPost("p1", post.Held, 999, noon)
		return nil
	}
	if must(d.viewWhole(t.Context(), tellCarrier)); !slices.ContainsFunc(post.Replies, func(r call.Reply) bool { return r.Key == answer }) {
		t.Fatalf("the carrier gets %+v", post)
	}
	must(d.NoteTexted([]uint64{answer}, noon))
	must(d.viewWhole(t.Context(), tellCarrier))
	if !slices.Contains(post.Texted, answer) {
		t.Errorf("the carrier is not told")
	}
}

func TestAssigningAllOfASendersCoversEachThatIsListed(t *testing.T) {
	d := newDesk(t)
	d.deliver(d.from("ana", 0), d.from("ana", 900), d.from("ana", 1800))
	check(d.rule(1, call.Decision{State: call.Closed}))
	check(d.rule(2, call.Decision{State: call.Acknowledged}))
	check(d.rule(3, call.Decision{State: call.Acknowledged, Owner: new("boat 3"), Sender: true, Seen: 1}))
	if got := []string{d.read(1).Owner, d.read(2).Owner, d.read(3).Owner}; !slices.Equal(got, []string{"", "boat 3", "boat 3"}) {
		t.Errorf("the owners are %q", got)
	}
}
