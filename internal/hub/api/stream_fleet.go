package api

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"crest/internal/model/health"
)

// fleetStatus is the part of a lean status that is the same for every reader. In a region it is by far the largest, and seldom changes.
type fleetStatus struct {
	Links    linksAndBacklog  `json:"links"`
	Idle     []idleSite       `json:"idle"`
	Troubles []health.Trouble `json:"troubles"`
}

// fleetNews is a fleetStatus as it is sent. It is replaced only when that changes, so two are compared by their addresses.
type fleetNews struct {
	silent  []silence
	whole   []byte
	members jsonObject
	// number counts them, and patches has the patch that leads here from each earlier number.
	number  int
	patches sync.Map
}

// sameSilence is how far the start of one silence may differ between two readings of the links.
const sameSilence = 2 * time.Second

func (s *server) fleetNewsNow() (*fleetNews, error) {
	s.crier.fleetMu.Lock()
	defer s.crier.fleetMu.Unlock()
	status, last := fleetStatus{s.silences(), s.idle.list(), s.troubles()}, s.crier.fleet
	if last == nil {
		last = &fleetNews{}
	}
	isSame := func(a, b silence) bool { return a.ID == b.ID && a.Since.Sub(b.Since).Abs() <= sameSilence }
	if last.silent != nil && slices.EqualFunc(status.Links.Silent, last.silent, isSame) {
		status.Links.Silences = new(*status.Links.Silences)
		status.Links.Silent = last.silent
	}
	whole, err := json.Marshal(status)
	if err != nil || bytes.Equal(whole, last.whole) {
		return last, err
	}
	s.crier.fleet = &fleetNews{silent: status.Links.Silent, whole: whole, number: last.number + 1}
	return s.crier.fleet, json.Unmarshal(whole, &s.crier.fleet.members)
}

// patchFrom returns the members of a merge patch.
func (n *fleetNews) patchFrom(earlier *fleetNews) map[string]json.RawMessage {
	if earlier == n {
		return nil
	}
	made, _ := n.patches.LoadOrStore(earlier.number, sync.OnceValue(func() map[string]json.RawMessage {
		members := map[string]json.RawMessage{}
		for name, value := range mergePatch(earlier.members, n.members) {
			members[name], _ = json.Marshal(value) // it was read from JSON
		}
		return members
	}))
	return made.(func() map[string]json.RawMessage)()
}
