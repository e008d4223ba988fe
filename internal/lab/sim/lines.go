package sim

import (
	"time"

	"crest/internal/link/share"
	"crest/internal/model/config"
	"crest/internal/model/fleet"
	"crest/internal/ops/netem"
	"crest/internal/rounds"
)

// sharedLine is the two directions of a terminal, or of the leading hub's line.
type sharedLine [2]*netem.Wire

func (w *world) newSharedLine(up, down netem.Shape) sharedLine {
	seed := w.random.Uint64()
	line := sharedLine{netem.Up: netem.NewWire(up, seed, netem.Up), netem.Down: netem.NewWire(down, seed, netem.Down)}
	if w.lines = append(w.lines, line); w.Rain > 0 {
		w.after(w.settings.Epoch()*3/2, func() { w.changeWeather(line, [2]netem.Shape{netem.Up: up, netem.Down: down}, true) })
	}
	return line
}

func (w *world) changeWeather(line sharedLine, dry [2]netem.Shape, rains bool) {
	for d, shape := range dry {
		if rains {
			shape.Kbps *= w.Rain
		}
		line[d].Reshape(shape, w.now)
	}
	w.after(2*w.settings.Epoch(), func() { w.changeWeather(line, dry, !rains) })
}

// uplink is a cloudlet's link as it is declared, and what the cloudlet has learnt of it.
type uplink struct {
	config.Uplink
	flow *share.Flow
}

func (c *cloudlet) uplink() *uplink { return c.world.uplinks[c.ID] }

func (c *cloudlet) member() rounds.Member {
	pace := func() rounds.Pace { return rounds.Pace(c.world.hub.flows[c.ID].Pace(c.world.now)) }
	return rounds.Member{Pace: pace, ID: c.ID, Kbps: c.uplink().Kbps, Budget: c.uplink().BudgetBytes, Terminal: c.uplink().Terminal}
}

// addSharedLines gives each cloudlet the wires that lie beyond its own link.
func (w *world) addSharedLines() {
	w.uplinks = map[string]*uplink{}
	for _, p := range w.Fleet.Producers {
		u := w.Declared().Uplink(p, w.settings.Epoch())
		w.uplinks[p.ID] = &uplink{u, share.AtCloudlet(u.Terminal.Cloudlets)}
	}
	for _, t := range w.Fleet.Uplinks {
		shape := netem.TerminalShape(t)
		shape.Burst, shape.Fade = w.Burst, w.Fade
		line := w.newSharedLine(shape, shape)
		for _, c := range w.cloudlets {
			if c.UplinkID == t.ID {
				c.shared, c.sharedDelay = append(c.shared, line), shape.Delay
			}
		}
	}
	if w.Fleet.HubLine != nil {
		line := w.newSharedLine(netem.HubShapes(*w.Fleet.HubLine))
		for _, c := range w.cloudlets {
			c.shared = append(c.shared, line)
		}
	}
}

// cross takes a packet over lines, which are listed from the cloudlet's side, and calls arrive unless it is lost.
func (w *world) cross(lines []sharedLine, d netem.Direction, ipBytes int, arrive func()) {
	if len(lines) == 0 {
		arrive()
		return
	}
	first, rest := lines[0], lines[1:]
	if last := len(lines) - 1; d == netem.Down {
		first, rest = lines[last], lines[:last]
	}
	if at, arrives := first[d].Carry(ipBytes, w.now); arrives {
		w.at(at, func() { w.cross(rest, d, ipBytes, arrive) })
	}
}

func (w *world) overflowed() (bytes int64) {
	for _, line := range w.lines {
		bytes += line[netem.Up].Overflowed() + line[netem.Down].Overflowed()
	}
	return bytes
}

// openExit gives a hub that starts its queue, which knows only what has been declared.
func (h *hub) openExit() {
	w := h.world
	var exit *share.Exit
	var timer alarm
	exit = share.NewExit(w.Declared().HubKbps()*1000/8, func(at time.Time) { timer.setBy(w, at, func() { exit.Serve(func() time.Time { return w.now }) }) })
	h.flows = map[string]*share.Flow{}
	for _, p := range w.Fleet.Producers {
		t := w.uplinks[p.ID].Terminal
		h.flows[p.ID] = exit.Join(t.ID, t.Kbps*1000/8, func() {
			if l := h.links[p.ID]; l != nil {
				l.atHub.pump()
			}
		})
	}
}

// Declared returns the fleet as its nodes know it.
func (s *Scenario) Declared() *fleet.Fleet {
	if s.Undeclared {
		return &fleet.Fleet{Producers: s.Fleet.Producers}
	}
	return s.Fleet
}
