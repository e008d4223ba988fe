package importer

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/report"
)

const (
	// A batch is one commit at its cloudlet. Both limits are well inside the API's.
	batchReports = 2000
	batchBytes   = 1 << 20
	// roundBytes bounds the reports that wait while the round before them is sent.
	roundBytes = 16 << 20
	// itemBytes is about what an item takes beside its text.
	itemBytes = 400

	parallelCloudlets = 64
)

// sender delivers items in rounds: one is gathered while the one before it is
// sent. Each cloudlet gets its reports in order.
type sender struct {
	router   router
	client   *http.Client
	folder   string
	patience time.Duration
	progress *progress

	// work is what is done with a cloudlet's items: deliver, or lookUp before that.
	work func(ctx context.Context, to int, items []*item)
	// former gives the Counts of the rows that are not to be sent, by their numbers.
	former sync.Map

	waiting      [][]*item
	waitingBytes int
	sending      errgroup.Group
	// lost marks the cloudlets that were given up on. Their reports go nowhere
	// else, where a second run would not find them.
	lost []bool
}

func newSender(o Options, p *progress) *sender {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns = 0
	s := &sender{
		router: newRouter(o.To), client: &http.Client{Transport: transport}, folder: o.Folder, patience: o.Patience, progress: p,
		waiting: make([][]*item, len(o.To)), lost: make([]bool, len(o.To)),
	}
	s.sending.SetLimit(1)
	return s
}

func (s *sender) add(ctx context.Context, it *item) {
	if s.skipsFormer(it) {
		return
	}
	to, known := s.router.route(it)
	if !known {
		s.progress.caution(it.At, "the producer is not in this cluster, so another cloudlet takes the report")
	}
	s.queue(ctx, to, it)
}

func (s *sender) queue(ctx context.Context, to int, it *item) {
	s.waiting[to] = append(s.waiting[to], it)
	if s.waitingBytes += itemBytes + len(it.Text); s.waitingBytes >= roundBytes {
		s.flush(ctx)
	}
}

// flush waits for the round being sent, and starts the next.
func (s *sender) flush(ctx context.Context) {
	round := s.waiting
	s.waiting, s.waitingBytes = make([][]*item, len(round)), 0
	s.sending.Go(func() error {
		var cloudlets errgroup.Group
		cloudlets.SetLimit(parallelCloudlets)
		for to, items := range round {
			if len(items) > 0 {
				cloudlets.Go(func() error { s.work(ctx, to, items); return nil })
			}
		}
		return cloudlets.Wait()
	})
}

// wait returns once every item has been dealt with.
func (s *sender) wait(ctx context.Context) {
	s.flush(ctx)
	_ = s.sending.Wait() // Failures are counted by row.
}

func (s *sender) close(ctx context.Context) {
	s.wait(ctx)
	s.client.CloseIdleConnections()
}

// deliver sends items, and then again under new ids those whose ids were taken.
func (s *sender) deliver(ctx context.Context, to int, items []*item) {
	taken := s.send(ctx, to, items)
	for _, it := range taken {
		it.rename()
		s.progress.caution(it.At, "the id belongs to a different report, so the row is saved beside it as ID~HASH")
	}
	for _, it := range s.send(ctx, to, taken) {
		s.progress.bad(it.At, errors.New("the row was imported before with different photos: give it a new id"))
	}
}

// send counts what becomes of the items, but returns those whose ids are taken.
func (s *sender) send(ctx context.Context, to int, items []*item) (taken []*item) {
	cloudlet := s.router.cloudlets[to]
	for len(items) > 0 && !s.lost[to] {
		r, err := s.nextRequest(cloudlet, items)
		if err != nil {
			s.progress.bad(items[0].At, err)
			items = items[1:]
			continue
		}
		outcomes, err := s.post(ctx, cloudlet, r)
		unsent := 0
		if i := slices.IndexFunc(outcomes, func(o report.Outcome) bool { return o.Status == http.StatusTooManyRequests }); i >= 0 {
			unsent, err = i, errLimited
		}
		if err != nil {
			s.giveUp(ctx, to, items[unsent], err)
		}
		taken = append(taken, s.count(items, outcomes)...)
		items = items[len(outcomes):]
	}
	s.progress.add(Counts{Unsent: len(items)})
	return taken
}

func (s *sender) post(ctx context.Context, to Cloudlet, r request) ([]report.Outcome, error) {
	return r.post(ctx, s.client, s.patience, func(err error) {
		s.progress.printf("cloudlet %s: %v; trying for %v more\n", to.ID, err, s.patience)
	})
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
	return batch(to, batchPath, items), nil
}

// batch holds the first items, up to one whose photos must be sent.
func batch(to Cloudlet, path string, items []*item) request {
	r := request{url: to.URL + path, token: to.Token, contentType: "application/x-ndjson"}
	for _, it := range items {
		if len(it.Photos) > 0 && path == batchPath || r.reports == batchReports || len(r.body) >= batchBytes {
			break
		}
		r.body = append(append(r.body, it.json()...), '\n')
		r.reports++
	}
	return r
}

func (s *sender) count(items []*item, outcomes []report.Outcome) (taken []*item) {
	var counts Counts
	for i, outcome := range outcomes {
		switch outcome.Status {
		case http.StatusCreated:
			counts.Saved++
		case http.StatusOK:
			counts.Repeated++
		case http.StatusConflict:
			taken = append(taken, items[i])
		case http.StatusTooManyRequests:
			counts.Unsent++
		default:
			s.progress.bad(items[i].At, errors.New(outcome.Error))
		}
	}
	s.progress.add(counts)
	return taken
}
