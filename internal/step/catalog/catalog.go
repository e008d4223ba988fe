// Package catalog holds the events that Step knows, and decides which of them
// a report belongs to.
package catalog

import "strconv"

// ID names an event for ever. A lower ID is an older event.
type ID uint64

func (id ID) String() string { return "E-" + strconv.FormatUint(uint64(id), 10) }

// Catalog is the state that one step hands to the next. Its zero value is the
// empty catalog, and it survives a round trip through JSON unchanged.
type Catalog struct {
	// Events are the live events, by rising ID.
	Events []Event `json:"events"`
	// LastID is the highest ID ever given.
	LastID ID `json:"last_id"`
}

// Event is one live event.
type Event struct {
	ID ID `json:"id"`
}
