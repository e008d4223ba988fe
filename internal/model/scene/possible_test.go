package scene_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// conversation is what one device writes, and what commanders decide meanwhile.
type conversation struct {
	*rapid.T
	reporter  string
	second    int
	sent      []scene.Message
	decisions []call.Effect
	// forAnother draws whether a plea is about a third person.
	forAnother *rapid.Generator[bool]
}

func newConversation(t *rapid.T) *conversation {
	return &conversation{T: t, forAnother: rapid.Bool(), reporter: rapid.SampledFrom([]string{"phone", call.TextPrefix + "1", report.FormPrefix + "1"}).Draw(t, "device")}
}

// The sorts of message.
const (
	possiblePlea = "possible plea"
	realCall     = "call"
	address      = "address"
	remark       = "remark"
	withdrawal   = "withdrawal"
)

// write adds a message of one of some sorts, at one of some houses.
func (c *conversation) write(houses []string, sorts ...string) *scene.Message {
	c.second += rapid.SampledFrom([]int{1, 20, 50}).Draw(c.T, "pause")
	m, house := from(c.reporter, c.second, call.FollowUp, fmt.Sprint("words ", c.second)), rapid.SampledFrom(houses).Draw(c.T, "house")
	if m.Kind, m.Language = call.DoubtfulKind, call.Familiar; c.reporter == call.TextPrefix+"1" {
		m.Contact = "+15045550100"
	}
	switch sort := rapid.SampledFrom(sorts).Draw(c.T, "sort"); sort {
	case possiblePlea, realCall:
		if rapid.Bool().Draw(c.T, "says where") {
			m = at(house, m)
		}
		if m.PleaChance = 5; c.forAnother.Draw(c.T, "for another") {
			m.Persons = call.Persons{Any: true, Male: true, Nouns: []uint16{1}}
		}
		if sort == realCall {
			m = asCall(m)
		}
	case address:
		m = at(house, m)
		m.OnlyPlaceOrContact = true
	case withdrawal: // of any message but the first
		if len(c.sent) > 1 {
			m.Says, m.Text, m.Corrects = call.TakenBack, "", rapid.SampledFrom(c.sent[1:]).Draw(c.T, "taken back").Key
		}
	}
	c.sent = append(c.sent, m)
	return &c.sent[len(c.sent)-1]
}

func asCall(m scene.Message) scene.Message {
	m.Says, m.Kind, m.PleaChance, m.AboutSenderOnly = call.Danger, "", 0, !m.Persons.Any
	return m
}

func (c *conversation) goOn(houses []string, sorts ...string) {
	for range rapid.IntRange(0, 5).Draw(c.T, "messages") {
		c.write(houses, sorts...)
	}
}

func (c *conversation) rows() []*scene.Whole { return scene.Rows(c.sent, c.decisions) }

// rowOf returns the row that a message has begun.
func (c *conversation) rowOf(key uint64) *scene.Whole {
	rows := c.rows()
	i := slices.IndexFunc(rows, func(row *scene.Whole) bool { return row.First == key })
	if i < 0 {
		c.Fatalf("message %d has no row among %s", key, summary(rows))
	}
	return rows[i]
}

func (c *conversation) decide(row *scene.Whole, state call.State) {
	c.second++
	order := uint64(from("", c.second, 0, "").Received.UnixMilli())
	e := call.Effect{Key: order, Order: order, After: order - 1}
	for _, it := range row.History {
		e.Add(call.Cover{State: state, Incidental: it.Key != row.First && it.Key != row.Named}, it.Ref)
	}
	c.decisions = append(c.decisions, e)
}

// filing gives each row's place and its own messages, but for one.
func filing(rows []*scene.Whole, leftOut uint64) (lines []string) {
	for _, row := range rows {
		line := row.Heading.Place + ":"
		for _, it := range row.History {
			if it.As < call.Mentioned && it.Key != leftOut {
				line += fmt.Sprint(" ", it.Key)
			}
		}
		lines = append(lines, line)
	}
	return slices.Sorted(slices.Values(lines))
}

var twoHouses = []string{"#1 oak", "#2 oak"}

// All pleas have one subject, since a call heads the row of a possible plea that it joins, and that of a call it does not.
func TestAPossiblePleaGathersWhatACallWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newConversation(t)
		c.forAnother = rapid.Just(rapid.Bool().Draw(t, "all for another"))
		c.write(twoHouses, possiblePlea)
		c.goOn(twoHouses, address, remark, realCall, withdrawal)
		possible := c.rows()
		c.sent[0] = asCall(c.sent[0])
		if got, want := filing(possible, 0), filing(c.rows(), 0); !slices.Equal(got, want) {
			t.Fatalf("the rows are %q, and after a call %q", got, want)
		}
		if possible[0].Cleared > 0 {
			t.Fatalf("the plea stands, and the rows are %s", summary(possible))
		}
	})
}

func TestAYesMovesNoMessageAndNoDecision(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newConversation(t)
		c.goOn(twoHouses, address, remark)
		plea := *c.write(twoHouses, possiblePlea)
		c.goOn(twoHouses, address, remark, realCall, possiblePlea)
		c.decide(c.rowOf(plea.Key), call.Acknowledged)
		before, yes := c.rows(), asCall(plea)
		c.second += rapid.SampledFrom([]int{1, 20 * 3600}).Draw(t, "wait")
		yes.Seq, yes.Key, yes.Corrects, yes.Received = uint64(c.second), uint64(c.second), plea.Key, from("", c.second, 0, "").Received
		c.sent = append(c.sent, yes)
		if got, want := filing(c.rows(), yes.Key), filing(before, 0); !slices.Equal(got, want) {
			t.Fatalf("the rows are %q, and were %q", got, want)
		}
		for _, row := range c.rows() {
			if isItsOwn := row.First == plea.Key; isItsOwn && (row.Calls == 0 || row.State() != call.Open) || isItsOwn != (len(row.Decisions) == 1) {
				t.Fatalf("after the yes, a row is %+v", row)
			}
		}
	})
}

// Whatever follows is in the row of the team, or in another that is listed among the calls and has no team.
func TestAPossiblePleaWithATeamIsFollowedAndKeepsThatToItself(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newConversation(t)
		c.write(twoHouses, possiblePlea).Unfollowed = rapid.Bool().Draw(t, "before an upgrade")
		plea := c.sent[0]
		c.decide(c.rowOf(plea.Key), call.Acknowledged)
		c.goOn(twoHouses, address, remark, realCall, possiblePlea)
		if !plea.Unfollowed && rapid.Bool().Draw(t, "an earlier call comes late") {
			c.sent = append(c.sent, with(asCall(at("#9 elm", plea)), func(m *scene.Message) {
				m.Producer, m.Key, m.Received = "p2", 9999, m.Received.Add(-time.Minute)
				m.AboutSenderOnly = false
			}))
		}
		taken, listed := c.rowOf(plea.Key), map[uint64]bool{}
		for _, row := range c.rows() {
			if row.First != plea.Key && len(row.Decisions) > 0 {
				t.Fatalf("the team has gone to %+v", row)
			}
			for _, it := range row.History {
				listed[it.Key] = listed[it.Key] || row.Calls > 0 || row.Vouched || row.First == plea.Key
			}
		}
		for _, m := range c.sent {
			isInTaken := slices.ContainsFunc(taken.History, func(it scene.Item) bool { return it.Key == m.Key && it.Says == call.Danger })
			isAnothers := m.House != cmp.Or(taken.Heading.House, m.House) && m.House != "" || m.Persons.Any && m.House != taken.Heading.House
			if !listed[m.Key] || isInTaken && isAnothers {
				t.Fatalf("%+v is wrongly placed in %q", m, filing(c.rows(), 0))
			}
		}
	})
}

func TestANewEmergencyHasNothingOfYesterdaysRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, yesterdays := newConversation(t), []string{"#9 elm"}
		first := *c.write(yesterdays, possiblePlea, realCall)
		c.goOn(yesterdays, address, remark)
		if first.Says == call.Danger || rapid.Bool().Draw(t, "somebody closes it") {
			for _, row := range c.rows() {
				c.decide(row, call.Closed)
			}
		}
		before, old := c.rows(), len(c.sent)
		c.second += 20 * 3600
		c.goOn(twoHouses, address, remark)
		c.write(twoHouses, possiblePlea, realCall)
		c.goOn(twoHouses, address, remark, realCall)
		rows := c.rows()
		if got, want := summary(rows[:len(before)]), summary(before); got != want {
			t.Fatalf("yesterday's rows are %s, and were %s", got, want)
		}
		shown := map[uint64]bool{}
		for _, row := range rows[len(before):] {
			if row.Heading.Place == yesterdays[0] || len(row.Decisions) > 0 {
				t.Fatalf("a new row is %+v", row)
			}
			for _, it := range row.History {
				shown[it.Key] = true
			}
		}
		if len(shown) != len(c.sent)-old {
			t.Fatalf("the new rows %q lack some of %d messages", filing(rows, 0), len(c.sent)-old)
		}
	})
}

// A row of yesterday's that nobody closed keeps its sender's words coming, and those have no better row than the closed one.
func TestAWordThatReopensYesterdaysRowLeadsNoCallIntoIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newConversation(t)
		c.write([]string{"#9 elm"}, realCall)
		c.sent[0] = at("#9 elm", c.sent[0])
		c.write([]string{"#7 elm"}, address)
		c.decide(c.rows()[0], call.Closed)
		c.second += 20 * 3600
		word := c.write(twoHouses, address, remark).Key
		c.second += 600
		plea := c.write(twoHouses, realCall, possiblePlea).Key
		if row := c.rowOf(plea); row.Heading.Place == "#9 elm" || len(row.Decisions) > 0 {
			t.Fatalf("the new row is %+v", row)
		}
		if old := c.rows()[0]; old.State() != call.Open || old.Latest != word {
			t.Fatalf("the old row is %+v", old)
		}
	})
}

func TestAllThatACallerWritesAroundACallIsAmongTheCalls(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newConversation(t)
		c.goOn(twoHouses, address, remark, possiblePlea)
		if plea := c.write(twoHouses, realCall); rapid.Bool().Draw(t, "as a bystander") {
			plea.Where, plea.Crowd, plea.Event = call.Where{}, true, 7
		}
		c.goOn(twoHouses, address, remark, possiblePlea)
		listed := map[uint64]bool{}
		for _, row := range c.rows() {
			for _, it := range row.History {
				listed[it.Key] = listed[it.Key] || row.Calls > 0
			}
		}
		for _, m := range c.sent {
			if !listed[m.Key] {
				t.Fatalf("message %d is in no call's row among %q", m.Key, filing(c.rows(), 0))
			}
		}
	})
}
