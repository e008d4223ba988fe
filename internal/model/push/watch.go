package push

import (
	"slices"
	"strings"
	"time"
)

const (
	// KeptFor is how long a push waits for its receiver.
	KeptFor = 3 * 24 * time.Hour
	// MostWaiting bounds the waiting pushes of each Type. What finds no room is pushed later, if it is then still so.
	// Those that the receiver has singled out take no room, and one that is graver than all the others needs none.
	MostWaiting = 1000
	// mostKept bounds them with those too.
	mostKept = 10 * MostWaiting
	// mostAdded, of each Type, keeps a commit small.
	mostAdded = 100
	// An event is remembered for so many epochs after it has left the ranking. One that hovers about the last rank is pushed once.
	lingerEpochs = 12
)

// News is what is so now.
type News struct {
	// Items has the gravest scenes first.
	Items []Item
	// Lacking are the types of which others may be so too.
	Lacking []Type
}

// Sender is the one that sends a Queue's pushes.
type Sender interface {
	// IsSingledOut reports whether the receiver refuses a push while it takes others.
	IsSingledOut(id string) bool
	// Hold keeps a push from being sent, unless the receiver may have seen it. It reports whether it did.
	Hold(id string) bool
}

// Watch turns what is so now into changes of one Queue. A new Watch may take over at any time.
type Watch struct {
	// Epoch is the length of one.
	Epoch time.Duration
	// NewID returns one that no push has had.
	NewID  func() string
	Sender Sender

	// darkSince has when each district was first seen dark without a break.
	darkSince map[string]time.Time
}

// Look returns the change that the news calls for. It also reports whether a later look at the same news could find more to do.
func (w *Watch) Look(q Queue, news News, now time.Time) (c Change, isUnsettled bool) {
	news.Items = q.pinned(news.Items)
	isSo := make(map[string]bool, len(news.Items))
	for _, item := range news.Items {
		for _, key := range item.Keys {
			isSo[key] = true
		}
	}
	isOver := func(key string) bool { return !isSo[key] && !slices.Contains(news.Lacking, typeOf(key)) }
	c = w.forget(&q, isSo, isOver, now)
	rooms := map[Type]*room{}
	for _, t := range Types {
		rooms[t] = &room{}
	}
	for _, p := range q.Waiting {
		switch {
		case now.Sub(p.At) > KeptFor:
			c.Expired = append(c.Expired, p.ID)
		case p.Type == GraveScene && all(p.Keys, isOver) && w.Sender.Hold(p.ID):
			c.Withdrawn = append(c.Withdrawn, p.ID)
		default:
			rooms[p.Type].take(p.Urgency, w.Sender.IsSingledOut(p.ID))
		}
	}
	isUnsettled = len(news.Lacking)+len(c.Forgot)+len(c.Expired) > 0
	w.noteDarkness(news.Items, now)
	for _, item := range news.Items {
		room := rooms[item.Type]
		switch restated := q.restate(item); {
		case len(restated) > 0:
			c.Told = append(c.Told, restated...)
		case q.knows(item.Keys, item.Returned), !room.admits(item.Urgency):
		case room.added == mostAdded, w.mayBeLate(item, now):
			isUnsettled = true
		default:
			data := item.Describe()
			if isUnsettled = isUnsettled || data == nil; data != nil {
				room.take(item.Urgency, false)
				room.added++
				c.Added = append(c.Added, Push{w.NewID(), item.Type, item.Keys, item.Returned, item.Urgency, data, now})
			}
		}
	}
	return c, isUnsettled
}

// forget returns the change of the keys that have been told.
func (w *Watch) forget(q *Queue, isSo map[string]bool, isOver func(key string) bool, now time.Time) Change {
	c := Change{Left: map[string]time.Time{}}
	for key := range q.Told {
		switch left, hasLeft := q.Left[key]; {
		case hasLeft && now.Sub(left) >= lingerEpochs*w.Epoch:
			c.Forgot = append(c.Forgot, key)
		case hasLeft && isSo[key]:
			c.Back = append(c.Back, key)
		case hasLeft || !isOver(key):
		case typeOf(key) == NewLeader:
			c.Left[key] = now
		default:
			c.Forgot = append(c.Forgot, key)
		}
	}
	slices.Sort(c.Forgot)
	slices.Sort(c.Back)
	return c
}

// restate returns the keys of a scene's calls that an earlier release has stored without their standing.
func (q *Queue) restate(item Item) (keys []string) {
	for _, key := range item.Keys {
		if bare, _, isCalls := strings.Cut(key, standingMark); isCalls && q.Told[bare] && !q.Told[key] {
			keys = append(keys, key)
		}
	}
	return keys
}

func (w *Watch) noteDarkness(items []Item, now time.Time) {
	before := w.darkSince
	w.darkSince = map[string]time.Time{}
	for _, item := range items {
		if item.Type != DarkDistrict {
			continue
		}
		since, wasDark := before[item.Keys[0]]
		if !wasDark {
			since = now
		}
		w.darkSince[item.Keys[0]] = since
	}
}

// mayBeLate reports whether a district has been dark so briefly that its cloudlets may only be late for a ranking.
func (w *Watch) mayBeLate(item Item, now time.Time) bool {
	return item.Type == DarkDistrict && now.Sub(w.darkSince[item.Keys[0]]) < min(w.Epoch/2, time.Minute)
}

// room counts the waiting pushes of one Type. gravest is the urgency of those that take room.
type room struct{ kept, taken, gravest, added int }

func (r *room) take(urgency int, isSingledOut bool) {
	r.kept++
	if !isSingledOut {
		r.taken, r.gravest = r.taken+1, max(r.gravest, urgency)
	}
}

func (r *room) admits(urgency int) bool {
	return r.kept < mostKept && (r.taken < MostWaiting || urgency > r.gravest)
}

func typeOf(key string) Type {
	name, _, _ := strings.Cut(key, " ")
	return Type(name)
}

func all(keys []string, is func(key string) bool) bool {
	return !slices.ContainsFunc(keys, func(key string) bool { return !is(key) })
}
