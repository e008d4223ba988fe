package sim

import "crest/internal/ops/netem"

// sharedLine is the two directions of a terminal, or of the leading hub's line.
type sharedLine [2]*netem.Wire

func (w *world) newSharedLine(up, down netem.Shape) sharedLine {
	seed := w.random.Uint64()
	line := sharedLine{netem.Up: netem.NewWire(up, seed, netem.Up), netem.Down: netem.NewWire(down, seed, netem.Down)}
	w.lines = append(w.lines, line)
	return line
}

// addSharedLines gives each cloudlet the wires that lie beyond its own link.
func (w *world) addSharedLines() {
	for _, t := range w.Fleet.Uplinks {
		shape := netem.TerminalShape(t)
		shape.Burst = w.Burst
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
