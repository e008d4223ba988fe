package torture

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"mime/multipart"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

const (
	// hasty is a timeout that often ends a request while it is being saved.
	hasty     = 2 * time.Millisecond
	retryWait = 300 * time.Millisecond
)

// desk is where one cloudlet's reports are handed in.
type desk struct {
	cloudlet, url string
	// token lets one remote address speak for many reporters.
	token string
	// clone, while there is one, takes every other report.
	clone atomic.Pointer[desk]
	// abandoned ends the retries at a clone that does not answer.
	abandoned atomic.Bool

	// gate is held for reading while a report lacks its receipt. Whoever holds it
	// for writing knows exactly what the log holds.
	gate   sync.RWMutex
	log    int
	closed bool
	// head is the log's highest seq. Senders raise it under the run's mu.
	head uint64
}

// close takes no more reports, once each has its receipt or ctx has ended.
func (d *desk) close(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { d.abandoned.Store(true) })()
	d.gate.Lock()
	defer d.gate.Unlock()
	d.closed = true
}

// load sends new reports until ctx ends, and retries them until finish does.
func (r *run) load(ctx, finish context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	c := crowd{dice: r.dice(forReports), epoch: r.epoch()}
	c.order = c.dice.Perm(gridSide * gridSide)
	for n, turn := 0, 0; ; turn++ {
		next := r.record.Began.Add(time.Duration(float64(n) / r.Rate * float64(time.Second)))
		if !sleep.Until(ctx, next) {
			return
		}
		scenes, east := c.next(next), false
		if r.Splits && turn%wideEvery == 0 {
			scenes, east = []int{wideScene}, turn/wideEvery%2 == 1
		}
		r.mu.Lock()
		r.record.Stall = max(r.record.Stall, time.Since(next))
		reporter, desks, quiet := c.reporter(), r.desks, maps.Clone(r.quiet)
		r.mu.Unlock()
		common, heads := desks[c.cloudlet(scenes[0], len(desks))], c.dice.IntN(2) == 0
		for _, scene := range scenes {
			n++
			d, manner, denies := common, c.dice.IntN(manners), c.dice.Float64() < r.Denials
			if isLocal(scene) {
				d = desks[r.home(scene)]
			}
			if clone := d.clone.Load(); clone != nil && heads {
				d = clone
			}
			report := &history.Report{Cloudlet: d.cloudlet, ID: fmt.Sprintf(reportID, n), Reporter: reporter, Scene: scene, East: east, Denies: denies}
			if report.Form = n%byForm == 0 && isPinned(scene); report.Form {
				report.Reporter = formName(cmp.Or(reporter, report.ID))
			}
			report.Call = n%callEvery == 0 && !denies && !report.Form && reporter != spammer
			if !quiet[scene] {
				senders.Go(func() {
					r.deliver(finish, d, report, manner)
					r.timeTick(ctx, report)
				})
			}
		}
	}
}

// home returns the cloudlet that hears a local scene. It is never the newcomer.
func (r *run) home(scene int) int { return scene / 3 % len(r.cluster.Cloudlets) }

// The manners of sending. Those from plainly on are alike.
const (
	twiceAtOnce = iota
	impatiently
	thenAltered
	plainly
	manners = 20
)

// deliver sends a report until it has a receipt.
func (r *run) deliver(ctx context.Context, d *desk, report *history.Report, manner int) {
	d.gate.RLock()
	defer d.gate.RUnlock()
	if d.closed {
		return
	}
	_, photo := contentOf(report, r.record.Scenes, false)
	report.Log, report.Photo = d.log, photo != nil
	note(r, &r.record.Reports, report)
	switch manner {
	case twiceAtOnce:
		var twin sync.WaitGroup
		defer twin.Wait()
		twin.Go(func() { r.attempt(ctx, d, report, false) })
	case impatiently:
		short, cancel := context.WithTimeout(ctx, hasty)
		r.attempt(short, d, report, false)
		cancel()
	}
	if !r.insist(ctx, d, report) {
		return
	}
	if manner == thenAltered {
		r.attempt(ctx, d, report, true)
	}
}

// insist retries until the cloudlet gives an answer that is final.
func (r *run) insist(ctx context.Context, d *desk, report *history.Report) (acknowledged bool) {
	for {
		if a := r.attempt(ctx, d, report, false); !a.Open() || d.abandoned.Load() || !sleep.For(ctx, retryWait) {
			return a.Status == http.StatusOK || a.Status == http.StatusCreated
		}
	}
}

func (r *run) attempt(ctx context.Context, d *desk, report *history.Report, altered bool) history.Attempt {
	c, photo := contentOf(report, r.record.Scenes, altered)
	data, _ := json.Marshal(c) // it holds only plain values
	path, body, contentType := "/v1/reports", bytes.NewBuffer(data), "application/json"
	switch {
	case report.Form:
		path = "/send"
		body, contentType = encode(formFields(c, r.record.Scenes[report.Scene].Name), photo)
	case photo != nil:
		body, contentType = encode(map[string]string{"report": string(data)}, photo)
	}
	a := history.Attempt{Sent: time.Now(), Altered: altered}
	header := http.Header{"Content-Type": {contentType}}
	if d.token != "" {
		header.Set("Authorization", "Bearer "+d.token)
	}
	status, answer, _ := r.exchange(ctx, http.MethodPost, d.url+path, header, body)
	a.Done, a.Status = time.Now(), status
	var receipt struct {
		Producer string `json:"producer"`
		Seq      uint64 `json:"seq"`
	}
	_ = json.Unmarshal(answer, &receipt) // the judge objects to a receipt without its fields
	a.Producer, a.Seq = receipt.Producer, receipt.Seq
	if said := formReceipt.FindSubmatch(answer); said != nil {
		a.Producer = string(said[1])
		a.Seq, _ = strconv.ParseUint(string(said[2]), 10, 64)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	report.Attempts, d.head = append(report.Attempts, a), max(d.head, a.Seq)
	return a
}

// encode cannot fail: it writes plain values to memory.
func encode(fields map[string]string, photo []byte) (body *bytes.Buffer, contentType string) {
	body = &bytes.Buffer{}
	form := multipart.NewWriter(body)
	for name, value := range fields {
		_ = form.WriteField(name, value)
	}
	if photo != nil {
		file, _ := form.CreateFormFile("photo", "photo.jpg")
		_, _ = file.Write(photo)
	}
	_ = form.Close()
	return body, form.FormDataContentType()
}

// audit sends again every report that a cloudlet should still hold, so that the
// judge sees one that was lost after its receipt.
func (r *run) audit(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	var senders errgroup.Group
	senders.SetLimit(32)
	for _, report := range r.record.Reports {
		d := r.desks[slices.Index(r.record.Cloudlets, report.Cloudlet)]
		if report.Log == d.log {
			senders.Go(func() error {
				r.insist(ctx, d, report)
				return nil
			})
		}
	}
	_ = senders.Wait() // none returns an error
}
