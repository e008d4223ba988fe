package call

import "crest/internal/model/plight"

// Gravity says which messages go first, at a cloudlet and at a hub. The lowest does.
type Gravity int

// The gravities.
const (
	// Dying is for a call about someone who may be dying.
	Dying Gravity = iota
	// Ticked is for any other call whose sender has ticked the box for danger.
	Ticked
	Ordinary
)

// Gravity returns that of a message by itself.
func (c *Call) Gravity() Gravity {
	switch {
	case c.Says != Danger:
		return Ordinary
	case c.Plight.Signs&plight.Dying != 0:
		return Dying
	case c.Ticked:
		return Ticked
	}
	return Ordinary
}

// HelpsToFind reports whether a later message may tell a crew where its sender is, or how to reach them. It then goes as soon as their call did.
func (c *Call) HelpsToFind() bool {
	return c.House != "" || c.Contact != "" || c.Corrects != 0
}
