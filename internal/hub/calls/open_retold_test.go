package calls

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// Ruiz has seen version 2 of a row, whose second step the restore lost. The caller's next word is version 2 again.
func TestAVersionThatARestoreLostClosesNothingAfterASwitch(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x, restored := newDraftIndex(db), noon.Add(10*time.Minute)
	x.plead(1, 1, "bo", "#40 oak")
	later := call.Call{Seq: 2, Origin: report.OriginID{Producer: "p1", Boot: 1, Counter: 2}, Received: restored.Add(time.Minute), Reporter: "bo", Text: "He is not breathing"}
	later.Key, later.House, later.Place = call.KeyOf(later.Origin), "#40 oak", "#40 oak"
	x.take(deliveryOf(later, restored))
	isTaken := func(in *draftIndex) error {
		if !new(Register).isDoubted(t.Context(), in.rows()[0], &call.Decision{State: call.Closed, Seen: 2, SeenOf: new(uint64(0))}) {
			return errors.New("her closing is taken")
		}
		return nil
	}
	must(isTaken(x))
	knownbug.Always(t, "lost-version-passes-a-switch", isTaken(x.switchedAt(db, restored.Add(time.Hour))))
}
