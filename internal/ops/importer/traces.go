package importer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"crest/internal/model/report"
	"crest/internal/step/feature"
)

// Before anything is sent, each cloudlet is asked once what it has of the file's senders and rows.

const tracesPath = reportsPath + "/traces"

// traces is what the cloudlets held when the import began. Only add is safe for concurrent use.
type traces struct {
	source *source
	mu     sync.Mutex
	// ends has an entry for each cloudlet, which is nil until that has answered.
	ends []*report.SearchEnd
	// homes lists the cloudlets that have reports of a sender.
	homes map[report.Key][]int
	// troubles holds each sender's reports of trouble, the newest last, and passed those that earlier rows of the file are.
	troubles map[report.Key][]trouble
	passed   map[receipt]bool
	// cleared is true of a sender whose newest word on any trouble at a cloudlet is an all-clear. It counts what the import has sent too.
	cleared map[senderAt]bool
	copies  copies
}

type senderAt struct {
	sender report.Key
	to     int
}

// receipt is a seq at a cloudlet.
type receipt struct {
	to  int
	seq uint64
}

type trace struct {
	to int
	report.Trace
}

// trouble is a saved report, and when it was made: in that moment, or at any time up to it if that is only when it was received.
type trouble struct {
	receipt
	made         moment
	orAnyEarlier bool
}

func newTraces(s *source, cloudlets int) *traces {
	return &traces{
		source: s, ends: make([]*report.SearchEnd, cloudlets), homes: map[report.Key][]int{},
		troubles: map[report.Key][]trouble{}, passed: map[receipt]bool{}, cleared: map[senderAt]bool{}, copies: newCopies(),
	}
}

func (t *traces) add(to int, found []report.Trace, end *report.SearchEnd) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ends[to] = end
	troubled, shown := map[report.Key]bool{}, map[uint64]bool{}
	for _, f := range found {
		if f.Report == nil {
			t.addHome(f.Key, to)
		} else if !shown[f.Seq] { // Each part of a long search may show it.
			shown[f.Seq] = true
			t.copies.add(trace{to, f}, t.source.derivedIDs[report.SenderKey("", f.Report.ID)])
		}
		if f.Trouble || f.AllClear {
			t.cleared[senderAt{f.Key, to}] = f.AllClear
		}
		if f.Trouble {
			t.troubles[f.Key], troubled[f.Key] = append(t.troubles[f.Key], t.troubleOf(to, f)), true
		}
	}
	for key := range troubled {
		slices.SortFunc(t.troubles[key], func(a, b trouble) int { return a.made.end().Compare(b.made.end()) })
	}
}

// clears reports whether a row is an all-clear, if it is a word on a trouble at all.
func (it *item) clears() (isAllClear, isWord bool) {
	if it.Reporter == "" || it.Withdraws {
		return false, false
	}
	stance := it.stance()
	return stance == feature.Disputing, stance == feature.Disputing || stance == feature.Happening
}

func (t *traces) addHome(sender report.Key, to int) {
	if i, listed := slices.BinarySearch(t.homes[sender], to); !listed {
		t.homes[sender] = slices.Insert(t.homes[sender], i, to)
	}
}

// troubleOf goes by the hub's clock for a report without a date, and for any that is compared with an export.
func (t *traces) troubleOf(to int, f report.Trace) trouble {
	when, eitherHalf := t.source.When(f.Time)
	claimed := moment{when: when}
	if eitherHalf {
		claimed = claimed.eitherHalf()
	}
	if !claimed.dated() || t.source.Layout.Own {
		return trouble{receipt{to, f.Seq}, moment{when: f.Received}, true}
	}
	claimed.dayOnly = claimed.when.Format(time.TimeOnly) == "00:00:00"
	return trouble{receipt{to, f.Seq}, claimed, false}
}

// outdated reports whether a row would wrongly pass for the last word on a trouble that its sender has saved, and that is
// no earlier row of the file. An all-clear does if it may be older. Other words do if they are older, and give no place.
func (t *traces) outdated(it *item) bool {
	key := it.senderKey()
	left := t.troubles[key]
	for len(left) > 0 && t.passed[left[len(left)-1].receipt] {
		left = left[:len(left)-1]
		t.troubles[key] = left
	}
	if len(left) == 0 || !left[len(left)-1].made.mayFollow(it.said()) {
		return false
	}
	newest, says := left[len(left)-1], callReader().Extract(&it.Report, nil)
	older := !newest.orAnyEarlier && !it.said().mayFollow(newest.made)
	return says.Stance == feature.Disputing || says.Stance == feature.Aside && older && len(says.Phrases) == 0 && it.Place == ""
}

// searchAll waits for no cloudlet that fails. One that is needed is asked again.
func (s *sender) searchAll(ctx context.Context) {
	s.atServing(func(to int) { _ = s.search(ctx, to, 0) })
}

func (s *sender) atServing(work func(to int)) {
	serving := make([][]int, len(s.router.cloudlets))
	for _, to := range s.router.serving {
		serving[to] = []int{to}
	}
	atEach(serving, func(to int, _ []int) { work(to) })
}

// search does nothing if the cloudlet has answered.
func (s *sender) search(ctx context.Context, to int, patience time.Duration) error {
	if s.traces.ends[to] != nil {
		return nil
	}
	var all []report.Trace
	var end *report.SearchEnd
	for _, body := range s.searches {
		err := persist(ctx, patience, s.waitingFor(s.router.cloudlets[to], patience), func() (err error) {
			var found []report.Trace
			found, end, err = s.trySearch(ctx, to, body)
			all = append(all, found...)
			return err
		})
		if err != nil {
			return err
		}
	}
	s.traces.add(to, all, end)
	return nil
}

// searchBodies returns at least one.
func searchBodies(keys map[report.Key]bool) (bodies [][]byte) {
	for part := range slices.Chunk(slices.Collect(maps.Keys(keys)), report.MaxKeys) {
		bodies = append(bodies, encode(report.Search{Keys: part}))
	}
	if len(bodies) == 0 {
		return [][]byte{encode(report.Search{})}
	}
	return bodies
}

func (s *sender) trySearch(ctx context.Context, to int, body []byte) (found []report.Trace, _ *report.SearchEnd, _ error) {
	cloudlet := s.router.cloudlets[to]
	r := request{url: cloudlet.URL + tracesPath, token: cloudlet.Token, contentType: "application/json", body: body}
	status, answer, err := r.exchange(ctx, s.client, maxTracesBytes)
	if err != nil {
		return nil, nil, err
	}
	if status != http.StatusOK {
		return nil, nil, failure(status, answer)
	}
	for lines := json.NewDecoder(bytes.NewReader(answer)); ; {
		var line report.Trace
		switch err := lines.Decode(&line); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return nil, nil, errors.New("it cannot read its reports to their end")
		case err != nil, line.End == nil && line.Seq == 0:
			return nil, nil, fmt.Errorf("%w (%.120q)", errNoCloudlet, bytes.TrimSpace(answer))
		case line.End != nil:
			return found, line.End, nil
		}
		found = append(found, line)
	}
}
