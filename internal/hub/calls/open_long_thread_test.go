package calls

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// A device pleads for many houses, and then says that the first is safe.
func TestAnAllClearReachesItsCallAfterHundredsOfOthers(t *testing.T) {
	missesItsCall := func(pleas uint64) error {
		db := check(openStore(t.TempDir()))
		defer db.Close()
		x, all := newDraftIndex(db), make([]call.Call, pleas+1)
		for i := range all {
			seq := uint64(i + 1)
			c := call.Call{Seq: seq, Origin: report.OriginID{Producer: "p1", Boot: 1, Counter: seq}, Received: noon.Add(time.Duration(seq) * time.Second), Reporter: "ana", Text: "help"}
			c.Key, c.House, c.Place = call.KeyOf(c.Origin), fmt.Sprint("#", i%int(pleas)+1, " oak"), fmt.Sprint(i%int(pleas)+1, " Oak")
			all[i] = c
		}
		allClear := &all[pleas]
		allClear.Says, allClear.Text, allClear.Ends = call.AllClear, "safe now", []uint64{all[0].Key}
		x.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: all, Through: call.Mark{Seq: pleas + 1}}}}})
		if r := x.rowWith(call.Ref{Key: allClear.Key}); r == nil || r.ID != x.rowWith(call.Ref{Key: all[0].Key}).ID {
			return errors.New("the all-clear is not in its call's row")
		}
		return nil
	}
	if err := missesItsCall(10); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "all-clear-misses-a-call-500-back", missesItsCall(fullThread+1))
}
