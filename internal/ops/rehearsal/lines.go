package rehearsal

import (
	"cmp"

	"crest/internal/model/fleet"
	"crest/internal/ops/netem"
)

// SharedLines are the emulated lines that several cloudlets' packets cross.
type SharedLines struct {
	// Terminals are by ID. Hubs follows the cluster's hubs, and may be empty if their lines have no limit.
	Terminals map[string]*netem.Line
	Hubs      []*netem.Line

	remote bool
}

// NewSharedLines returns those that a fleet describes.
func NewSharedLines(f *fleet.Fleet, hubs int, c Conditions) *SharedLines {
	s := &SharedLines{Terminals: map[string]*netem.Line{}, remote: c.Remote}
	for i, t := range f.Uplinks {
		shape := netem.TerminalShape(t)
		shape.Burst = c.Burst
		s.Terminals[t.ID] = netem.NewLine(shape, shape, ^(c.Seed<<32 + uint64(i)))
	}
	for i := 0; i < hubs && (f.HubLine != nil || c.Sites); i++ {
		up, down := netem.HubShapes(*cmp.Or(f.HubLine, &fleet.HubLine{}))
		s.Hubs = append(s.Hubs, netem.NewLine(up, down, c.Seed))
	}
	return s
}

// way returns the lines from a terminal, which may be "", to a hub.
func (s *SharedLines) way(terminal string, hub int) (lines []*netem.Line) {
	if terminal != "" {
		lines = append(lines, s.Terminals[terminal])
	}
	if len(s.Hubs) > 0 {
		lines = append(lines, s.Hubs[hub])
	}
	return lines
}
