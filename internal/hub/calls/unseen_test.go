package calls

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/scene"
)

func newDesk(t *testing.T) *desk {
	d := openDesk(t, t.TempDir(), t.TempDir())
	t.Cleanup(d.stop)
	return d
}

func (d *desk) read(id int) Row {
	d.rows()
	return check(d.Row(fmt.Sprint("C-p1-", id), math.MaxInt, 99))
}

// says makes a message without a pin.
func (d *desk) says(reporter string, word call.Word, text, house string) call.Call {
	return d.from(reporter, 0, func(c *call.Call) { c.Says, c.Text, c.Where = word, text, call.Where{House: house, Place: house} })
}

// Commanders decide on what they last read, retry and undo, while the caller writes.
func TestNoDecisionPassesOverAColleagueOrCountsTwice(t *testing.T) {
	d := newDesk(t)
	rapid.Check(t, func(t *rapid.T) {
		caller := fmt.Sprint("caller ", d.seq)
		d.deliver(d.from(caller, 0))
		id, version, mustSee, owner := int(d.seq), 2, 2, ""
		made := []call.Decision{{Ticket: new("CAD-0"), Attempt: "0"}}
		outcomes := []Outcome{check(d.rule(id, made[0]))}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(*rapid.T) {
				d.deliver(d.says(caller, call.FollowUp, "hurry", ""))
				version, mustSee = version+1, version+1
			},
			"decide": func(t *rapid.T) {
				asked := call.Decision{State: call.Acknowledged, Seen: rapid.IntRange(0, version).Draw(t, "seen"), Attempt: fmt.Sprint(len(made))}
				adds := rapid.SampledFrom([]string{"", "owner", "ticket", "note"}).Draw(t, "adds")
				switch adds {
				case "owner":
					asked.Owner = new(fmt.Sprint("boat ", version))
				case "ticket":
					asked.Ticket = new("CAD-1")
				case "note":
					asked.Note = "rang them"
				}
				outcome, err := d.rule(id, asked)
				if stale := asked.Seen != 0 && asked.Seen < mustSee; stale != errors.Is(err, ErrMissed) {
					t.Fatalf("with news at %d, %+v gave %v", mustSee, asked, err)
				} else if stale {
					return
				}
				made, outcomes, version = append(made, asked), append(outcomes, outcome), version+1
				if adds == "owner" && rapid.Bool().Draw(t, "undoes") {
					check(d.rule(id, call.Decision{Undo: outcome.Undo}))
					version++
				} else if adds == "owner" {
					owner = *asked.Owner
				}
				if adds != "" {
					mustSee = version
				}
			},
			"retry": func(t *rapid.T) {
				i := rapid.IntRange(0, len(made)-1).Draw(t, "which")
				if outcome, err := d.rule(id, made[i]); err != nil || outcome != outcomes[i] {
					t.Fatalf("a retry gave %+v and %v, after %+v", outcome, err, outcomes[i])
				}
			},
			"": func(t *rapid.T) {
				must(d.CatchUp(t.Context(), time.Hour))
				if row := check(d.Row(fmt.Sprint("C-p1-", id), 0, 0)); row.Version != version || row.Owner != owner {
					t.Fatalf("the row is %+v, and should have version %d and the owner %q", row, version, owner)
				}
			},
		})
	})
}

func TestAnUnseenNoteStopsAClosingButNoOtherNote(t *testing.T) {
	d := newDesk(t)
	d.deliver(d.from("ana", 0))
	for _, state := range []call.State{call.Acknowledged, call.Acknowledged, call.Closed} {
		if _, err := d.rule(1, call.Decision{State: state, Seen: 1, Note: "rang them"}); errors.Is(err, ErrMissed) != (state == call.Closed) {
			t.Errorf("%s gave %v", state, err)
		}
	}
}

func TestEntriesOfFormat6KeepTheirRowsAndDecisions(t *testing.T) {
	d := newDesk(t)
	x := newDraftIndex(d.db)
	for _, c := range []call.Call{d.says("sms-1", call.Danger, "my mother", "12 elm"), d.says("sms-1", call.Danger, "my brother", "")} {
		c.Contact = "+15045550142"
		e := entryOf(scene.Message{Producer: "p1", Call: c})
		e.Format = format6
		x.take(e)
	}
	for n, owner := range []string{"boat 3", "boat 7"} {
		made := &call.Decision{ID: "C-p1-1", State: call.Acknowledged, Seen: 2, Owner: &owner}
		made.Effect, _ = x.effectOf(made, uint64(n+1), noon)
		x.take(&call.Entry{Format: format6, Decision: made})
	}
	if rows := x.rows(); len(rows) != 1 || x.present(rows[0], 0, 0).Owner != "boat 7" {
		t.Errorf("the first of %d rows is %+v", len(rows), x.present(rows[0], 9, 9))
	}
}

func TestAWordThatMovesTakesNoDecisionToAnotherHousehold(t *testing.T) {
	d := newDesk(t)
	elm, oak, gate := d.says("ana", call.Danger, "my parents", "12 elm"), d.says("ana", call.Danger, "three children", "40 oak"), d.says("ana", call.FollowUp, "the gate is open", "")
	d.deliver(elm, gate)
	check(d.rule(1, call.Decision{State: call.Closed, Owner: new("boat 3"), Note: "all rescued"}))
	d.deliver(oak)
	if moved := d.read(2); moved.LatestText != gate.Text || moved.Owner != "" || len(moved.Decisions) > 0 || d.read(1).Owner != "boat 3" {
		t.Errorf("the rows are %+v", d.rows())
	}
}

func TestNoRowIsClosedWithoutAWordInAnotherThatMayBeAboutIt(t *testing.T) {
	d := newDesk(t)
	d.deliver(d.says("ana", call.Danger, "we are trapped", "12 elm"))
	for _, c := range []struct {
		word  call.Call
		stops bool
	}{
		{d.says("ana", call.Danger, "my father is not breathing", ""), true},
		{d.says("ana", call.Danger, "three children", "40 oak"), false},
		{d.says("ana", call.FollowUp, "the water is higher", ""), true},
		{d.says("ben", call.Danger, "help", ""), false},
	} {
		seen := d.read(1).Version
		d.deliver(c.word)
		if _, err := d.rule(1, call.Decision{State: call.Closed, Seen: seen}); errors.Is(err, ErrMissed) != c.stops {
			t.Errorf("after %q, closing gave %v", c.word.Text, err)
		}
		check(d.rule(1, call.Decision{State: call.Acknowledged, Seen: d.read(1).Version}))
	}
}

func TestAPhonesOwnNumberJoinsOnlyItsOwnPleas(t *testing.T) {
	for forItself, want := range map[bool]int{true: 1, false: 2} {
		d := newDesk(t)
		for _, c := range []call.Call{d.says("sms-1", call.Danger, "trapped", "12 elm"), d.says("sms-1", call.Danger, "on a roof", "")} {
			c.Contact, c.AboutSenderOnly = "+15045550142", forItself
			d.deliver(c)
		}
		if len(d.rows()) != want {
			t.Errorf("got %s, want %d rows", d.board(), want)
		}
	}
}

func TestOnlyACorrectionThatTellsOfLessLowersUrgency(t *testing.T) {
	for _, c := range []struct {
		says        call.Word
		signs, want plight.Signs
	}{{call.FollowUp, 0, plight.Dying}, {call.Danger, 0, plight.Dying}, {call.Danger, plight.Hurt, plight.Hurt}, {call.TakenBack, 0, 0}} {
		d := newDesk(t)
		plea, first, second := d.says("ana", call.Danger, "not breathing", "60 elm"), d.says("ana", call.FollowUp, "it is 65", ""), d.says("ana", c.says, "sorry, it is 66", "")
		plea.Plight.Signs, first.Corrects, second.Corrects, second.Plight.Signs = plight.Dying, plea.Key, first.Key, c.signs
		if d.deliver(plea, first, second); d.read(1).signs != c.want {
			t.Errorf("%+v leaves %+v", c, d.read(1))
		}
	}
}

func TestAnUnreadCallStaysListedOnceItIsDecidedOn(t *testing.T) {
	d := newDesk(t)
	unread := func(c *call.Call) { c.Says, c.Kind = call.FollowUp, call.UnreadKind }
	d.deliver(d.from("olga", 0, unread))
	check(d.rule(1, call.Decision{State: call.Acknowledged}))
	if d.deliver(d.from("olga", 0, unread)); d.board() != "1 ope 1/0" {
		t.Errorf("the board is %q", d.board())
	}
}

func TestAConflictAcrossACutLeavesTheCallInSightAndMarked(t *testing.T) {
	closing, seen := call.Decision{State: call.Closed}, call.Decision{State: call.Acknowledged}
	assigning := func(owner string) call.Decision { return call.Decision{State: call.Acknowledged, Owner: &owner} }
	for _, c := range []struct {
		atCentre, atShelter call.Decision
		want                call.State
		conflict            bool
	}{
		{closing, assigning("boat 3"), call.Acknowledged, true}, {assigning("boat 3"), closing, call.Acknowledged, true},
		{assigning("boat 3"), assigning("boat 7"), call.Acknowledged, true}, {assigning("boat 3"), seen, call.Acknowledged, false},
		{closing, seen, call.Closed, true}, {closing, closing, call.Closed, false},
	} {
		centre, shelter := newDesk(t), newDesk(t)
		shelter.Site = "p1"
		centre.deliver(centre.from("ana", 0))
		shelter.deliver(shelter.from("ana", 0))
		check(centre.rule(1, c.atCentre))
		for _, made := range []call.Decision{c.atShelter, {Note: "rang them"}} {
			must(centre.Adopt(t.Context(), []call.Decision{*check(shelter.book.CallEntry(check(shelter.rule(1, made)).Undo)).Decision}))
		}
		row := centre.read(1)
		if _, err := centre.rule(1, call.Decision{State: call.Closed, Seen: shelter.read(1).Version}); row.State != c.want || row.Conflict != c.conflict || err == nil {
			t.Errorf("%+v leaves %+v, and the shelter's version gives %v", c, row, err)
		}
		if check(centre.rule(1, call.Decision{State: call.Closed, Seen: row.Version})); centre.read(1).Conflict || centre.read(1).State != call.Closed {
			t.Errorf("%+v cannot be settled: %+v", c, centre.read(1))
		}
	}
}

func TestAReplyToALateClosingReopensItsRow(t *testing.T) {
	d := newDesk(t)
	d.deliver(d.says("ana", call.Danger, "we are trapped", "12 elm"))
	closedAt := noon.Add(4 * time.Hour)
	must(d.Decide(t.Context(), call.Decision{ID: "C-p1-1", State: call.Closed, By: "ops"}, closedAt))
	reply := d.says("ana", call.FollowUp, "wrong house", "")
	reply.Language, reply.Received = call.Familiar, closedAt.Add(time.Minute)
	if d.deliver(reply); d.read(1).State != call.Open {
		t.Error("the board is", d.board())
	}
}

func TestABusySendersDyingPersonIsNotListedLast(t *testing.T) {
	d := newDesk(t)
	for n := range 20 {
		c := d.says("volunteer", call.Danger, "a household", fmt.Sprint(n, " elm"))
		if c.Flood = true; n >= 10 {
			c.Plight.Signs = plight.Dying
		}
		d.deliver(c)
	}
	if !d.read(10).Flood || d.read(11).Flood || !d.read(20).Flood {
		t.Error("the board is", d.board())
	}
}

func TestAPleaThatArrivesAfterTheClosingLeavesItsAddressInSight(t *testing.T) {
	d, wrong := newDesk(t), errors.New("no open row has the address")
	first, graver := d.says("ana", call.Danger, "we are trapped", "12 elm"), d.says("ana", call.Danger, "my father is not breathing", "")
	d.deliver(first)
	must(d.Decide(t.Context(), call.Decision{ID: "C-p1-1", State: call.Closed, By: "ops"}, noon.Add(time.Minute)))
	d.deliver(graver)
	for _, row := range d.rows() {
		if row.State == call.Open && row.Name == first.Place {
			wrong = nil
		}
	}
	if wrong != nil {
		t.Error(wrong)
	}
}
