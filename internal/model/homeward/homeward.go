// Package homeward defines what a node that works by itself has to tell the hubs, and what they tell it in return.
// It travels as a dispatch, or in a bundle that is carried by hand.
package homeward

import (
	"encoding/json"
	"errors"
	"math"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/geo"
)

// Item is one piece of news. Exactly one of its pointers is set.
type Item struct {
	Decision *call.Decision `json:"decision,omitempty"`
	Event    *Event         `json:"event,omitempty"`
	// Carried is another cloudlet's news, which has come by hand.
	Carried *Signed[[]Item] `json:"carried,omitempty"`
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

// Watch is a call's message that a cloudlet's staff see, and how many decisions they know on it.
type Watch struct {
	Key       uint64
	Decisions int
}

// WatchBytes is what a Watch adds to an Answer.
const WatchBytes = 9

// Question confirms the last Answer, and waits for the next.
type Question struct {
	// Taken has the Key of each of its items that the hubs now have.
	Taken []uint64 `json:"taken"`
	// Decisions are on its watched messages.
	Decisions []call.Decision `json:"decisions"`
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

// Encode takes three bytes for the question that every new link gets.
func (q Question) Encode() []byte {
	var w wire.Writer
	w.Len(len(q.Taken))
	for _, key := range q.Taken {
		w.Fixed64(key)
	}
	writeList(&w, q.Decisions)
	writeList(&w, q.Fates)
	return w
}

// DecodeQuestion is the reverse of Encode.
func DecodeQuestion(data []byte) (q Question, _ error) {
	in := wire.NewReader(data)
	for range in.Len() {
		q.Taken = append(q.Taken, in.Fixed64())
	}
	q.Decisions, q.Fates = readList[call.Decision](in), readList[Fate](in)
	return q, in.End()
}

// Encode takes about 300 bytes for a decision.
func (a Answer) Encode() []byte {
	var w wire.Writer
	writeList(&w, a.Items)
	writeList(&w, a.About)
	w.Len(len(a.Watched))
	for _, watch := range a.Watched {
		w.Fixed64(watch.Key)
		w.Uint(uint64(watch.Decisions))
	}
	return w
}

// DecodeAnswer is the reverse of Encode.
func DecodeAnswer(data []byte) (a Answer, _ error) {
	in := wire.NewReader(data)
	a.Items, a.About = readList[Item](in), readList[string](in)
	for range in.Len() {
		a.Watched = append(a.Watched, Watch{in.Fixed64(), int(in.UintUpTo(math.MaxInt32))})
	}
	return a, in.End()
}

// Fitting returns the first of a list that take at most so many bytes, and at least one.
func Fitting[T any](list []T, bytes int) []T {
	for i, member := range list {
		text, _ := json.Marshal(member) // These types always encode.
		if bytes -= len(text); bytes < 0 && i > 0 {
			return list[:i]
		}
	}
	return list
}

func writeList[T any](w *wire.Writer, list []T) {
	w.Len(len(list))
	for _, member := range list {
		text, _ := json.Marshal(member) // These types always encode.
		w.Bytes(text)
	}
}

func readList[T any](in *wire.Reader) (list []T) {
	for range in.Len() {
		var member T
		if json.Unmarshal(in.Bytes(), &member) != nil {
			in.Fail()
			break
		}
		list = append(list, member)
	}
	return list
}
