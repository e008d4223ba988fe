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
		checkSums(t, s)
	})
}

// Some messages are held, and come again with what they correct. Others come before their calls, or twice.
func TestMessagesThatAreSortedAgainAddUpToo(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		s := sorter{index{db, map[string][]byte{}}, &head{}}
		deliver := func(c call.Call) {
			s.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: []string{"p1", "p2"}[c.Key%3/2], Batch: call.Batch{Calls: []call.Call{c}}}}})
		}
		var logged, again []call.Call
		for n := range rapid.IntRange(1, 30).Draw(t, "messages") {
			c := anyCall(t, uint64(n+1))
			if n > 0 && rapid.Bool().Draw(t, "a correction") {
				target := rapid.SampledFrom(logged).Draw(t, "target")
				c.Corrects, c.Reporter = target.Key, target.Reporter
			}
			logged, again = append(logged, c), append(again, c)
			switch rapid.IntRange(0, 4).Draw(t, "fate") {
			case 0:
				c.Seq, c.Corrects = 0, 0
			case 1:
				c.Seq = 0
			case 2:
				continue
			}
			if deliver(c); rapid.IntRange(0, 5).Draw(t, "the log is back") == 0 {
				for ; len(again) > 0; again = again[1:] {
					deliver(again[0])
				}
			}
		}
		for _, c := range logged {
			deliver(c)
			if isNews := c.Says == call.Danger || c.Says == call.FollowUp; isNews && s.find(c.Key) == nil {
				t.Fatalf("%+v is in no row", c)
			}
		}
		checkSums(t, s)
	})
}

func checkSums(t *rapid.T, s sorter) {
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

func TestAStrangerEchoesARowWhoseOnlyWordsWereTakenBack(t *testing.T) {
	s := sorter{index{check(openStore(t.TempDir())), map[string][]byte{}}, &head{}}
	defer s.stored.Close()
	d, school := &desk{}, func(c *call.Call) { c.Name = "lincoln school" }
	first := d.from("a", 0, school)
	for _, c := range []call.Call{
		first, d.from("a", 0, func(c *call.Call) { c.Text, c.Bare = "", true }),
		d.from("a", 0, func(c *call.Call) { c.Says, c.Text, c.Corrects = call.TakenBack, "", first.Key }), d.from("b", 0, school),
	} {
		s.takeCall("p1", &c)
	}
	if s.head.Scenes != 2 {
		t.Errorf("there are %d rows", s.head.Scenes)
	}
}
