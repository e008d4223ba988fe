package calls

import (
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
