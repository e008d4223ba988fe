package calls

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestADiskThatIsLostLaterGivesNoEarlierOperationsIDAgain(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	closed := x.plead(1, 1, "ana", "#1 oak")
	x.close(closed)
	next, _ := x.switched(db, Choice{})
	next, _ = next.switched(db, Choice{})
	if next.plead(1, 2, "ben", "#2 oak").ID == closed.ID {
		t.Fatalf("%s was Ana's, and is Ben's", closed.ID)
	}
}

func TestACopyOfAClosedCallStaysClosedInALaterOperationUntilItsSenderWrites(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	closed := x.plead(1, 1, "ana", "#1 oak")
	x.close(closed)
	copied := x.storedMessage(x.rowByID(hashOf(closed.ID)).First).Call
	next, _ := x.switched(db, Choice{})
	next, _ = next.switched(db, Choice{})
	carry := func(c call.Call) map[string]Row {
		next.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "carrier", Batch: call.Batch{Calls: []call.Call{c}}}}})
		return next.asRead()
	}
	if open := carry(copied); len(open) > 0 {
		t.Fatalf("the copy opens %+v", open)
	}
	word := call.Call{Seq: 2, Origin: report.OriginID{Producer: "p1", Boot: 1, Counter: 2}, Received: copied.Received.Add(1e9), Reporter: "ana", Text: "the gate code is 4417", Says: call.FollowUp}
	word.Key = call.KeyOf(word.Origin)
	open := carry(word)
	for _, row := range open {
		if row.Name == "#1 oak" && len(open) == 1 {
			return
		}
	}
	t.Fatalf("her unheard word leaves %+v", open)
}

func TestAClosedWordThatACutOffHubBringsAfterASwitchOpensNoRow(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	plea := x.plead(1, 1, "ana", "#1 oak")
	word := call.Call{Seq: 1, Origin: report.OriginID{Producer: "p2", Boot: 1, Counter: 1}, Received: noon.Add(time.Minute), Reporter: "ana", Text: "We are safe now", Says: call.FollowUp}
	word.Key = call.KeyOf(word.Origin)
	x.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "p2", Batch: call.Batch{Calls: []call.Call{word}, Through: call.Mark{Seq: 1}}}}})
	x.close(x.rowByID(hashOf(plea.ID)))
	next, _ := x.switched(db, Choice{})
	next.take(&call.Entry{Format: call.Format, Quotes: []*call.Quote{call.QuoteOf("p2", word)}})
	if open := next.asRead(); len(open) > 0 {
		t.Fatalf("it opens %+v", open)
	}
}

// A cloudlet sends a caller's recent words with her next plea, and a closed plea with a word that the hubs lack.
func TestAClosedWordThatItsCloudletSendsAgainOpensNothingAndClosesNothing(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	wordAt := func(seq uint64, house string) call.Call {
		c := call.Call{Seq: seq, Origin: report.OriginID{Producer: "p1", Boot: 1, Counter: seq}, Received: noon.Add(time.Duration(100+seq) * time.Second), Reporter: "ana"}
		c.Key, c.Text, c.Says, c.House, c.Place = call.KeyOf(c.Origin), "I feel dizzy", call.FollowUp, house, house
		return c
	}
	possible := wordAt(1, "#16 ash")
	possible.PleaChance, possible.Kind = call.MostPleaChance, call.DoubtfulKind
	for name, c := range map[string]struct {
		closed call.Call
		pleas  [2]uint64
	}{"a possible plea before a new call": {possible, [2]uint64{0, 2}}, "a word after a call that comes again": {wordAt(2, ""), [2]uint64{1, 1}}} {
		x, switched := newDraftIndex(db), noon.Add(2*time.Hour)
		if c.pleas[0] != 0 {
			x.plead(c.pleas[0], 1, "ana", "#90 oak")
		}
		x.take(deliveryOf(c.closed, time.Time{}))
		x.close(x.rows()[0])
		next := x.switchedAt(db, switched)
		plea := wordAt(c.pleas[1], "#90 oak")
		plea.Says = call.Danger
		next.take(deliveryOf(c.closed, switched))
		if next.take(deliveryOf(plea, switched)); !slices.Equal(openHouses(next), []string{"#90 oak"}) {
			t.Errorf("%s leaves %q open", name, openHouses(next))
		}
	}
}
