// Package push describes what a webhook is sent, and its queue, which the ledger holds.
//
// The leading hub looks at what is so now, as Items. An Item that a webhook has not been told of becomes a Push,
// and waits until the receiver takes it. So a new leader needs only the Queue to go on.
package push

import (
	"encoding/json"
	"maps"
	"slices"
	"time"
)

// Type is what a Push tells of.
type Type string

// The types.
const (
	GraveScene   Type = "scene.grave"
	DarkDistrict Type = "district.dark"
	NewLeader    Type = "event.ranked"
)

// Types lists them, the most urgent first.
var Types = []Type{GraveScene, DarkDistrict, NewLeader}

// MostWaiting bounds the waiting pushes of each Type. What finds no room is pushed later, if it is then still so.
const MostWaiting = 1000

// Item is something that is so now.
type Item struct {
	Type Type
	// Keys name it, and begin with its Type. It is new if the webhook has been told of none of them.
	Keys []string
	// Describe gives its data, or nil if it has just ended. That takes time, and few items are new.
	Describe func() json.RawMessage
}

// Key returns that of a scene's call, a district or an event.
func (t Type) Key(id string) string { return string(t) + " " + id }

// Push is an Item as it was when it was new. Its ID is the same at each attempt.
type Push struct {
	ID   string          `json:"id"`
	Type Type            `json:"type"`
	Keys []string        `json:"keys"`
	Data json.RawMessage `json:"data"`
	At   time.Time       `json:"at"`
}

// Queue is all that the hubs remember for one webhook.
type Queue struct {
	// Told has the keys of the items that were pushed and are still so.
	Told map[string]bool
	// Waiting is oldest first.
	Waiting            []Push
	Delivered, Expired int
	// Failure says why the receiver began to fail, and is empty while it takes pushes.
	Failure string
}

// Change is one commit to a Queue. A former leader may have made it from an older Queue.
type Change struct {
	Added  []Push   `json:"added,omitempty"`
	Told   []string `json:"told,omitempty"`
	Forgot []string `json:"forgot,omitempty"`
	// These are IDs.
	Delivered []string `json:"delivered,omitempty"`
	Expired   []string `json:"expired,omitempty"`
	Failure   *string  `json:"failure,omitempty"`
}

// IsEmpty reports whether it would change nothing.
func (c Change) IsEmpty() bool {
	return len(c.Added)+len(c.Told)+len(c.Forgot)+len(c.Delivered)+len(c.Expired) == 0 && c.Failure == nil
}

// Clone returns a copy that Apply leaves alone.
func (q *Queue) Clone() Queue {
	c := *q
	c.Told, c.Waiting = maps.Clone(q.Told), slices.Clone(q.Waiting)
	return c
}

// Knows reports whether the webhook has been told of the item with some keys.
func (q *Queue) Knows(keys []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return q.Told[key] })
}

// Apply makes a change. An expired push is forgotten, so it is pushed anew if it is still so.
func (q *Queue) Apply(c Change) {
	if q.Told == nil {
		q.Told = map[string]bool{}
	}
	q.forget(c.Forgot)
	q.Waiting = slices.DeleteFunc(q.Waiting, func(p Push) bool {
		switch {
		case slices.Contains(c.Delivered, p.ID):
			q.Delivered++
		case slices.Contains(c.Expired, p.ID):
			q.Expired++
			q.forget(p.Keys)
		default:
			return false
		}
		return true
	})
	for _, p := range c.Added {
		if !q.Knows(p.Keys) {
			q.Waiting = append(q.Waiting, p)
			q.tell(p.Keys)
		}
	}
	if q.tell(c.Told); c.Failure != nil {
		q.Failure = *c.Failure
	}
}

func (q *Queue) tell(keys []string) {
	for _, key := range keys {
		q.Told[key] = true
	}
}

func (q *Queue) forget(keys []string) {
	for _, key := range keys {
		delete(q.Told, key)
	}
}
