package rival

import (
	"cmp"
	"container/heap"
	"errors"
	"time"

	"crest/internal/link/lane"
	"crest/internal/link/share"
	"crest/internal/ops/netem"
)

// hopeless is how long a round may take before the replay gives up.
const hopeless = 24 * time.Hour

// network runs a fleet's links in one order of time. Where they share lines, every method gets crest's queue for those.
type network struct {
	now   time.Time
	links []*link
	due   byDue
	// exit is nil unless lines are shared. It wants to be served at serveAt, unless that is zero.
	exit    *share.Exit
	serveAt time.Time
	// unfinished counts the links whose exchange of this round is under way.
	unfinished int
	err        error
}

func (t *trial) newNetwork(c Condition, redundant bool) *network {
	n := &network{now: t.settings.End(0)}
	if t.Fleet.SharesLines() {
		n.exit = share.NewExit(t.Fleet.HubKbps()*1000/8, func(at time.Time) { n.serveAt = at })
	}
	const hubLine = " " // no terminal's ID
	lines := map[string][2]*netem.Wire{}
	add := func(id string, up, down netem.Shape) {
		seed := ^(t.Seed<<32 + uint64(len(lines)))
		lines[id] = [2]*netem.Wire{netem.Up: netem.NewWire(up, seed, netem.Up), netem.Down: netem.NewWire(down, seed, netem.Down)}
	}
	for _, terminal := range t.Fleet.Uplinks {
		shape := c.apply(netem.TerminalShape(terminal))
		add(terminal.ID, shape, shape)
	}
	if t.Fleet.HubLine != nil {
		up, down := netem.HubShapes(*t.Fleet.HubLine)
		add(hubLine, up, down)
	}
	for i, log := range t.logs {
		l := t.newLink(n, i, c, redundant)
		for _, id := range []string{hubLine, log.UplinkID} {
			if line, ok := lines[id]; ok {
				l.hub.shared, l.cloudlet.shared = append(l.hub.shared, line[netem.Down]), append(l.cloudlet.shared, line[netem.Up])
			}
		}
		n.links, n.due = append(n.links, l), append(n.due, l)
	}
	return n
}

func (c Condition) apply(shape netem.Shape) netem.Shape {
	if shape.Fade = c.Burst; c.Loss != nil {
		shape.Loss = *c.Loss
	}
	return shape
}

// play runs until the hub has the last reply of a round.
func (n *network) play(r round, epochEnd time.Time) error {
	for i, l := range n.links {
		l.begin(r[i], epochEnd)
	}
	for giveUp := n.now.Add(hopeless); n.unfinished > 0 && n.err == nil; {
		if n.step(); n.now.After(giveUp) {
			return errors.New("a round took over a day: lower the loss")
		}
	}
	return n.err
}

func (n *network) runUntil(t time.Time) {
	for !n.next().After(t) {
		n.step()
	}
	n.now = later(n.now, t)
}

func (n *network) next() time.Time { return later(lane.Earlier(n.serveAt, n.due[0].due), n.now) }

func (n *network) step() {
	if n.now = n.next(); n.serveAt.IsZero() || n.serveAt.After(n.now) {
		n.due[0].step()
		return
	}
	n.serveAt = time.Time{}
	n.exit.Serve(func() time.Time { return n.now })
}

func (n *network) fail(err error) { n.err = cmp.Or(n.err, err) }

func (n *network) reschedule(l *link, due time.Time) {
	l.due = due
	heap.Fix(n.due, l.place)
}

// byDue is a heap of all the links, to which none is added and from which none is taken.
type byDue []*link

func (h byDue) Len() int           { return len(h) }
func (h byDue) Less(i, j int) bool { return h[i].due.Before(h[j].due) }
func (h byDue) Push(any)           {}
func (h byDue) Pop() any           { return nil }

func (h byDue) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}
