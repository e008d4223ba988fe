package call

import (
	"cmp"
	"slices"
)

// Carried is some rows of an ended operation, with all that makes them the same in the next. Their decisions are in earlier entries.
type Carried struct {
	// Messages are in the order of their arrival. None bears on a row of another entry.
	Messages []CarriedMessage `json:"messages,omitempty"`
	// KeepsVersions means that no history has been lost, so that a version which was read before the switch still holds.
	KeepsVersions bool `json:"keeps_versions,omitempty"`
	// Ceilings gives, by cloudlet, a seq that is in no ID so far, and neither is any higher one.
	Ceilings map[string]uint64 `json:"ceilings,omitempty"`
	// Past has the IDs and the closed messages of all the ended operations, as package hub/calls packs them.
	Past []byte `json:"past,omitempty"`
	// Callers has those whose closed calls stay behind, and whose words may still wait at a cloudlet. It is packed like the Past.
	Callers []byte `json:"callers,omitempty"`
	// Recalls has the keys of the messages that go along, and whose senders' earlier ones have yet to be recalled.
	Recalls []uint64 `json:"recalls,omitempty"`
	// Imports has the closed rows of files, packed likewise.
	Imports []byte `json:"imports,omitempty"`
	// Answers, by cloudlet, are those on rows that stay behind, which may not have reached their callers yet.
	Answers map[string][]Reply `json:"answers,omitempty"`
}

// CarriedMessage is a message as the hubs' index had it.
type CarriedMessage struct {
	Producer string `json:"producer"`
	Call
	Quoted   bool     `json:"quoted,omitempty"`
	Pin      Pin      `json:"pin,omitzero"`
	Carriers []string `json:"carriers,omitempty"`
	// Threads counts, by SenderKey, the full threads before the one in which it was sorted.
	Threads map[uint64]int `json:"threads,omitempty"`
	IDs     []BorneID      `json:"ids,omitempty"`
}

// Pin has the fields of a scene.Pin, as they are stored.
type Pin struct {
	Row             uint64 `json:"row,omitempty"`
	Fixed           bool   `json:"fixed,omitempty"`
	Shared          bool   `json:"shared,omitempty"`
	Lone            bool   `json:"lone,omitempty"`
	Unfollowed      bool   `json:"unfollowed,omitempty"`
	PinPlacesAnyone bool   `json:"pin_places_anyone,omitempty"`
	NotBefore       uint64 `json:"not_before,omitempty"`
}

// BorneID is an ID that a row has got for a message in one role.
type BorneID struct {
	ID string `json:"id"`
	As Role   `json:"as,omitempty"`
	// Version is that of its row. IsFormer means that the row has become part of another, to which the ID leads.
	Version  int  `json:"version,omitempty"`
	IsFormer bool `json:"former,omitempty"`
}

// MessageKeys goes through those of all that an entry brings.
func (e *Entry) MessageKeys(yield func(key uint64) bool) {
	var keys []uint64
	for _, m := range cmp.Or(e.Carried, &Carried{}).Messages {
		keys = append(keys, m.Key)
	}
	for _, q := range e.Quotes {
		keys = append(keys, q.Key)
	}
	if d := e.Decision; d != nil && d.Head != nil {
		keys = append(keys, d.Head.Key)
	}
	for _, d := range e.Deliveries {
		for i := range d.Calls {
			keys = append(keys, d.Calls[i].Key)
		}
	}
	slices.Values(keys)(yield)
}
