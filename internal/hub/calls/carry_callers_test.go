package calls

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// switchedAt is switched, with the time that the ledger gives a journal's first entries.
func (x *draftIndex) switchedAt(db store, at time.Time) *draftIndex {
	next := newDraftIndex(db)
	for _, e := range x.unfinished(Choice{UnheardSince: map[string]time.Time{"p2": noon}}).Journal(at) {
		stored := &call.Entry{Format: call.Format, Restored: at}
		must(json.Unmarshal(check(json.Marshal(e)), stored))
		next.take(stored)
	}
	return next
}

func deliveryOf(c call.Call, restored time.Time) *call.Entry {
	batch := call.Batch{Calls: []call.Call{c}, Through: call.Mark{Seq: c.Seq}}
	return &call.Entry{Format: call.Format, Restored: restored, Deliveries: []call.Delivery{{Producer: c.Origin.Producer, Batch: batch}}}
}

// isAskedFor reports whether a message's cloudlet would send it, once it has named its sender.
func (x *draftIndex) isAskedFor(c *call.Call) bool {
	told := x.formersNamed(call.WriterOf(call.SenderKey(c.Reporter), call.LeastBits), call.LeastBits, c.Received, c.Origin.Producer)
	return len(told) == 2 && !c.Received.Before(told[0].At) && c.Received.Before(told[1].At)
}

func openHouses(x *draftIndex) (houses []string) {
	for row := range maps.Values(x.asRead()) {
		houses = append(houses, row.Name)
	}
	slices.Sort(houses)
	return houses
}

func TestARealCallerIsKnownAfterADrillAlthoughHerCallIsClosed(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	drill := newDraftIndex(db)
	drill.close(drill.plead(1, 1, "ana", "#1 oak"))
	drill.close(drill.plead(2, 1, "actor", "#2 oak"))
	left := drill.unfinished(Choice{IsReal: func(_ string, c *call.Call) bool { return c.Seq == 1 }, AnyWordMayWait: true})
	if !slices.Equal(left.RealCallers, []uint64{call.SenderKey("ana")}) || left.ids.Callers != nil {
		t.Errorf("the real callers are %v, and a word would recall a drill's closed call: %v", left.RealCallers, left.ids.Callers != nil)
	}
}

func TestADenialThatHasComeInItsDrillRecallsNothing(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	drill := newDraftIndex(db)
	drill.take(deliveryOf(line(1, 0, 0, report.NoDrill, func(c *call.Call) { c.DeniesDrill = true }), time.Time{}))
	if storm, _ := drill.switched(db, Choice{IsReal: func(string, *call.Call) bool { return true }}); len(storm.rows()) != 1 || storm.recalls() != nil {
		t.Errorf("the storm has %d rows, and recalls %+v", len(storm.rows()), storm.recalls())
	}
}

func TestAnUpgradedCloudletIsToldOfOnlyAFewClosedCries(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	for seq := range uint64(2 * mostOverlooked) {
		x.close(x.plead(seq+1, 1, fmt.Sprint("caller ", seq), ""))
	}
	x.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Through: call.Mark{Seq: 2 * mostOverlooked}, Plain: true}}}})
	if told := len(x.unfinished(Choice{}).Unsent["p1"]); told != mostOverlooked {
		t.Errorf("it is told of %d", told)
	}
}

func TestALateWordRecallsItsCallWhateverElseItsSenderHas(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	for name, prepare := range map[string]func(*draftIndex, *call.Call){
		"an open row": func(x *draftIndex, _ *call.Call) {
			x.plead(1, 1, "ana", "#77 oak")
			x.close(x.plead(2, 1, "ana", "#25 ash"))
		},
		"an address in the word": func(x *draftIndex, word *call.Call) {
			x.close(x.plead(1, 1, "ana", ""))
			word.Says, word.House = call.Danger, "#25 ash"
		},
		"only a possible plea": func(x *draftIndex, _ *call.Call) {
			x.take(deliveryOf(line(1, 0, 0, "I feel dizzy", func(c *call.Call) { c.Says, c.Kind, c.PleaChance = call.FollowUp, call.DoubtfulKind, 1 }), time.Time{}))
			x.close(x.rows()[0])
		},
	} {
		ended, switched := newDraftIndex(db), noon.Add(2*time.Hour)
		word := call.Call{Seq: 1, Origin: report.OriginID{Producer: "p2", Boot: 1, Counter: 1}, Received: noon.Add(time.Hour), Reporter: "ana", Says: call.FollowUp}
		word.Key = call.KeyOf(word.Origin)
		prepare(ended, &word)
		next := ended.switchedAt(db, switched)
		if next.take(deliveryOf(word, switched)); !next.isAskedFor(&word) || len(next.recalls()) != 1 {
			t.Errorf("with %s, the hubs recall %+v", name, next.recalls())
		}
	}
}

func TestAWordThatWaitsAcrossSwitchesOpensWhatItWouldHaveOpened(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		ended, senders := newDraftIndex(db), []string{"ana", "ben"}
		for i, sender := range senders {
			ended.close(ended.plead(uint64(i+1), 1, sender, "#1 "+sender))
		}
		word := call.Call{Seq: 1, Origin: report.OriginID{Producer: "p2", Boot: 1, Counter: 1}, Text: "the gate code is 4417"}
		word.Key, word.Reporter = call.KeyOf(word.Origin), rapid.SampledFrom(senders).Draw(t, "sender")
		word.Says = rapid.SampledFrom([]call.Word{call.FollowUp, call.Danger}).Draw(t, "says")
		word.Received = noon.Add(time.Duration(rapid.IntRange(0, 239).Draw(t, "minute")) * time.Minute)

		next, switched := ended, word.Received
		for range rapid.IntRange(1, 3).Draw(t, "switches") {
			switched = switched.Add(2 * time.Hour)
			next = next.switchedAt(db, switched)
		}
		had, later := ended.storedMessage(ended.rows()[0].First).Call, word
		if later.Received = switched.Add(time.Minute); !next.isAskedFor(&word) || next.isAskedFor(&had) || next.isAskedFor(&later) {
			t.Fatal("the hubs must ask for the word, and for nothing that they had or that came after the switch")
		}
		if next.take(deliveryOf(word, switched)); rapid.Bool().Draw(t, "a switch comes before the recall") {
			switched = switched.Add(time.Second)
			next = next.switchedAt(db, switched)
		}
		for _, r := range next.recalls() {
			next.take(&call.Entry{Format: call.Format, Restored: switched, Recalls: []uint64{r.Key}, Quotes: ended.leftBehind(r, false).Quotes})
		}
		ended.take(deliveryOf(word, time.Time{}))
		if got, want := openHouses(next), openHouses(ended); !slices.Equal(got, want) || len(got) == 0 || next.recalls() != nil {
			t.Fatalf("it opens %q, and without a switch %q", got, want)
		}
	})
}
