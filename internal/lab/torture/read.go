package torture

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/cluster"
)

var errNotFound = errors.New("not found")

// reader records what one hub says.
type reader struct {
	*run
	calls callCopy
	hub   cluster.Node
	// pictured holds the report of each photo that the hub has served, by URL.
	pictured map[string]string
	// asOf is the latest time at which it is known to have held everything committed.
	asOf time.Time
	// oldProbe counts the turns of those that are not recent.
	oldProbe int

	// These are guarded by run.mu.
	said   map[string]bool
	read   map[history.Edition]*history.Ranking
	latest *history.Ranking
	// server is the hub that gave it.
	server string
}

type stepList struct {
	Rules map[string]struct {
		Settings history.Settings  `json:"settings"`
		Rulings  []history.Ruling  `json:"rulings"`
		Carried  []history.Carried `json:"carried"`
		Moving   []history.Carried `json:"moving"`
	} `json:"rules"`
	Steps []history.Step `json:"steps"`
}

func (l stepList) withRules(step history.Step) history.Step {
	step.Rulings, step.Carried, step.Moving = l.Rules[step.Rules].Rulings, l.Rules[step.Rules].Carried, l.Rules[step.Rules].Moving
	return step
}

func bearer(token string) http.Header { return http.Header{"Authorization": {"Bearer " + token}} }

func (r *reader) fetch(ctx context.Context, path string) ([]byte, error) {
	body, _, err := r.fetchNamed(ctx, path)
	return body, err
}

const hubHeader = "Crest-Hub"

// fetchNamed also returns the ID of the hub that answered.
func (r *reader) fetchNamed(ctx context.Context, path string) ([]byte, string, error) {
	response, body, err := r.roundTrip(ctx, http.MethodGet, r.hub.URL+path, bearer(r.cluster.Token), nil)
	switch status := response.StatusCode; {
	case err != nil:
		return nil, "", err
	case status == http.StatusNotFound:
		return nil, "", errNotFound
	case status != http.StatusOK:
		return nil, "", fmt.Errorf("%s answered %s with %d: %s", r.hub.ID, path, status, body)
	}
	return body, response.Header.Get(hubHeader), nil
}

func (r *reader) get(ctx context.Context, path string, into any) error {
	body, err := r.fetch(ctx, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, into)
}

// hear records an answer, unless the hub has given the same before.
func hear[T any](r *reader, list *[]history.Reading[T], value T) {
	at := time.Now()
	words, _ := json.Marshal(value) // it was decoded from JSON
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.said[string(words)] {
		r.said[string(words)] = true
		*list = append(*list, history.Reading[T]{Hub: r.hub.ID, At: at, Value: value})
	}
}

// inspect reads photos and repeats the probes until ctx ends, apart from watch, which it would delay.
func (r *reader) inspect(ctx context.Context) {
	for sleep.For(ctx, r.sweepEvery()/2) {
		_ = r.readPhotos(ctx, "latest", false) // it is asked again
		r.readTexts(ctx)
		r.repeatProbes(ctx)
	}
}

// watch reads until ctx ends. A hub that does not answer is simply asked again.
func (r *reader) watch(ctx context.Context) {
	for swept := (time.Time{}); sleep.For(ctx, r.untilNextLook()); {
		if r.readLatest(ctx); r.hasSkipped() || time.Since(swept) > r.sweepEvery() {
			_, _ = r.sweep(ctx, false)
			swept = time.Now()
		}
	}
}

// untilNextLook is short for as long as a ranking may be on time, since its delay is that of its first reading.
func (r *reader) untilNextLook() time.Duration {
	sinceCut := time.Duration(time.Now().UnixNano()) % r.epoch()
	r.mu.Lock()
	defer r.mu.Unlock()
	if sinceCut < history.Failover+r.Slack && (r.latest == nil || time.Since(r.latest.EndsAt) >= r.epoch()) {
		return poll
	}
	return min(r.paced(poll), r.epoch()-sinceCut+poll)
}

func (r *reader) readLatest(ctx context.Context) {
	latest := new(history.Ranking)
	body, server, err := r.fetchNamed(ctx, "/v1/rankings/latest")
	if err != nil || json.Unmarshal(body, latest) != nil || r.takeRanking(ctx, latest, false) != nil {
		return
	}
	if r.noteLatest(latest, server) {
		r.readFormats(ctx)
	}
}

// hasSkipped reports whether the latest epoch's first revision was overtaken before it was read. Only a sweep finds it.
func (r *reader) hasSkipped() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest != nil && r.read[history.Edition{Epoch: r.latest.Epoch, Revision: 1}] == nil
}

// noteLatest records an answer if its edition or its hub is new, and reports whether the edition is.
func (r *reader) noteLatest(latest *history.Ranking, server string) (changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if changed = r.latest == nil || r.latest.Edition != latest.Edition; changed || server != r.server {
		at := time.Now()
		r.record.Servers = append(r.record.Servers, history.Reading[string]{Hub: r.hub.ID, At: at, Value: server})
		r.record.Latest = append(r.record.Latest, history.Reading[history.Edition]{Hub: r.hub.ID, At: at, Value: latest.Edition})
	}
	r.latest, r.server = latest, server
	return changed
}

func (r *reader) readRanking(ctx context.Context, which string, again bool) (*history.Ranking, error) {
	var ranking history.Ranking
	if err := r.get(ctx, "/v1/rankings/"+which, &ranking); err != nil {
		return nil, err
	}
	if err := r.takeRanking(ctx, &ranking, again); err != nil {
		return nil, err
	}
	return &ranking, nil
}

// takeRanking adds its districts to a ranking, and records it.
func (r *reader) takeRanking(ctx context.Context, ranking *history.Ranking, again bool) error {
	if err := r.readDistricts(ctx, ranking, again); err != nil {
		return err
	}
	hear(r, &r.record.Rankings, *ranking)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.read[ranking.Edition] = ranking
	return nil
}

// sweep reads the steps, their rankings and the announcements. Unless again is
// set, it passes over rankings that it has read from this hub.
func (r *reader) sweep(ctx context.Context, again bool) (held history.Holding, err error) {
	var steps stepList
	if err := r.get(ctx, "/v1/steps", &steps); err != nil {
		return held, err
	}
	for _, step := range steps.Steps {
		which := fmt.Sprintf("%d?revision=%d", step.Epoch, step.Revision)
		if step.Ranks() && (again || !r.hasRead(step.Edition)) {
			if _, err := r.readRanking(ctx, which, again); err != nil {
				return held, err
			}
		}
		if step.Ranks() && again {
			if err := r.readPhotos(ctx, which, true); err != nil {
				return held, err
			}
		}
		hear(r, &r.record.Steps, steps.withRules(step))
	}
	var announced struct {
		Changes []history.Change `json:"changes"`
	}
	err = r.get(ctx, "/v1/changes?after=0", &announced)
	for _, change := range announced.Changes {
		hear(r, &r.record.Changes, change)
	}
	return history.Holding{Steps: len(steps.Steps), Changes: len(announced.Changes)}, err
}

func (r *reader) hasRead(e history.Edition) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.read[e] != nil
}

// readAllAgain asks each hub for its whole history, and then, since more may
// have been published meanwhile, for every ID.
func (r *run) readAllAgain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	for _, reader := range r.readers {
		held, err := reader.sweep(ctx, true)
		for err != nil && sleep.For(ctx, poll) {
			held, err = reader.sweep(ctx, true)
		}
		if err == nil {
			hear(reader, &r.record.Holdings, held)
		}
	}
	for _, reader := range r.readers {
		reader.lookUpAll(ctx)
		for _, announced := range r.record.Changes {
			if from := announced.Value.From; announced.Hub == reader.hub.ID && len(from) > 0 && history.IsProvisional(from[0]) {
				reader.lookUp(ctx, from[0], &r.record.Leads)
			}
		}
	}
}

// lookUpAll goes on past the highest ID that was ranked, since a restore leaves gaps.
func (r *reader) lookUpAll(ctx context.Context) {
	highest := 0
	for _, reading := range r.record.Rankings {
		for _, event := range reading.Value.Shown() {
			n, _ := strconv.Atoi(strings.TrimPrefix(event.ID, "E-")) // the judge objects to an ID that it cannot look up
			highest = max(highest, n)
		}
	}
	for n := 1; r.lookUp(ctx, fmt.Sprint("E-", n), &r.record.Lookups) || n <= highest; {
		n++
	}
}

// lookUp asks until the hub answers, and reports whether it knows the ID.
func (r *reader) lookUp(ctx context.Context, id string, into *[]history.Reading[history.Lookup]) bool {
	for {
		var lookup history.Lookup
		err := r.get(ctx, "/v1/events/"+id, &lookup)
		if err == nil {
			hear(r, into, lookup)
		}
		if err == nil || errors.Is(err, errNotFound) || !sleep.For(ctx, poll) {
			return err == nil
		}
	}
}

// owes counts the rankings that the hub has yet to give: a complete one from
// after the faults, every epoch before, and revisions that may still come.
func (r *reader) owes() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil || r.latest.EndsAt.Before(r.record.Calm.Add(r.epoch())) {
		return math.MaxInt32
	}
	if !r.latest.Complete {
		n++
	}
	first, newest, firstOut := r.latest.Epoch, map[int64]*history.Ranking{}, map[int64]time.Time{}
	for edition, ranking := range r.read {
		if before, known := firstOut[edition.Epoch]; !known || ranking.PublishedAt.Before(before) {
			firstOut[edition.Epoch] = ranking.PublishedAt
		}
		if before := newest[edition.Epoch]; before == nil || before.Revision < edition.Revision {
			newest[edition.Epoch] = ranking
		}
		first = min(first, edition.Epoch)
	}
	for epoch := first; epoch < r.latest.Epoch; epoch++ {
		ranking := newest[epoch]
		if r.record.Lost(epoch) {
			continue
		} else if ranking == nil {
			n++
		} else if from, to := r.record.RevisionWindow(firstOut[epoch]); ranking.Revisable() && from.After(r.record.Calm) && time.Now().Before(to.Add(r.sweepEvery())) {
			n++
		}
	}
	return n
}

// newest returns the highest ranking that any hub has given, or nil.
func (r *run) newest() (newest *history.Ranking) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, reader := range r.readers {
		if newest == nil || reader.latest != nil && reader.latest.PublishedAt.After(newest.PublishedAt) {
			newest = reader.latest
		}
	}
	return newest
}
