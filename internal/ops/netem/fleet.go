package netem

import (
	"time"

	"crest/internal/model/fleet"
)

// OwnShape returns each direction of a cloudlet's own link, which in a mesh ends at the terminal.
func OwnShape(p fleet.Producer) Shape {
	return Shape{Kbps: p.Kbps, Delay: oneWay(p.RTTMs), Loss: p.Loss, QueueBytes: p.QueueBytes}
}

// TerminalShape returns each direction of a shared terminal.
func TerminalShape(t fleet.Terminal) Shape {
	return Shape{Kbps: t.Kbps, Delay: oneWay(t.RTTMs), Loss: t.Loss, QueueBytes: t.QueueBytes}
}

// HubShapes returns the two directions of a hub's line.
func HubShapes(l fleet.HubLine) (up, down Shape) {
	return Shape{Kbps: l.InKbps, QueueBytes: l.QueueBytes}, Shape{Kbps: l.OutKbps, QueueBytes: l.QueueBytes}
}

func oneWay(roundTripMs float64) time.Duration {
	return time.Duration(roundTripMs / 2 * float64(time.Millisecond))
}
