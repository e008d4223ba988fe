package torture

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

// handleIncidents gives ranked events a status and a note, until ctx ends.
func (r *run) handleIncidents(ctx context.Context) {
	dice := r.dice(forIncidents)
	for n := 0; sleep.For(ctx, 2*r.sweepEvery()); n++ {
		r.decisions.RLock()
		if latest := r.newest(); latest != nil && len(latest.Events) > 0 {
			h := history.Handling{Event: latest.Events[dice.IntN(len(latest.Events))].ID, Note: fmt.Sprint("handling ", n)}
			status := []string{"open", "assigned", "closed"}[dice.IntN(3)]
			if r.post(ctx, h.Path(), h.Note, map[string]string{"status": status, "by": author, "note": h.Note}, new(any)) {
				note(r, &r.record.Handlings, h)
			}
		}
		r.decisions.RUnlock()
	}
}

// readLists asks the hubs for each list at nearly one moment, so that most answers can be compared.
func (r *run) readLists(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	paths := map[string]bool{"/v1/incidents?status=all": true, latePath: true, "/v1/rulings": true}
	for _, h := range r.record.Handlings {
		paths[h.Path()] = true
	}
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		for _, reader := range r.readers {
			for read := reader.readList(ctx, path); !read && sleep.For(ctx, poll); {
				read = reader.readList(ctx, path)
			}
		}
	}
}

const latePath = "/v1/late"

// withoutGallery drops the events' photos and texts, which arrive between steps.
func withoutGallery(body []byte) []byte {
	var lists map[string][]map[string]any
	if json.Unmarshal(body, &lists) != nil {
		return body
	}
	for _, events := range lists {
		for _, event := range events {
			delete(event, "photos")
			delete(event, "samples")
		}
	}
	bare, _ := json.Marshal(lists) // It was decoded from JSON.
	return bare
}

// readList records a list, unless the ledger changed meanwhile.
func (r *reader) readList(ctx context.Context, path string) bool {
	var before, after struct{ Facts int }
	failure := r.get(ctx, "/v1/status", &before)
	body, err := r.fetch(ctx, path)
	isAnswer := err == nil || errors.Is(err, errNotFound)
	if failure != nil || !isAnswer || r.get(ctx, "/v1/status", &after) != nil || before != after {
		return false
	}
	if path == latePath {
		body = withoutGallery(body)
	}
	hear(r, &r.record.Lists, history.List{Path: path, Body: string(body), Facts: after.Facts})
	return true
}
