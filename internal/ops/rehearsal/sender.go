package rehearsal

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/report"
	"crest/internal/ops/cluster"
)

const (
	// A report goes in a request of its own, unless others are waiting too: for the processor, or because
	// maxInFlight requests are open. Then short ones go up to maxBatch together, so that no burst is held back.
	maxInFlight    = 16
	maxBatch       = 256
	shortBytes     = 4096
	requestTimeout = 30 * time.Second
	retryPause     = 100 * time.Millisecond
	// idleTimeout returns the sockets of a burst, so that a thousand cloudlets
	// fit the limit on open files.
	idleTimeout = 5 * time.Second
)

// Delivery is one report on its way to a cloudlet.
type Delivery struct {
	Producer string
	// Report needs an ID, for retries.
	Report report.Report
	Photos []Photo
	Due    time.Time

	// The Sender fills in the rest. Sent is when the first try began, and
	// Answered when the last one ended.
	Sent, Answered time.Time
	// Seq is from the receipt. If the cloudlet refused the report, it is 0 and
	// Refusal says why.
	Seq     uint64
	Refusal string
}

// Sender posts reports as a crowd of phones would: many at once, each tried
// again until its cloudlet answers. A stalled cloudlet delays only its own.
type Sender struct {
	lanes   map[string]*lane
	done    func(*Delivery)
	workers sync.WaitGroup
}

// lane is the way to one cloudlet.
type lane struct {
	url    string
	client *http.Client
	// retrying lets one request at a time knock on a cloudlet that is down.
	retrying sync.Mutex

	mu      sync.Mutex
	queue   []*Delivery
	workers int
	// starting is true until the newest worker has looked at the queue.
	starting bool
}

// NewSender returns a Sender that calls done, concurrently, with each report
// that a cloudlet has acknowledged or refused.
func NewSender(cloudlets []cluster.Node, done func(*Delivery)) *Sender {
	s := &Sender{lanes: make(map[string]*lane, len(cloudlets)), done: done}
	for _, node := range cloudlets {
		s.lanes[node.ID] = &lane{url: node.URL + "/v1/reports", client: &http.Client{
			Timeout:   requestTimeout,
			Transport: &http.Transport{MaxIdleConnsPerHost: maxInFlight, IdleConnTimeout: idleTimeout},
		}}
	}
	return s
}

// Send queues a report for one of the cloudlets, and never blocks. Reports
// that are unanswered when ctx ends are dropped.
func (s *Sender) Send(ctx context.Context, d *Delivery) {
	l := s.lanes[d.Producer]
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, d)
	s.addWorker(ctx, l)
}

// addWorker starts one for what is queued, if there is room. The caller holds l.mu.
func (s *Sender) addWorker(ctx context.Context, l *lane) {
	if len(l.queue) == 0 || l.starting || l.workers == maxInFlight {
		return
	}
	l.workers, l.starting = l.workers+1, true
	s.workers.Go(func() {
		for some := s.take(ctx, l); len(some) > 0; some = s.take(ctx, l) {
			l.deliver(ctx, some, s.done)
		}
	})
}

// Wait returns when every report has been answered or dropped.
func (s *Sender) Wait() {
	s.workers.Wait()
	for _, l := range s.lanes {
		l.client.CloseIdleConnections()
	}
}

// take returns the reports of the next request, or none when the calling worker should end.
func (s *Sender) take(ctx context.Context, l *lane) []*Delivery {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.starting = false; len(l.queue) == 0 {
		l.workers--
		return nil
	}
	n, short := 1, func(d *Delivery) bool { return len(d.Photos) == 0 && len(d.Report.Text) <= shortBytes }
	for n < min(len(l.queue), maxBatch) && short(l.queue[0]) && short(l.queue[n]) {
		n++
	}
	some := slices.Clone(l.queue[:n])
	clear(l.queue[:n])
	l.queue = l.queue[n:]
	s.addWorker(ctx, l)
	return some
}

// deliver calls done with each report that the cloudlet answers before ctx ends.
func (l *lane) deliver(ctx context.Context, some []*Delivery, done func(*Delivery)) {
	for _, d := range some {
		d.Sent = time.Now()
	}
	if some = l.try(ctx, some, done); len(some) == 0 {
		return
	}
	l.retrying.Lock()
	defer l.retrying.Unlock()
	for {
		if some = l.try(ctx, some, done); len(some) == 0 || !sleep.For(ctx, retryPause) {
			return
		}
	}
}

// try posts once, and returns the reports that have no final answer.
func (l *lane) try(ctx context.Context, some []*Delivery, done func(*Delivery)) (left []*Delivery) {
	if ctx.Err() != nil {
		return some
	}
	status, reply := l.post(ctx, some)
	now, lines := time.Now(), bytes.Split(bytes.TrimSpace(reply), []byte("\n"))
	for i, d := range some {
		outcome, text := report.Outcome{Status: status}, bytes.TrimSpace(reply)
		if len(lines) == len(some) {
			text = lines[i]
		}
		_ = json.Unmarshal(text, &outcome) // Anything but a receipt is a refusal.
		if s := outcome.Status; s >= 500 || s == http.StatusRequestTimeout || s == http.StatusTooManyRequests {
			left = append(left, d)
			continue
		}
		if d.Answered = now; outcome.Status < 300 && outcome.Producer == d.Producer {
			d.Seq = outcome.Seq
		}
		if d.Seq == 0 {
			d.Refusal = fmt.Sprintf("%d %s: %s", outcome.Status, http.StatusText(outcome.Status), text)
		}
		done(d)
	}
	return left
}

// post takes a cloudlet that cannot be reached for one that is unavailable.
func (l *lane) post(ctx context.Context, some []*Delivery) (status int, reply []byte) {
	url := l.url
	body, contentType := encode(some[0])
	for _, d := range some[1:] {
		line, _ := encode(d)
		url, body, contentType = l.url+"/batch", append(append(body, '\n'), line...), "application/x-ndjson"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return http.StatusBadRequest, []byte(err.Error())
	}
	request.Header.Set("Content-Type", contentType)
	response, err := l.client.Do(request)
	if err != nil {
		return http.StatusServiceUnavailable, nil
	}
	defer response.Body.Close()
	if reply, err = io.ReadAll(response.Body); err != nil {
		return http.StatusServiceUnavailable, nil
	}
	return response.StatusCode, reply
}

// encode cannot fail: it writes to memory, and the report was read from JSON.
func encode(d *Delivery) (body []byte, contentType string) {
	text, _ := json.Marshal(d.Report)
	if len(d.Photos) == 0 {
		return text, "application/json"
	}
	var buffer bytes.Buffer
	form := multipart.NewWriter(&buffer)
	_ = form.WriteField("report", string(text))
	for i, photo := range d.Photos {
		part, _ := form.CreateFormFile("photo", fmt.Sprintf("photo%d.jpg", i+1))
		_, _ = part.Write(photo.Bytes())
	}
	_ = form.Close()
	return buffer.Bytes(), form.FormDataContentType()
}
