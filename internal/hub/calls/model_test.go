package calls

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// story is a plain model of one household's row. It is told the messages in the order in which
// they were written, and shares no code with package scene.
type story struct {
	house    string
	messages []scene.Message
	// pleas has the texts of those that stand, by their keys, and calls counts all that were made.
	pleas            map[uint64]string
	calls            int
	roamed, allClear bool
}

// write adds the fleet's nth message. Two households share each device.
func (s *story) write(t *rapid.T, n uint64, device int) {
	m := scene.Message{Producer: "home", Call: call.Call{
		Seq: n, Key: n, ID: call.ShortID(n), Received: noon.Add(time.Duration(n) * time.Minute),
		Reporter: fmt.Sprint("device-", device), Text: fmt.Sprint("words ", n), Where: call.Where{Place: s.house, House: s.house},
	}}
	acts := []string{"pleads"}
	if len(s.messages) > 0 {
		acts = append(acts, "adds", "is safe")
	}
	if len(s.pleas) > 0 {
		acts = append(acts, "corrects", "withdraws")
	}
	act := rapid.SampledFrom(acts).Draw(t, "act")
	if act == "corrects" || act == "withdraws" {
		standing := slices.DeleteFunc(slices.Clone(s.messages), func(m scene.Message) bool { return s.pleas[m.Key] == "" })
		m.Corrects = rapid.SampledFrom(standing).Draw(t, "target").Key
		if delete(s.pleas, m.Corrects); rapid.Bool().Draw(t, "at another cloudlet") {
			m.Producer, m.Corrects, m.CorrectsID, s.roamed = "shelter", 0, call.ShortID(m.Corrects), true
		}
	}
	switch act {
	case "pleads", "corrects":
		s.pleas[n], s.calls, s.allClear = m.Text, s.calls+1, false
	case "adds":
		m.Says, s.allClear = call.FollowUp, false
	case "is safe":
		m.Says, s.allClear = call.AllClear, !s.roamed
	case "withdraws":
		m.Says, m.Text, m.Where, s.allClear = call.TakenBack, "", call.Where{}, len(s.pleas) == 0
	}
	m.Origin = report.OriginID{Producer: m.Producer, Boot: 1, Counter: n}
	s.messages = append(s.messages, m)
}

func (s *story) check(t *rapid.T, rows []Row, closed map[uint64]bool) {
	i := slices.IndexFunc(rows, func(row Row) bool { return row.Name == s.house })
	if i < 0 {
		t.Fatalf("%s has no row", s.house)
	}
	row, state := rows[i], call.Closed
	var got, want []uint64
	for _, past := range slices.Backward(row.History) {
		if past.Message != nil {
			got = append(got, past.Seq)
		}
	}
	headStands := len(s.pleas) == 0
	for _, m := range s.messages {
		if want = append(want, m.Seq); !closed[m.Key] {
			state = call.Open
		}
		headStands = headStands || s.pleas[m.Key] == row.Text
	}
	sameSums := row.State == state && row.Calls == s.calls && row.AllClear == s.allClear
	if !sameSums || !slices.Equal(got, want) || !headStands || !row.Received.Equal(s.messages[0].Received) {
		t.Fatalf("the row is %+v with %v, and should be %s with %v, of %+v", row, got, state, want, s)
	}
}

// Messages come in any order, some twice and some also as carried copies, while commanders close what they see.
func TestRowsAreThoseOfAPlainModelInAnyOrderOfArrival(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		stories := map[int]*story{}
		var arrivals []scene.Message
		for n := range rapid.Uint64Range(1, 30).Draw(t, "messages") {
			h := rapid.IntRange(0, 3).Draw(t, "household")
			if stories[h] == nil {
				stories[h] = &story{house: fmt.Sprint(h, " elm"), pleas: map[uint64]string{}}
			}
			stories[h].write(t, n+1, h/2)
			m := stories[h].messages[len(stories[h].messages)-1]
			carried := m
			carried.Producer = "carrier"
			arrivals = append(arrivals, []scene.Message{m, carried, m}[:rapid.IntRange(1, 3).Draw(t, "copies")]...)
		}
		x, closed := newDraftIndex(db), map[uint64]bool{}
		for i, m := range rapid.Permutation(arrivals).Draw(t, "order") {
			x.take(entryOf(m))
			if rows := x.rows(); len(rows) > 0 && rapid.Bool().Draw(t, "closes") {
				r := rapid.SampledFrom(rows).Draw(t, "row")
				for it := range x.items(r, false) {
					closed[it.Key] = closed[it.Key] || it.As == call.Filed // closing a word that has come before its call closes no call
				}
				d := &call.Decision{ID: r.ID, State: call.Closed, Seen: r.Version}
				d.Effect, _ = x.effectOf(d, uint64(i+1), noon.Add(time.Hour))
				x.take(&call.Entry{Format: call.Format, Decision: d})
			}
		}
		var rows []Row
		for _, r := range x.rows() {
			rows = append(rows, x.present(r, math.MaxInt, math.MaxInt))
		}
		if len(rows) != len(stories) {
			t.Fatalf("%d households have %d rows: %+v", len(stories), len(rows), rows)
		}
		for _, s := range stories {
			s.check(t, rows, closed)
		}
	})
}
