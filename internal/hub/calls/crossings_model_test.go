package calls

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/cloudlet/outbox"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// node is the hubs or a site. It is its own journal, and sorts each entry as it is added.
type node struct {
	*Register
	entries []*call.Entry
	reborn  time.Time
	box     *outbox.Box
	// overtake, if set, runs once between a decision's check and its commit.
	overtake func()
	// views are all that was ever read here, since the last restore.
	views []view
	// has is the model's side: the messages that the node has, and for each of its deeds whether that has lapsed.
	has knowledge
}

type knowledge struct {
	messages map[uint64]bool
	deeds    map[*deed]bool
}

func (k knowledge) clone() knowledge { return knowledge{maps.Clone(k.messages), maps.Clone(k.deeds)} }

func (k knowledge) knows(d *deed) bool { _, known := k.deeds[d]; return known }

type view struct {
	Row
	knowledge
}

func (n *node) CallEntries() uint64                     { return uint64(len(n.entries)) }
func (n *node) CallEntry(i uint64) (*call.Entry, error) { return n.entries[i-1], nil }
func (n *node) Changed() <-chan struct{}                { return nil }
func (n *node) RebornAt() time.Time                     { return n.reborn }

func (n *node) AddCalls(e *call.Entry) (uint64, error) {
	if d := e.Decision; d != nil && !e.Again {
		if overtake := n.overtake; overtake != nil {
			n.overtake = nil
			overtake()
		}
		if n.box != nil && check(n.Admits(context.Background(), d)) {
			must(n.box.Put(homeward.Item{Decision: d}))
		}
	}
	e.Format, e.Restored = call.Format, n.reborn
	n.entries = append(n.entries, e)
	return n.CallEntries(), n.derive(context.Background())
}

func (n *node) rows() map[string]Row {
	page, _, err := n.Page(Query{States: []call.State{call.Open, call.Acknowledged, call.Closed}, Limit: 9})
	must(err)
	rows := map[string]Row{}
	for _, r := range page {
		rows[r.Name] = check(n.Row(r.ID, math.MaxInt, 1))
	}
	return rows
}

// deed is a plain model of a confirmed decision. It shares no code with package scene.
type deed struct {
	asked   call.Decision
	outcome Outcome
	at      *node
	era     time.Time
	// saw is what its node had, and before has each row that it covers as that stood then.
	saw    knowledge
	before map[string]Row
	undoes *deed
}

// crossings is a fleet in which one device calls about two houses.
type crossings struct {
	dir      string
	nodes    []*node
	messages []scene.Message
	deeds    []*deed
	now      time.Time
	backup   struct {
		entries []*call.Entry
		knowledge
	}
}

var houses = []string{"12 elm", "7 oak"}

func (c *crossings) hubs() *node { return c.nodes[0] }

func (c *crossings) anyNode(t *rapid.T) *node { return c.nodes[oneOf(t, "node", 0, 0, 1, 2)] }

// oneOf draws evenly, where rapid prefers the first.
func oneOf[T any](t *rapid.T, what string, choices ...T) T {
	return rapid.Custom(func(t *rapid.T) T {
		n := 0
		for range 8 {
			n = 2*n + oneIf(rapid.Bool().Draw(t, "bit"))
		}
		return choices[n%len(choices)]
	}).Draw(t, what)
}

func (c *crossings) folder() string { return check(os.MkdirTemp(c.dir, "")) }

func (c *crossings) write(house string) {
	n := uint64(len(c.messages) + 1)
	c.messages = append(c.messages, scene.Message{Producer: "p1", Call: call.Call{
		Seq: n, Key: n, Origin: report.OriginID{Producer: "p1", Boot: 1, Counter: n}, Received: noon.Add(time.Duration(n)),
		Reporter: "ana", Text: fmt.Sprint("help ", n), Where: call.Where{Place: house, House: house},
	}})
}

func (c *crossings) deliver(n *node, messages ...scene.Message) {
	for _, m := range messages {
		check(n.AddCalls(entryOf(m)))
		n.has.messages[m.Key] = true
	}
}

// rule returns nil if the decision is refused.
func (c *crossings) rule(t *rapid.T, n *node, asked call.Decision) *deed {
	c.now = c.now.Add(time.Second)
	asked.By, asked.Attempt = "ops", c.now.String()
	d := &deed{asked: asked, at: n, era: n.reborn, saw: n.has.clone(), before: map[string]Row{}}
	before, clockError := n.rows(), time.Duration(rapid.IntRange(-1, 1).Draw(t, "clock error"))*time.Minute
	var err error
	d.outcome, err = n.Rule(t.Context(), asked, c.now.Add(clockError))
	if n.overtake = nil; errors.Is(err, ErrMissed) {
		return nil
	}
	must(err)
	for messageKey := range scene.Marks(&n.entries[len(n.entries)-1].Decision.Effect) {
		house := c.messages[messageKey-1].House
		d.before[house] = before[house]
	}
	c.deeds, n.has.deeds[d] = append(c.deeds, d), false
	return d
}

var verdicts = map[string]call.Decision{
	"close": {State: call.Closed}, "close with a note": {State: call.Closed, Note: "rescued"}, "reopen": {State: call.Open},
	"acknowledge": {State: call.Acknowledged}, "note": {Note: "rang them"}, "release": {Owner: new("")},
	"assign": {State: call.Acknowledged, Owner: new("boat 3")}, "hand over": {Owner: new("boat 7")},
	"answer": {State: call.Acknowledged, Answer: &call.Answer{Text: "stay there"}},
}

func drawDecision(t *rapid.T, on Row) call.Decision {
	d := verdicts[oneOf(t, "verdict", append(slices.Sorted(maps.Keys(verdicts)), "close", "close")...)]
	d.ID, d.Seen = on.ID, on.Version
	switch reach := oneOf(t, "reach", "row", "row", "sender", "sender, seen_all"); {
	case reach == "row" || d.Answer != nil:
	case reach == "sender":
		d.Sender = true
	default:
		d.Sender, d.SeenAll = true, on.SenderCalls.SeenAll
	}
	return d
}

// decide acts on a row as it is now, and may undo that, and that in turn.
func (c *crossings) decide(t *rapid.T, n *node) {
	asked := drawDecision(t, n.rows()[rapid.SampledFrom(houses).Draw(t, "house")])
	d := c.rule(t, n, asked)
	if mustReadAgain := !n.reborn.IsZero(); mustReadAgain && d == nil {
		d = c.rule(t, n, asked)
	}
	if d == nil {
		t.Fatal("a decision on the present version is refused")
	}
	for house, was := range d.before {
		if d.asked.State != "" {
			was.State = d.asked.State
		}
		if d.asked.Owner != nil {
			was.Owner = *d.asked.Owner
		}
		if row := n.rows()[house]; row.State != was.State || row.Owner != was.Owner || row.Conflict {
			t.Fatalf("%s is %s, with the owner %q and conflict: %v", house, row.State, row.Owner, row.Conflict)
		}
	}
	for rapid.IntRange(0, 3).Draw(t, "undoes") == 3 {
		undo := c.rule(t, n, call.Decision{ID: d.asked.ID, Undo: d.outcome.Undo})
		for house, was := range d.before {
			if row := n.rows()[house]; row.State != was.State || row.Owner != was.Owner {
				t.Fatalf("the undo leaves %s %s, with the owner %q", house, row.State, row.Owner)
			}
		}
		undo.undoes, d = d, undo
	}
}

// decideLate acts on an earlier view, while a colleague may get in between.
func (c *crossings) decideLate(t *rapid.T) {
	n := c.anyNode(t)
	v := n.views[len(n.views)-1-rapid.IntRange(0, len(n.views)-1).Draw(t, "age")]
	if rapid.Bool().Draw(t, "overtaken") {
		n.overtake = func() { c.decide(t, n) }
	}
	d := c.rule(t, n, drawDecision(t, v.Row))
	if d == nil || d.asked.State != call.Closed && d.asked.Owner == nil {
		return
	}
	for house, was := range d.before {
		if onlyRemarks := was.State == call.Closed && d.asked.Owner == nil; onlyRemarks {
			continue
		}
		for _, other := range c.on(house, n.has) {
			alsoClosed := other.asked.State == call.Closed && d.asked.Owner == nil
			if saysMore := other.asked.Owner != nil || other.asked.Answer != nil || other.asked.Note != ""; saysMore && other != d && !v.knows(other) && !alsoClosed {
				t.Fatalf("at %s it passes over %+v", house, other.asked)
			}
		}
		for _, m := range c.messages {
			if m.House == house && n.has.messages[m.Key] && !v.messages[m.Key] {
				t.Fatalf("at %s it passes over %q", house, m.Text)
			}
		}
	}
}

// on returns the deeds on a house that someone knows.
func (c *crossings) on(house string, k knowledge) []*deed {
	return slices.DeleteFunc(slices.Clone(c.deeds), func(d *deed) bool { _, covers := d.before[house]; return !covers || !k.knows(d) })
}

// link has a site send all that it owes. It hears the hubs' decisions only if its page is in use.
func (c *crossings) link(t *rapid.T, site *node, inUse bool) {
	hubs := c.hubs()
	for d, lapsed := range site.has.deeds {
		waits := slices.ContainsFunc(site.box.Waiting(), func(it homeward.Item) bool { return it.Decision.Attempt == d.asked.Attempt })
		hubs.has.deeds[d] = lapsed || hubs.has.deeds[d] || !hubs.has.knows(d) && !waits
	}
	q := homeward.Question{Restored: hubs.Restored()}
	must(site.box.Hear(q))
	for _, it := range site.box.Owed() {
		must(hubs.Adopt(t.Context(), []call.Decision{*it.Decision}))
		q.Taken = append(q.Taken, it.Key())
		if head := it.Decision.Head; head != nil {
			c.deliver(hubs, c.messages[head.Key-1])
		}
	}
	if inUse {
		q.Decisions, _, _ = hubs.Unheard([]homeward.Watch{{Cloudlet: "p1"}}, math.MaxInt)
		for d, lapsed := range hubs.has.deeds {
			site.has.deeds[d] = lapsed
		}
	}
	must(site.box.Hear(q))
	heard, _ := site.box.Decisions()
	must(site.Adopt(t.Context(), heard))
}

func (c *crossings) backUp(*rapid.T) {
	c.backup.entries, c.backup.knowledge = slices.Clone(c.hubs().entries), c.hubs().has.clone()
}

func (c *crossings) restore(t *rapid.T) {
	hubs := c.hubs()
	must(hubs.Close())
	c.now = c.now.Add(time.Second)
	*hubs = node{entries: slices.Clone(c.backup.entries), reborn: c.now, has: c.backup.clone()}
	hubs.Register = check(Open(c.folder(), hubs))
	must(hubs.derive(t.Context()))
}

// judge says whether a house's row may be closed at a node, and whether it must be.
func (c *crossings) judge(house string, k knowledge) (mayBeClosed, mustBeClosed bool) {
	deeds, lapsed, undone := c.on(house, k), k.deeds, map[*deed]bool{}
	counts := func(later, earlier *deed) bool {
		return !undone[later] && later.saw.knows(earlier) && (!lapsed[later] || lapsed[earlier])
	}
	for _, d := range slices.Backward(deeds) {
		undone[d.undoes] = counts(d, d.undoes)
	}
	closings := slices.DeleteFunc(slices.Clone(deeds), func(d *deed) bool { return d.asked.State != call.Closed || undone[d] })
	leaves := func(d *deed) call.State {
		if d.undoes != nil {
			return d.undoes.before[house].State
		} else if d.asked.State != "" {
			return d.asked.State
		}
		return d.before[house].State
	}
	objects := func(d *deed) bool {
		replaced := slices.ContainsFunc(deeds, func(later *deed) bool {
			return later.asked.Owner != nil && leaves(later) != call.Closed && counts(later, d)
		})
		promises := d.asked.Answer != nil || d.asked.Owner != nil && *d.asked.Owner != "" && !replaced
		reopens := d.asked.State == call.Open || d.before[house].State == call.Closed
		answered := slices.ContainsFunc(closings, func(closing *deed) bool { return counts(closing, d) })
		return (promises || reopens) && leaves(d) != call.Closed && !undone[d] && !answered
	}
	isUnseenBy := func(by ...*deed) func(scene.Message) bool {
		return func(m scene.Message) bool {
			return m.House == house && k.messages[m.Key] && !slices.ContainsFunc(by, func(d *deed) bool { return !lapsed[d] && d.saw.messages[m.Key] })
		}
	}
	mayBeClosed = !slices.ContainsFunc(deeds, objects) && !slices.ContainsFunc(c.messages, isUnseenBy(closings...))
	return mayBeClosed, mayBeClosed && slices.ContainsFunc(closings, func(closing *deed) bool {
		return !slices.ContainsFunc(c.messages, isUnseenBy(closing)) && !slices.ContainsFunc(deeds, func(d *deed) bool {
			keepsOpen := leaves(d) == call.Open && (d.undoes == nil || lapsed[d]) && !closing.saw.knows(d)
			return !undone[d] && (keepsOpen || leaves(d) != call.Closed && d.saw.knows(closing))
		})
	})
}

func (c *crossings) check(t *rapid.T) {
	for i, n := range c.nodes {
		rows := n.rows()
		for _, house := range houses {
			row := rows[house]
			may, must := c.judge(house, n.has)
			if closed := row.State == call.Closed; closed && !may || !closed && must || len(row.Decisions) != len(c.on(house, n.has)) {
				t.Fatalf("at node %d, %s is %s, with %d of %d decisions", i, house, row.State, len(row.Decisions), len(c.on(house, n.has)))
			}
			n.views = append(n.views, view{row, n.has.clone()})
		}
	}
}

func TestDecisionsAcrossCutsAndRestoresAreThoseOfAPlainModel(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		c := &crossings{dir: check(os.MkdirTemp(root, "")), now: noon}
		c.write(houses[0])
		c.write(houses[1])
		t.Cleanup(func() { must(os.RemoveAll(c.dir)) })
		for _, site := range []string{"", "p1", "post"} {
			n := &node{has: knowledge{map[uint64]bool{}, map[*deed]bool{}}}
			n.Register = check(Open(c.folder(), n))
			t.Cleanup(func() { must(n.Close()) })
			if n.Site = site; site != "" {
				n.box = check(outbox.Open(c.folder()))
			}
			c.nodes = append(c.nodes, n)
			c.deliver(n, c.messages...)
		}
		c.backUp(t)
		c.check(t)
		decide := func(t *rapid.T) { c.decide(t, c.anyNode(t)) }
		actions := map[string]func(*rapid.T){
			"decide": decide, "decide late": c.decideLate, "back up": c.backUp, "restore": c.restore,
			"write": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "is new") {
					c.write(rapid.SampledFrom(houses).Draw(t, "house"))
				}
				c.deliver(c.anyNode(t), c.messages[len(c.messages)-1-rapid.IntRange(0, len(c.messages)-1).Draw(t, "lateness")])
			},
			"send home": func(t *rapid.T) { c.link(t, c.nodes[rapid.IntRange(1, 2).Draw(t, "site")], false) },
			"link": func(t *rapid.T) {
				c.deliver(c.hubs(), c.messages...)
				c.link(t, c.nodes[rapid.IntRange(1, 2).Draw(t, "site")], true)
			},
			"retry": func(t *rapid.T) {
				for _, d := range c.deeds {
					if d.era.Equal(d.at.reborn) && check(d.at.Rule(t.Context(), d.asked, c.now)).Undo != d.outcome.Undo {
						t.Fatalf("%+v is decided twice", d.asked)
					}
				}
			},
		}
		mix := slices.Concat(slices.Sorted(maps.Keys(actions)), slices.Repeat([]string{"decide", "decide", "decide late", "link"}, 2))
		for range rapid.IntRange(0, 10).Draw(t, "more steps") + 20 {
			actions[oneOf(t, "action", mix...)](t)
			c.check(t)
		}
		for _, n := range c.nodes {
			c.deliver(n, c.messages...)
		}
		for _, site := range []int{1, 2, 1} {
			c.link(t, c.nodes[site], true)
		}
		c.check(t)
		for house, want := range c.hubs().rows() {
			for _, site := range c.nodes[1:] {
				if got := site.rows()[house]; got.State != want.State || got.Owner != want.Owner || got.Conflict != want.Conflict {
					t.Fatalf("%s has %+v, and the hubs %+v", site.Site, got, want)
				}
			}
		}
	})
}
