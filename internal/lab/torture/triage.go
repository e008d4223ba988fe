package torture

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/model/call"
)

// callCopy is what a client knows that has asked one hub only for what changed.
type callCopy struct {
	rows    map[string]history.CallStanding
	version int
}

// read adds all pages of a list to a copy, and returns the last status. After a failure, the same changes are asked for again.
func (c *callCopy) read(ctx context.Context, r *reader, query string) int {
	for after, version := "", -1; ; {
		var page struct {
			Calls []struct {
				ID string
				history.CallStanding
				History []struct{ Decision struct{ Note string } }
			}
			Gone    []string
			Next    string
			Version int
		}
		status, body, _ := r.exchange(ctx, http.MethodGet, r.hub.URL+"/v1/calls?limit=1000&"+query+"&after="+after, bearer(r.cluster.Token), http.NoBody)
		if status != http.StatusOK {
			return status
		} else if json.Unmarshal(body, &page) != nil {
			return 0
		}
		if c.rows == nil {
			c.rows = map[string]history.CallStanding{}
		}
		for _, row := range page.Calls {
			c.rows[row.ID] = row.CallStanding
			for _, past := range row.History {
				hear(r, &r.record.Homecomings, past.Decision.Note)
			}
		}
		for _, id := range page.Gone {
			delete(c.rows, id)
		}
		if after == "" {
			version = page.Version
		}
		if after = page.Next; after == "" {
			c.version = version
			return status
		}
	}
}

func (c *callCopy) follow(ctx context.Context, r *reader) int {
	status := c.read(ctx, r, fmt.Sprint("since=", c.version))
	if status == http.StatusGone {
		*c = callCopy{}
		status = c.read(ctx, r, "since=0")
	}
	return status
}

// triageCalls follows each hub's changes, and gives the most urgent calls an owner in one decision, until ctx ends.
func (r *run) triageCalls(ctx context.Context) {
	for n := 0; sleep.For(ctx, r.sweepEvery()); n++ {
		reader := r.readers[n%len(r.readers)]
		reader.calls.follow(ctx, reader)
		r.decisions.RLock()
		r.assignGravestScene(ctx, reader, n)
		var page callsPage
		if reader.get(ctx, "/v1/calls?order=urgent&limit=3", &page) == nil && page.dropRescues() > 0 {
			var seen []call.Sight
			for _, row := range page.Calls {
				seen = append(seen, call.Sight{ID: row.ID, Seen: row.Version})
			}
			words := fmt.Sprint("team ", n)
			if r.post(ctx, "/v1/calls", words, map[string]any{"calls": seen, "owner": words, "by": author, "note": words}, new(any)) {
				note(r, &r.record.CallDecisions, words)
			}
		}
		r.decisions.RUnlock()
	}
}

// callViews returns a hub's rows as each way of asking gives them, or nothing if they changed meanwhile.
func (r *reader) callViews(ctx context.Context) (map[string]map[string]history.CallStanding, error) {
	var whole, urgent callCopy
	statuses := []int{whole.read(ctx, r, "state=all"), urgent.read(ctx, r, "state=all&order=urgent"), r.calls.follow(ctx, r)}
	if slices.ContainsFunc(statuses, func(status int) bool { return status != http.StatusOK }) {
		return nil, fmt.Errorf("the whole list, that by urgency and the changes ended with the statuses %v", statuses)
	}
	views := map[string]map[string]history.CallStanding{history.WholeList: whole.rows, "by urgency": urgent.rows, "by changes": r.calls.rows}
	if r.calls.version != whole.version {
		r.say.Printf("the calls at %s did not stand still, so their orders and changes are not compared", r.hub.ID)
		clear(views)
	}
	return views, nil
}
