package calls

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

func TestACrowdWithNoEventYetTakesNoNeighbour(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	for n := range 20 {
		d.deliver(d.from(fmt.Sprint("onlooker-", n), int64(n)))
	}
	d.deliver(d.from("next door", 65), d.from("one more", -25))
	if rows := d.rows(); len(rows) != 22 {
		t.Errorf("22 senders have the rows %s", d.board())
	}
}

// The model: a crowd has as many calls and reporters as there are different witnesses in its messages, however those overlap.
func TestACrowdCountsEachWitnessOnceInAnyOrder(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		witness := func(n uint64) scene.Message {
			m := scene.Message{Producer: "p1", Call: call.Call{
				Seq: n, Origin: report.OriginID{Producer: "p1", Boot: 1, Counter: n}, Received: noon.Add(time.Duration(n) * time.Second), Text: "people are trapped", Event: 7, Crowd: true,
			}}
			if m.Key, m.Name, m.PrecisionM = call.KeyOf(m.Origin), "school", 10; n%3 != 0 {
				m.Reporter = fmt.Sprint("onlooker-", n)
			}
			return m
		}
		readings, come := []scene.Message{witness(1)}, map[uint64]bool{1: true}
		for _, fold := range rapid.SliceOfN(rapid.SliceOfNDistinct(rapid.Uint64Range(2, 9), 1, 5, rapid.ID), 1, 8).Draw(t, "folds") {
			m := witness(fold[0])
			for _, n := range fold[1:] {
				if other := witness(n); other.Reporter == "" {
					m.Nameless = append(m.Nameless, other.Origin)
				} else {
					m.Named, m.Senders = append(m.Named, other.Origin), append(m.Senders, call.SenderKey(other.Reporter))
				}
			}
			m.More, m.Others = len(fold)-1, len(fold)-1
			m.Crowd = m.More > 0 || rapid.Bool().Draw(t, "its cloudlet knew the event")
			for _, n := range fold {
				come[n] = true
			}
			readings = append(readings, m)
		}
		x := newDraftIndex(db)
		for _, m := range rapid.Permutation(readings).Draw(t, "order") {
			x.take(entryOf(m))
		}
		x.checkAgainst(t, readings, nil)
		if rows := x.rows(); len(rows) != 1 || rows[0].Calls != len(come) || rows[0].Reporters != len(come) {
			t.Fatalf("%d witnesses make %d rows, the first %+v", len(come), len(rows), rows[0].Row)
		}
	})
}
