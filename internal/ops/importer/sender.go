package importer

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/cloudlet/lan"
	"crest/internal/model/report"
)

const (
	// A batch is one commit at its cloudlet. Both limits are well inside the API's.
	batchReports = 2000
	batchBytes   = 1 << 20
	// roundBytes bounds the reports that wait while the round before them is sent.
	roundBytes = 32 << 20
	// itemBytes is about what an item and its questions take beside its text.
	itemBytes = 4000

	parallelCloudlets = 64
)

// sender delivers items in rounds: one is gathered while the one before it is
// sent. Each cloudlet gets its reports in order.
type sender struct {
	router   router
	client   *http.Client
	folder   string
	patience time.Duration
	twins    string
	progress *progress

	waiting      []*item
	waitingBytes int
	sending      errgroup.Group
	// lost marks the cloudlets that were given up on. Their reports go nowhere
	// else, where a second run would not find them.
	lost []bool
	// heldBack marks the reporters with a row that could not be sent. Their later rows wait, to keep their order.
	heldBack map[string]bool
	// waitForRoom marks, for each cloudlet, the reporters with a row for which it had no room. Their later rows wait too, but for calls.
	waitForRoom []map[string]bool
	// used marks the cloudlets that have rows of the file.
	used []bool
	// searches are the bodies that ask a cloudlet for its traces.
	searches [][]byte
	traces   *traces
	strays   strays
	// lastAt holds the cloudlet of each reporter's latest row so far.
	lastAt map[string]int
	// returning holds each saved call's latest line so far, if that has a note which was replaced. hasAllRows means that no later line can come.
	returning  map[claim]*inquiry
	hasAllRows bool
}

func newSender(o Options, p *progress, from *source) (_ *sender, err error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns = 0
	s := &sender{
		router: newRouter(o.To), client: &http.Client{Transport: lan.Discreet(transport)}, folder: o.Folder, patience: o.Patience, progress: p, twins: o.Twins,
		lost: make([]bool, len(o.To)), used: make([]bool, len(o.To)), heldBack: map[string]bool{}, lastAt: map[string]int{},
		searches: searchBodies(from.keys), traces: newTraces(from, len(o.To)), returning: map[claim]*inquiry{},
		waitForRoom: make([]map[string]bool, len(o.To)),
	}
	s.sending.SetLimit(1)
	s.strays, err = loadStrays(o.Strays)
	for one := range s.strays.noted {
		if to, listed := s.router.byID[one.cloudlet]; listed && !o.To[to].Retired {
			s.traces.addHome(one.sender, to)
		}
	}
	return s, err
}

func (s *sender) add(ctx context.Context, it *item) {
	if !s.router.takesOwn(it) {
		s.progress.caution(it.At, "the producer is not in this cluster, or is retired, so another cloudlet takes the report")
	}
	s.waiting = append(s.waiting, it)
	if s.waitingBytes += itemBytes + 4*len(it.Text); s.waitingBytes >= roundBytes {
		s.flush(ctx)
	}
}

// flush waits for the round being sent, and starts the next.
func (s *sender) flush(ctx context.Context) {
	round := s.waiting
	s.waiting, s.waitingBytes = nil, 0
	s.sending.Go(func() error {
		s.deliver(ctx, s.lookUp(ctx, round))
		return nil
	})
}

func (s *sender) deliver(ctx context.Context, inquiries []*inquiry) {
	later := newLaterLines()
	fresh, strays := s.plan(inquiries, later)
	if err := s.strays.note(strays); err != nil {
		for one := range strays {
			to := s.router.byID[one.cloudlet]
			if !s.lost[to] {
				s.giveUp(ctx, to, fresh[to][0], err)
			}
		}
	}
	atEach(fresh, func(to int, items []*item) { s.send(ctx, to, items) })
	if len(later.items) > 0 {
		s.deliver(ctx, s.lookUp(ctx, later.items))
	}
}

// atEach does the work of many cloudlets at once.
func atEach[T any](byCloudlet [][]T, work func(to int, all []T)) {
	var cloudlets errgroup.Group
	cloudlets.SetLimit(parallelCloudlets)
	for to, all := range byCloudlet {
		if len(all) > 0 {
			cloudlets.Go(func() error { work(to, all); return nil })
		}
	}
	_ = cloudlets.Wait() // Failures are counted by row.
}

// wait returns once every item has been dealt with.
func (s *sender) wait(ctx context.Context) {
	s.flush(ctx)
	_ = s.sending.Wait() // Failures are counted by row.
	s.hasAllRows = true
	s.deliver(ctx, s.returningNotes())
}

// send counts what becomes of the items.
func (s *sender) send(ctx context.Context, to int, items []*item) {
	cloudlet := s.router.cloudlets[to]
	items = s.withoutWaiting(to, items)
	for len(items) > 0 && !s.lost[to] {
		r, err := s.nextRequest(cloudlet, items)
		if err != nil {
			s.progress.bad(items[0].At, err)
			items = items[1:]
			continue
		}
		outcomes, err := s.post(ctx, cloudlet, r)
		lacksRoom := !r.isBatch() && err == nil && outcomes[0].lacksRoom()
		if lacksRoom && !items[0].cannotWait() {
			items = append(items[:1], s.holdBackAfter(to, items[0], items[1:])...)
		} else if lacksRoom {
			if outcomes, err = s.post(ctx, cloudlet, withoutPhotos(cloudlet, items[0])); err == nil && outcomes[0].Status < http.StatusBadRequest {
				outcomes[0].Status, outcomes[0].Error = http.StatusRequestEntityTooLarge, "the row is saved without its photos, for which the cloudlet's disk has no room"
			}
		}
		unsent := 0
		if i := slices.IndexFunc(outcomes, func(o outcome) bool { return o.Status == http.StatusTooManyRequests }); i >= 0 {
			unsent, err = i, errLimited
		}
		if err != nil {
			s.giveUp(ctx, to, items[unsent], err)
		}
		s.count(items, outcomes)
		items = items[len(outcomes):]
	}
	s.progress.add(Counts{Unsent: len(items)})
}

func (it *item) cannotWait() bool { return sense(&it.Report).Travels() }

// holdBackAfter returns those of some rows that may overtake one for which a cloudlet has no room.
func (s *sender) holdBackAfter(to int, refused *item, later []*item) []*item {
	if refused.Reporter == "" {
		return later
	}
	if s.waitForRoom[to] == nil {
		s.waitForRoom[to] = map[string]bool{}
	}
	s.waitForRoom[to][refused.Reporter] = true
	return s.withoutWaiting(to, later)
}

// withoutWaiting counts the rows that it leaves out.
func (s *sender) withoutWaiting(to int, items []*item) []*item {
	return slices.DeleteFunc(items, func(it *item) bool {
		waits := s.waitForRoom[to][it.Reporter] && !it.cannotWait()
		if waits {
			s.count([]*item{it}, []outcome{{Outcome: report.Outcome{Status: http.StatusInsufficientStorage}}})
		}
		return waits
	})
}

func withoutPhotos(to Cloudlet, it *item) request {
	r := newBatch(to, batchPath)
	r.add(it.json())
	return r
}

func (s *sender) post(ctx context.Context, to Cloudlet, r request) ([]outcome, error) {
	return r.post(ctx, s.client, s.patience, s.waitingFor(to, s.patience))
}

func (s *sender) waitingFor(to Cloudlet, patience time.Duration) func(error) {
	return func(err error) { s.progress.printf("cloudlet %s: %v; trying for %v more\n", to.ID, err, patience) }
}

func (s *sender) giveUp(ctx context.Context, to int, first *item, err error) {
	if s.lost[to] = true; ctx.Err() == nil {
		s.progress.printf("cloudlet %s: %v; its rows from %v on are not sent\n", s.router.cloudlets[to].ID, err, first.At)
	}
}

// nextRequest holds the first items. A report with photos travels alone.
func (s *sender) nextRequest(to Cloudlet, items []*item) (r request, err error) {
	if len(items[0].Photos) > 0 {
		r = request{url: to.URL + reportsPath, token: to.Token, reports: 1}
		r.contentType, r.body, err = items[0].multipart(s.folder)
		return r, err
	}
	r = newBatch(to, batchPath)
	for i := 0; i < len(items) && len(items[i].Photos) == 0 && !r.full(); i++ {
		r.add(items[i].json())
	}
	return r, nil
}

func (s *sender) count(items []*item, outcomes []outcome) {
	var counts Counts
	for i, outcome := range outcomes {
		for _, warning := range outcome.Warnings {
			s.progress.caution(items[i].At, warning)
		}
		switch outcome.Status {
		case http.StatusCreated:
			counts.Saved++
		case http.StatusAccepted:
			counts.Saved++
			s.progress.caution(items[i].At, "the report is saved, and counts once its cloudlet's mirror answers")
		case http.StatusOK:
			counts.Repeated++
		case http.StatusConflict:
			s.progress.bad(items[i].At, errors.New("the row was imported before, with other photos or none: give it a new id or text to save it again"))
		case http.StatusTooManyRequests:
			counts.Unsent++
		case http.StatusInsufficientStorage:
			counts.Unsent++
			s.progress.caution(items[i].At, "the row is not sent, as the cloudlet's disk has no room for it: free some, and import the file again")
		default:
			s.progress.bad(items[i].At, errors.New(outcome.Error))
		}
	}
	s.progress.add(counts)
}
