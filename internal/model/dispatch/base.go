package dispatch

// The topics of the base protocol, whose numbers never change. Package lifeline has their messages.
const (
	Amend Topic = iota + 240
	Examine
	Offer
	PlainCalls
)
