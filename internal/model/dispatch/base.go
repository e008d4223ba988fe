package dispatch

// The topics of the base protocol, whose numbers never change. Packages lifeline and release have their messages.
const (
	Amend Topic = iota + 240
	Examine
	Offer
)
