// Package homeward defines what a node that works by itself has to tell the hubs, and what they tell it in return.
// It travels as a dispatch, or in a bundle that is carried by hand.
package homeward

import (
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/call"
	"crest/internal/model/geo"
)

// Item is one piece of news. Exactly one of its fields is set.
type Item struct {
	Decision *call.Decision `json:"decision,omitempty"`
	Event    *Event         `json:"event,omitempty"`
	// Carried is another cloudlet's news, which has come by hand.
	Carried *Signed[[]Item] `json:"carried,omitempty"`
	// Call is a message that a hub took while it was in a minority.
	Call *call.Quote `json:"call,omitempty"`
	// Texted is the Key of an answer that a gateway has taken.
	Texted uint64 `json:"texted,omitempty"`
}

// Event is one that a provisional ranking has shown under a provisional ID.
type Event struct {
	ID    string     `json:"id"`
	Title string     `json:"title"`
	Kind  string     `json:"kind"`
	At    *geo.Point `json:"at,omitempty"`
	// Cloudlet is one that holds its reports, and Epoch the first that showed it.
	Cloudlet string `json:"cloudlet"`
	Epoch    int64  `json:"epoch"`
}

// maxText is well above all that the API takes of a decision's texts, and that a ranking gives of an event's.
const maxText = 8 << 10

// Key is the same for each copy of an item.
func (it Item) Key() uint64 {
	switch {
	case it.Decision != nil:
		return it.Decision.Key
	case it.Event != nil:
		return xxhash.Sum64String(it.Event.ID)
	case it.Carried != nil:
		return xxhash.Sum64(it.Carried.Signature)
	case it.Call != nil:
		return it.Call.Key
	case it.Texted != 0:
		return ^it.Texted
	}
	return 0
}

// Check refuses an item that no node of this release makes.
func (it Item) Check() error {
	switch d, e := it.Decision, it.Event; {
	case it.Key() == 0:
		return errors.New("it is empty")
	case d != nil && (d.By == "" || len(d.By)+len(d.Note) > maxText || d.Order > math.MaxInt64):
		return errors.New("it is no decision")
	case e != nil && (len(e.ID)+len(e.Title)+len(e.Kind)+len(e.Cloudlet) > maxText || e.At != nil && !geo.OnEarth(e.At.Degrees())):
		return errors.New("it is no event")
	}
	return nil
}

// Watch says which of the decisions on one cloudlet's calls a node has heard. The hubs number those from 1.
type Watch struct {
	Cloudlet string `json:"of"`
	// List names that numbering, which a restore or an upgrade may change.
	List uint32 `json:"list"`
	// Runs are the first and last numbers of what was heard. They fall, and do not touch.
	Runs [][2]uint64 `json:"runs"`
}

// Newest returns the highest number up to last that was not heard, or 0.
func (w *Watch) Newest(last uint64) uint64 {
	if len(w.Runs) == 0 || w.Runs[0][1] < last {
		return last
	}
	return min(w.Runs[0][0]-1, last)
}

// Add notes the number that Newest has given.
func (w *Watch) Add(n uint64) {
	if len(w.Runs) > 0 && w.Runs[0][1] >= n {
		w.Runs[0][0] = n
	} else {
		w.Runs = slices.Insert(w.Runs, 0, [2]uint64{n, n})
	}
	if len(w.Runs) > 1 && w.Runs[1][1]+1 >= n {
		w.Runs[1][1] = w.Runs[0][1]
		w.Runs = w.Runs[1:]
	}
	const mostRuns = 16 // What is forgotten is only sent again.
	w.Runs = w.Runs[:min(len(w.Runs), mostRuns)]
}

// Question confirms the last Answer, and waits for the next.
type Question struct {
	// Taken has the Key of each of its items that the hubs now have.
	Taken []uint64 `json:"taken"`
	// Decisions are some that its Watched lacked, and Heard is what becomes of those with them.
	Decisions []call.Decision `json:"decisions"`
	Heard     []Watch         `json:"heard,omitempty"`
	// Restored, unless 0, is the Unix millisecond at which the hubs last went on from an earlier state.
	Restored uint64 `json:"restored,omitempty"`
	// Fates answer its About.
	Fates []Fate `json:"fates,omitempty"`
}

// Fate says whether a cloudlet is retired, or was never in the fleet.
type Fate struct {
	Cloudlet string `json:"cloudlet"`
	Gone     bool   `json:"gone"`
}

// Answer comes once a cloudlet has something to tell or to ask.
type Answer struct {
	Items   []Item
	Watched []Watch
	// About are cloudlets whose Fate it asks for.
	About []string
}
