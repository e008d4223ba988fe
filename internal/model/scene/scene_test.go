package scene_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/scene"
	"crest/internal/model/scene/scenetest"
)

// decide returns the nth decision, which covers all that a row has. Its maker saw those up to after.
func decide(n, after uint64, row *scene.Whole, state call.State) call.Effect {
	cover := call.Cover{State: state}
	for _, it := range row.History {
		cover.Seen = append(cover.Seen, it.Ref)
	}
	return call.Effect{Key: n, Order: uint64(scenetest.Noon.Add(100*time.Hour).UnixMilli()) + n, After: uint64(scenetest.Noon.Add(100*time.Hour).UnixMilli()) + after, Covers: []call.Cover{cover}}
}

// Sites that each have some of the messages close some of their rows. Then all is merged.
func TestARowIsOpenExactlyIfItHasAMessageThatNoClosingCovers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		readings, covered := scenetest.Readings(t), map[call.Ref]bool{}
		var closings []call.Effect
		for range 3 {
			some := rapid.Permutation(readings).Draw(t, "a site's")[rapid.IntRange(0, len(readings)).Draw(t, "lacking"):]
			for _, row := range scene.Rows(some, nil) {
				if rapid.Bool().Draw(t, "closes") {
					closings = append(closings, decide(uint64(len(closings)+1), 0, row, call.Closed))
					for _, it := range row.History {
						covered[it.Ref] = true
					}
				}
			}
		}
		rows := scene.Rows(readings, closings)
		for _, row := range rows {
			if open := slices.ContainsFunc(row.History, func(it scene.Item) bool { return !covered[it.Ref] }); open != (row.State() == call.Open) {
				t.Fatalf("the row is %s: %+v", row.State(), row)
			}
		}
		if again := scene.Rows(rapid.Permutation(readings).Draw(t, "order"), rapid.Permutation(closings).Draw(t, "order of closings")); !reflect.DeepEqual(again, rows) {
			t.Fatalf("in another order the rows are %s, and not %s", summary(again), summary(rows))
		}
	})
}

func TestEveryPleaAndEveryWordOfACallerIsInOneRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		readings, shown := scenetest.Readings(t), map[call.Ref]int{}
		for _, row := range scene.Rows(readings, nil) {
			for _, it := range row.History {
				if shown[it.Ref]++; shown[it.Ref] > 1 {
					t.Fatalf("one decision would close %+v in two rows", it)
				}
			}
		}
		for _, m := range readings {
			filed, apart := shown[call.Ref{Key: m.Key}] > 0, shown[call.Ref{Key: m.Key, As: call.Apart}] > 0
			if m.Says == call.Danger && !filed || m.Says == call.FollowUp && !filed && !apart {
				t.Fatalf("%+v is in no row", m)
			}
		}
	})
}

// Households share devices and cloudlets. Each message gives any of its own household's address, phone and pin.
func TestNoRowMixesTwoHouseholds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sent []scene.Message
		houseOf, lastOf := map[uint64]int{}, map[int]uint64{}
		for n := range rapid.IntRange(2, 25).Draw(t, "messages") {
			house := rapid.IntRange(0, 5).Draw(t, "household")
			m := from(fmt.Sprint("device-", house/3), n+1, call.FollowUp, fmt.Sprint("words ", n))
			if m.Producer = rapid.SampledFrom([]string{"p1", "p2"}).Draw(t, "cloudlet"); lastOf[house] == 0 || rapid.Bool().Draw(t, "a plea") {
				m.Says = call.Danger
			}
			if rapid.Bool().Draw(t, "address") {
				m = at(fmt.Sprint(house, " elm"), m)
			}
			if rapid.Bool().Draw(t, "phone") {
				m.Contact = fmt.Sprint("555 010", house)
			}
			if rapid.Bool().Draw(t, "pin") {
				m.At, m.PrecisionM = geo.FromDegrees(29, -90).Move(int64(house*200), 0), 10
			}
			if rapid.IntRange(0, 3).Draw(t, "corrects") == 3 {
				m.Corrects = lastOf[house]
			}
			sent, houseOf[m.Key], lastOf[house] = append(sent, m), house, m.Key
		}
		come := rapid.Permutation(sent).Draw(t, "order")[rapid.IntRange(0, len(sent)-1).Draw(t, "lacking"):]
		for _, row := range scene.Rows(come, nil) {
			shaping := []uint64{row.Named, row.Contact}
			if !row.Near { // a row without a call or a pin is shown where its device has called from
				shaping = append(shaping, row.Placed)
			}
			for _, it := range row.History {
				if it.Says == call.Danger {
					shaping = append(shaping, it.Key)
				}
			}
			if slices.ContainsFunc(shaping, func(key uint64) bool { return key != 0 && houseOf[key] != houseOf[row.Head] }) {
				t.Fatalf("two households are in %+v", row)
			}
		}
	})
}

// from returns a message that was written at p1, some seconds after noon, which is also its key and ID.
func from(reporter string, second int, says call.Word, text string) scene.Message {
	n := uint64(second)
	return scene.Message{Producer: "p1", Call: call.Call{Seq: n, Key: n, ID: call.ShortID(n), Received: scenetest.Noon.Add(time.Duration(second) * time.Second), Says: says, Reporter: reporter, Text: text}}
}

func at(house string, m scene.Message) scene.Message {
	m.House, m.Place = house, house
	return m
}

func with(m scene.Message, change func(*scene.Message)) scene.Message {
	change(&m)
	return m
}

// summary gives each row's state, place, contact and number of messages.
func summary(rows []*scene.Whole) string {
	var lines []string
	for _, row := range rows {
		line := fmt.Sprintf("%.3s|%s|%s|%d", row.State(), row.Heading.Place, row.Heading.Contact, row.Items)
		if row.Cleared == row.Reporters {
			line += " clear"
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, ", ")
}

func TestWhichRowsSomeMessagesMake(t *testing.T) {
	const day = 24 * 3600
	plea := from("a", 10, call.Danger, "trapped")
	phone := func(m *scene.Message) { m.Contact = "504 555 0101" }
	elsewhere := func(m *scene.Message) { m.Producer, m.CorrectsID, m.Stray = "p2", 10, true }
	onlooker := func(m *scene.Message) {
		m.Name, m.Place, m.At, m.PrecisionM = "school", "school", geo.FromDegrees(29, -90), 10
	}
	type messages = []scene.Message
	for name, c := range map[string]struct {
		sent messages
		want string
	}{
		"an address just before its plea": {messages{at("40 tern", from("a", 9, call.FollowUp, "part 2")), plea}, "ope|||2, ope|40 tern||1"},
		"good news just before a plea":    {messages{from("a", 9, call.AllClear, "safe"), plea}, "ope|||2"},
		"a new name, with the address and the phone": {
			messages{with(at("12 elm", plea), phone), with(at("12 elm", from("b", 20, call.FollowUp, "nobody has come")), phone)}, "ope|12 elm|504 555 0101|2"},
		"a new name, with the address alone": {messages{at("12 elm", plea), at("12 elm", from("b", 20, call.FollowUp, "nobody has come"))}, "ope|12 elm||1, ope|12 elm||1"},
		"a new name, with another flat": {
			messages{with(at("12 elm", plea), phone), with(with(at("12 elm", from("b", 20, call.FollowUp, "hello")), phone), func(m *scene.Message) { m.Unit = "2" })},
			"ope|12 elm|504 555 0101|1, ope|12 elm|504 555 0101|1"},
		"a correction at another cloudlet, a day later": {messages{at("12 elm", plea), with(at("21 elm", from("a", day, call.FollowUp, "sorry")), elsewhere)}, "ope|21 elm||2"},
		"a withdrawal there":                            {messages{plea, with(from("a", day, call.TakenBack, ""), elsewhere)}, "ope|||2 clear"},
		"a correction there of what is no call":         {messages{with(at("21 elm", from("a", 20, call.FollowUp, "a tree")), elsewhere)}, ""},
		"a withdrawal of an ID that two calls bear": {
			messages{plea, with(from("a", 11, call.Danger, "help"), func(m *scene.Message) { m.Producer, m.ID = "p3", 10 }), with(from("a", 20, call.TakenBack, ""), elsewhere)}, "ope|||1, ope|||2"},
		"one of those who repeat a call says more": {
			messages{with(plea, onlooker), with(from("b", 11, call.Danger, "trapped"), onlooker), with(from("c", 12, call.Danger, "trapped"), onlooker), from("a", 13, call.FollowUp, "hurry")},
			"ope|school||2, ope|school||2"},
		"a stranger repeats words that were taken back": {
			messages{with(plea, onlooker), with(from("a", 11, call.TakenBack, ""), func(m *scene.Message) { m.Corrects = 10 }), with(from("b", 12, call.Danger, "trapped"), onlooker)},
			"ope|school||2 clear, ope|school||1"},
	} {
		if got := summary(scene.Rows(c.sent, nil)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestACorrectionKeepsTheTimeOfItsCall(t *testing.T) {
	plea := at("12 elm", from("a", 1, call.Danger, "trapped"))
	row := scene.Rows([]scene.Message{plea, with(at("21 elm", from("a", 900, call.Danger, "trapped")), func(m *scene.Message) { m.Corrects = 1 })}, nil)[0]
	if !row.Heading.Received.Equal(plea.Received) || row.Heading.Place != "21 elm" {
		t.Errorf("the row is headed by %+v", row.Heading)
	}
}

func TestWhichOfTwoDecisionsStands(t *testing.T) {
	const open, acknowledged, closed = call.Open, call.Acknowledged, call.Closed
	sent := []scene.Message{from("a", 1, call.Danger, "trapped")}
	row := scene.Rows(sent, nil)[0]
	for _, c := range []struct{ first, second, unseen call.State }{
		{closed, acknowledged, closed}, {acknowledged, closed, closed}, {open, closed, open}, {closed, open, open}, {open, acknowledged, open},
	} {
		state := func(after uint64) call.State {
			return scene.Rows(sent, []call.Effect{decide(2, after, row, c.second), decide(1, 0, row, c.first)})[0].State()
		}
		if state(1) != c.second || state(0) != c.unseen {
			t.Errorf("%+v: it is %s if the second saw the first, and else %s", c, state(1), state(0))
		}
	}
}
