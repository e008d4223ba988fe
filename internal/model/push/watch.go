package push

import (
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// KeptFor is how long a push waits for its receiver.
	KeptFor = 3 * 24 * time.Hour
	// mostAdded keeps a commit small.
	mostAdded = 100
)

// Watch turns what is so now into changes of one Queue. A new Watch may take over at any time.
type Watch struct {
	// Epoch is the length of one.
	Epoch time.Duration
	// NewID returns one that no push has had.
	NewID func() string

	// seen has when each key was first seen without a break, and missed when each told one was first missed.
	seen, missed map[string]time.Time
}

// settles is how long an item must be so before it is pushed. A cloudlet that is late for a ranking darkens no district.
func (w *Watch) settles(t Type) time.Duration {
	if t == DarkDistrict {
		return min(w.Epoch/2, time.Minute)
	}
	return 0
}

// lingers is how long a key is remembered after its item. An event that hovers about the last rank is pushed once.
func (w *Watch) lingers(key string) time.Duration {
	if strings.HasPrefix(key, string(NewLeader)) {
		return 12 * w.Epoch
	}
	return 0
}

// Look returns the change that the items call for. If isWhole is false, others may be so too.
// It also reports whether a later look at the same items could find more to do.
func (w *Watch) Look(q Queue, items []Item, isWhole bool, now time.Time) (c Change, isUnsettled bool) {
	waiting := map[Type]int{}
	for _, p := range q.Waiting {
		if waiting[p.Type]++; now.Sub(p.At) > KeptFor {
			c.Expired = append(c.Expired, p.ID)
		}
	}
	seen, missed := map[string]time.Time{}, map[string]time.Time{}
	for _, item := range items {
		for _, key := range item.Keys {
			seen[key] = since(w.seen, key, now)
		}
		switch {
		case q.Knows(item.Keys): // Its scene may have gained a call, which must not pass for new when the first is closed.
			c.Told = append(c.Told, slices.DeleteFunc(slices.Clone(item.Keys), func(key string) bool { return q.Told[key] })...)
		case waiting[item.Type] >= MostWaiting:
		case now.Sub(seen[item.Keys[0]]) < w.settles(item.Type) || len(c.Added) == mostAdded:
			isUnsettled = true
		default:
			if data := item.Describe(); data != nil {
				waiting[item.Type]++
				c.Added = append(c.Added, Push{w.NewID(), item.Type, item.Keys, data, now})
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(q.Told)) {
		if _, isSo := seen[key]; !isSo && isWhole {
			if missed[key] = since(w.missed, key, now); now.Sub(missed[key]) >= w.lingers(key) {
				c.Forgot = append(c.Forgot, key)
			}
		}
	}
	w.seen, w.missed = seen, missed
	return c, isUnsettled || !isWhole
}

func since(times map[string]time.Time, key string, now time.Time) time.Time {
	if at, known := times[key]; known {
		return at
	}
	return now
}
