package calls

import (
	"testing"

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
