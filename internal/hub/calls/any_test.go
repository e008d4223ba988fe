package calls

import (
	"fmt"
	"math"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/call"
	"crest/internal/model/geo"
)

// An entry that the sorter cannot take would stop the calls at every hub, whatever a cloudlet had meant by it.
func TestAnyEntriesSortIntoRowsThatAddUp(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		// Nothing is written, so each run begins with an empty index.
		s := sorter{index{db, map[string][]byte{}}, &head{}}
		old, news := rapid.IntRange(0, 20).Draw(t, "of format 4"), map[string]bool{}
		for n := range rapid.IntRange(1, 60).Draw(t, "entries") {
			e, c := &call.Entry{}, anyCall(t, uint64(n+1))
			if n >= old {
				e.Format = call.Format
				news[fmt.Sprint(c.Key)] = c.Says == call.Danger || c.Says == call.FollowUp
			}
			e.Deliveries = []call.Delivery{{Producer: rapid.SampledFrom([]string{"p1", "p2"}).Draw(t, "producer"), Batch: call.Batch{Calls: []call.Call{c}}}}
			if rapid.Bool().Draw(t, "decides") {
				e.Decision = &call.Decision{ID: fmt.Sprint("C-p1-", rapid.IntRange(1, n+1).Draw(t, "row")), State: rapid.SampledFrom(lineStates).Draw(t, "state")}
			}
			s.take(e)
			if f := s.find(c.Key); news[fmt.Sprint(c.Key)] && (f == nil || f.scene.State != call.Open && !c.Crowd) {
				t.Fatalf("%+v is in no open row", c)
			}
		}
		var counts Counts
		for number := range s.head.Scenes {
			sc := s.scene(number + 1)
			row := s.rowOf(sc, math.MaxInt, math.MaxInt)
			if s.get(sc.lineKey()) == nil || row.Cleared < 0 || sc.Standing < 0 || row.Reporters < 1 {
				t.Fatalf("the scene is %+v", sc)
			}
			*map[call.State]*int{call.Open: &counts.Open, call.Acknowledged: &counts.Acknowledged, call.Closed: &counts.Closed}[row.State]++
			counts.Calls += row.Calls
		}
		counts.Flood, counts.Version = s.head.Counts.Flood, s.head.Counts.Version
		if counts != s.head.Counts {
			t.Fatalf("the rows add up to %+v, and the counts are %+v", counts, s.head.Counts)
		}
	})
}

func anyCall(t *rapid.T, seq uint64) call.Call {
	text := func(name string, values ...string) string { return rapid.SampledFrom(append(values, "")).Draw(t, name) }
	rarely := func(name string) bool { return rapid.IntRange(0, 4).Draw(t, name) == 4 }
	c := call.Call{
		Seq: seq, Key: seq, Received: noon, Says: call.Word(max(rapid.IntRange(-4, int(call.FollowUp)).Draw(t, "says"), 0)),
		Reporter: text("reporter", "a", "b"), Text: text("text", "help", "hurry"), Contact: text("contact", "", "1", "2"),
		Crowd: rarely("crowd"), Flood: rarely("flood"), Aside: rarely("aside"), Indirect: rarely("indirect"), Event: rapid.Uint64Range(0, 2).Draw(t, "event"),
	}
	c.House, c.Name = text("house", "", "#1 oak", "#2 oak"), text("name", "school")
	c.At, c.PrecisionM = geo.FromDegrees(29, -90).Move(rapid.Int64Range(0, 100).Draw(t, "metres"), 0), rapid.SampledFrom([]int32{0, 10, 200}).Draw(t, "precision")
	if rarely("corrects") {
		c.Corrects = rapid.Uint64Range(1, seq).Draw(t, "corrected")
	}
	if rarely("folded") {
		c.More, c.Others, c.Senders = 3, 2, []uint64{call.SenderKey("b")}
	}
	return c
}
