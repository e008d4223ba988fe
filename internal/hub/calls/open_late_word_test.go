package calls

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// closedWhileAWordWaits returns an index in which Boat 3 has had Ana's call, and her word that waits at another cloudlet.
func closedWhileAWordWaits(db store) (*draftIndex, call.Call) {
	x := newDraftIndex(db)
	r := x.plead(1, 1, "ana", "#1 oak")
	d := &call.Decision{ID: r.ID, State: call.Closed, Owner: new("Boat 3")}
	d.Effect, _ = x.effectOf(d, r.number(), noon.Add(time.Hour))
	x.take(&call.Entry{Format: call.Format, Decision: d})
	word := call.Call{Seq: 1, Origin: report.OriginID{Producer: "p2", Boot: 1, Counter: 1}, Received: noon.Add(10 * time.Minute), Reporter: "ana", Says: call.FollowUp}
	word.Key, word.Text = call.KeyOf(word.Origin), "the gate code is 4417"
	return x, word
}

func TestACallThatALateWordReopensKeepsItsTeam(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	lacksItsTeam := func(x *draftIndex) error {
		rows := x.asRead()
		for _, row := range rows {
			if len(rows) != 1 || row.Name != "#1 oak" {
				t.Fatalf("the rows are %+v", rows)
			}
			if row.Owner == "Boat 3" {
				return nil
			}
		}
		return errors.New("the reopened call has no team")
	}
	ended, word := closedWhileAWordWaits(db)
	switched := noon.Add(2 * time.Hour)
	next := ended.switchedAt(db, switched)
	next.take(deliveryOf(word, switched))
	for _, r := range next.recalls() {
		next.take(&call.Entry{Format: call.Format, Restored: switched, Recalls: []uint64{r.Key}, Quotes: ended.leftBehind(r, false).Quotes})
	}
	ended.take(deliveryOf(word, time.Time{}))
	must(lacksItsTeam(ended))
	knownbug.Always(t, "late-word-reopens-a-bare-call", lacksItsTeam(next))
}
