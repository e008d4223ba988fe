package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/ranking"
)

// A lean stream is the board's. After its first "status" it sends only JSON merge patches (RFC 7386) of
// that, as events without a name. Its status also has what a board would otherwise keep asking for.
type leanStatus struct {
	summary
	// Troubles hides those of the summary, since the fleetStatus has them.
	Troubles *struct{} `json:"troubles,omitempty"`
	Gravest  *gravest  `json:"gravest"`
	// Unowned counts the scenes that nobody has.
	Unowned   int    `json:"unowned"`
	Urgent    uint32 `json:"urgent"`
	Districts int    `json:"districts"`
	// Photos are those of the latest ranking, by the index of their event, so that the ranking is sent once.
	Photos map[int][]ranking.Photo `json:"photos"`
}

// leanState is what a reader knows after some news.
type leanState struct {
	// status lacks the time.
	status  jsonObject
	fleet   *fleetNews
	edition edition
}

type leanNews struct {
	*leanState
	// now is by the hub's clock, and made by the machine's.
	now, made time.Time
	// whole lacks the fleetStatus.
	whole []byte
	// steps has the event that leads here from each leanStep.
	steps sync.Map
}

type leanStep struct {
	from             *leanState
	withTime, packed bool
}

func (s *server) leanNewsOf(now summary, photos [][]string, scenes *gravest, fleet func() (*fleetNews, error)) (n *leanNews, err error) {
	if now.Fresh {
		now.BehindMs = new(int64)
	}
	newest, _ := s.Ledger.NewestRules()
	status := leanStatus{now, nil, scenes, cmp.Or(scenes, &gravest{}).unowned, s.crier.urgent.Load(), len(newest.Districts.All()), map[int][]ranking.Photo{}}
	for i, ids := range photos {
		status.Photos[i] = photoLinks(ids)
	}
	n = &leanNews{leanState: &leanState{}, now: now.Now, made: time.Now()}
	if now.Latest != nil {
		n.edition = *now.Latest
	}
	if n.fleet, err = fleet(); err != nil {
		return nil, err
	}
	if n.whole, err = json.Marshal(status); err == nil {
		err = json.Unmarshal(n.whole, &n.status)
	}
	delete(n.status, "now")
	return n, err
}

// step also reports whether no more than the counts of calls have changed. The most urgent calls are then the same.
func (n *leanNews) step(asked leanStep) (event []byte, onlyCounts bool) {
	made, _ := n.steps.LoadOrStore(asked, sync.OnceValues(func() ([]byte, bool) {
		patch := mergePatch(asked.from.status, n.status)
		for name, value := range n.fleet.patchFrom(asked.from.fleet) {
			patch[name] = value
		}
		if asked.withTime {
			patch["now"] = n.now
		}
		data, _ := json.Marshal(patch) // it was read from JSON
		delete(patch, "calls")
		delete(patch, "unowned")
		return pack(fmt.Appendf(nil, "data:%s\n\n", data), asked.packed), len(patch) == 0
	}))
	return made.(func() ([]byte, bool))()
}

// jsonObject has the text of each member, so that only those which have changed need be read.
type jsonObject map[string]json.RawMessage

// objectIn returns nil unless a text is an object.
func objectIn(text json.RawMessage) (members jsonObject) {
	if bytes.HasPrefix(text, []byte("{")) {
		_ = json.Unmarshal(text, &members) // It was read from JSON.
	}
	return members
}

// mergePatch returns what turns one object into another.
func mergePatch(from, to jsonObject) map[string]any {
	patch := map[string]any{}
	for name := range from {
		if _, stays := to[name]; !stays {
			patch[name] = nil
		}
	}
	for name, value := range to {
		if bytes.Equal(from[name], value) || from[name] == nil && string(value) == "null" {
			continue
		}
		patch[name] = value
		if was, is := objectIn(from[name]), objectIn(value); was != nil && is != nil {
			patch[name] = mergePatch(was, is)
		}
	}
	return patch
}

// leanTeller gives the time only each minute, or if the hub's clock has jumped. A packet and its acknowledgement
// cost more than the counts of calls in it, so it leaves out every other pulse that has nothing else.
func leanTeller(holder access.Holder, packed bool) teller {
	var known *leanState
	var now, told, sent time.Time
	return func(whole *news) (events []byte, _ error) {
		n, err := whole.lean()
		if err != nil {
			return nil, err
		}
		passed := n.made.Sub(told)
		withTime := passed > time.Minute || (n.now.Sub(now)-passed).Abs() > pulse/2
		if withTime {
			now, told = n.now, n.made
		}
		if known != nil {
			var onlyCounts bool
			if events, onlyCounts = n.step(leanStep{known, withTime, packed}); onlyCounts && n.made.Sub(sent) < pulse*3/2 {
				return nil, nil
			}
		} else if known, events = new(leanState), pack(fmt.Appendf(nil, "event: status\ndata: %s\n\n", withHolder(slices.Concat(n.whole[:len(n.whole)-1], []byte(","), n.fleet.whole[1:]), holder)), packed); packed {
			events = slices.Concat(gzipHeader, events)
		}
		if n.edition != known.edition && whole.ranking != nil {
			events = whole.ranking.after(events, packed)
		}
		known, sent = n.leanState, n.made
		return events, nil
	}
}
