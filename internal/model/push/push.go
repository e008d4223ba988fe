// Package push describes what a webhook is sent, and its queue, which the ledger holds.
//
// The leading hub looks at what is so now, as Items. An Item that a webhook has not been told of becomes a Push,
// and waits until the receiver takes it. So a new leader needs only the Queue to go on.
package push

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"time"

	"crest/internal/model/geo"
)

// Type is what a Push tells of.
type Type string

// The types.
const (
	GraveScene   Type = "scene.grave"
	DarkDistrict Type = "district.dark"
	NewLeader    Type = "event.ranked"
)

// Types lists them all.
var Types = []Type{GraveScene, DarkDistrict, NewLeader}

// Item is something that is so now.
type Item struct {
	Type Type
	// Keys name it, and begin with its Type. It is new if the webhook has been told of none of them.
	Keys []string
	// Returned are those of its Keys that make it new by themselves, unless the webhook has been told of them.
	Returned []string
	// Urgency is a scene's.
	Urgency int
	// Pin is a scene's position, unless WaverM is 0. It is new once that is further from the one that was told.
	Pin    geo.Point
	WaverM int64
	// Describe gives its data, or nil if it has just changed. That takes time, and few items are new.
	Describe func() json.RawMessage
}

// Key returns that of a district or an event.
func (t Type) Key(id string) string { return string(t) + " " + id }

// CallKey returns that of a scene's call. Its standing changes whenever an earlier push stops being true of it.
func CallKey(id string, standing uint64) string {
	return GraveScene.Key(id) + standingMark + strconv.FormatUint(standing, 36)
}

const standingMark = "#"

// Push is an Item as it was when it was new. Its ID is the same at each attempt.
type Push struct {
	ID       string          `json:"id"`
	Type     Type            `json:"type"`
	Keys     []string        `json:"keys"`
	Returned []string        `json:"returned,omitempty"`
	Urgency  int             `json:"urgency,omitempty"`
	Data     json.RawMessage `json:"data"`
	At       time.Time       `json:"at"`
}

// Sending is how a webhook's pushes fare.
type Sending struct {
	// Waiting is oldest first.
	Waiting            []Push
	Delivered, Expired int
	// Failure says why the receiver began to fail, and is empty while it takes pushes.
	Failure string
	// IsGone means that the receiver has asked for no more.
	IsGone bool
}

// Queue is all that the hubs remember for one webhook.
type Queue struct {
	Sending
	// Told has the keys that a push has named, and that are still so.
	Told map[string]bool
	// Left has when each of those that linger stopped being so.
	Left map[string]time.Time
}

// Change is one commit to a Queue. A former leader may have made it from an older Queue.
type Change struct {
	Added []Push `json:"added,omitempty"`
	// These are keys.
	Told   []string             `json:"told,omitempty"`
	Forgot []string             `json:"forgot,omitempty"`
	Left   map[string]time.Time `json:"left,omitempty"`
	Back   []string             `json:"back,omitempty"`
	// These are IDs. Withdrawn pushes were over before their first attempt.
	Delivered []string `json:"delivered,omitempty"`
	Expired   []string `json:"expired,omitempty"`
	Withdrawn []string `json:"withdrawn,omitempty"`

	Failure *string `json:"failure,omitempty"`
	IsGone  bool    `json:"gone,omitempty"`
}

// IsEmpty reports whether it would change nothing.
func (c Change) IsEmpty() bool {
	keys, ids := len(c.Told)+len(c.Forgot)+len(c.Left)+len(c.Back), len(c.Delivered)+len(c.Expired)+len(c.Withdrawn)
	return len(c.Added)+keys+ids == 0 && c.Failure == nil && !c.IsGone
}

// Clone returns a copy that Apply leaves alone.
func (s Sending) Clone() Sending {
	s.Waiting = slices.Clone(s.Waiting)
	return s
}

// Clone returns a copy that Apply leaves alone.
func (q *Queue) Clone() Queue {
	return Queue{q.Sending.Clone(), maps.Clone(q.Told), maps.Clone(q.Left)}
}

// knows takes an Item's Keys and Returned.
func (q *Queue) knows(keys, returned []string) bool {
	isTold := func(key string) bool { return q.Told[key] }
	return slices.ContainsFunc(keys, isTold) && all(returned, isTold)
}

// Apply makes a change. An expired push is forgotten, so it is pushed anew if it is still so.
func (q *Queue) Apply(c Change) {
	if q.Told == nil {
		q.Told, q.Left = map[string]bool{}, map[string]time.Time{}
	}
	maps.Copy(q.Left, c.Left)
	for _, key := range c.Back {
		delete(q.Left, key)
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
			return slices.Contains(c.Withdrawn, p.ID)
		}
		return true
	})
	for _, p := range c.Added {
		if !q.knows(p.Keys, p.Returned) {
			q.Waiting = append(q.Waiting, p)
			q.tell(p.Keys)
		}
	}
	q.tell(c.Told)
	if c.Failure != nil {
		q.Failure = *c.Failure
	}
	q.IsGone = q.IsGone || c.IsGone
}

func (q *Queue) tell(keys []string) {
	for _, key := range keys {
		q.Told[key] = true
	}
}

func (q *Queue) forget(keys []string) {
	for _, key := range keys {
		delete(q.Told, key)
		delete(q.Left, key)
	}
}
