package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/fleet"
	"crest/internal/model/report"
	"crest/internal/ops/rehearsal"
)

const (
	// callMark begins the reporter and the contact of each call that is timed.
	callMark     = "crest-bench-caller-"
	callPoll     = 100 * time.Millisecond
	floodsPerSec = 50
)

// callWatch makes calls of some reports, and reads the board as a commander's screen would.
type callWatch struct {
	share  float64
	dice   *rand.Rand
	reader *rehearsal.Reader
	// versions holds each row's, as last read.
	versions map[string]int

	mu    sync.Mutex
	calls map[string]*timedCall
}

type timedCall struct {
	producer     string
	saved, shown time.Time
	// times counts its messages on the board.
	times int
}

type boardRow struct {
	ID      string
	Version int
	Flood   bool
	History []struct{ Contact string }
}

func newCallWatch(o Options, reader *rehearsal.Reader) *callWatch {
	return &callWatch{share: o.CallShare, dice: rand.New(rand.NewPCG(o.Seed, 0)), reader: reader, versions: map[string]int{}, calls: map[string]*timedCall{}}
}

// choose may make the nth report a household's call: it has its own sender, who ticks the box and leaves a contact.
func (w *callWatch) choose(d *rehearsal.Delivery, n int) {
	if w.dice.Float64() >= w.share || d.Report.IsCorrection() {
		return
	}
	name := fmt.Sprint(callMark, n)
	d.Report.Reporter, d.Report.Contact, d.Report.Danger = name, name, true
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls[name] = &timedCall{producer: d.Producer}
}

func (w *callWatch) answered(d *rehearsal.Delivery) {
	if !strings.HasPrefix(d.Report.Contact, callMark) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if c := w.calls[d.Report.Contact]; c != nil && d.Seq != 0 {
		c.saved = d.Answered
	}
}

// flood has one device call without a pause at the cloudlet with the slowest link, each time from another place.
func (r *run) flood(ctx context.Context, sender *rehearsal.Sender) (sent int) {
	at := slices.MinFunc(r.fleet.Producers, func(a, b fleet.Producer) int { return int(a.Kbps - b.Kbps) })
	for due := r.timeline.Start; due.Before(r.timeline.End()) && sleep.Until(ctx, due); due = due.Add(time.Second / floodsPerSec) {
		sent++
		sender.Send(ctx, &rehearsal.Delivery{Producer: at.ID, Due: due, Report: report.Report{
			ID: fmt.Sprint(sent), Reporter: "crest-bench-flooder", Text: "We are trapped in the attic and the water is rising, please send a boat", Danger: true,
			Location: &report.Location{Lat: at.Lat + float64(sent%50)*0.00213, Lon: at.Lon + float64(sent/50%50)*0.00213, AccuracyM: 20},
		}})
	}
	return sent
}

// watch reads the board until all are sent and every saved call has shown, or has had its time to settle.
func (w *callWatch) watch(ctx context.Context, allSent <-chan struct{}, deadline time.Time) {
	for version := -1; sleep.For(ctx, callPoll) && time.Now().Before(deadline); {
		var now struct{ Counts struct{ Version int } }
		// After an error, the next poll reads it all.
		if getJSON(ctx, w.reader, "/v1/calls?limit=1", &now) == nil && now.Counts.Version != version && w.sweep(ctx) == nil {
			version = now.Counts.Version
		}
		select {
		case <-allSent:
			if w.unseen() == 0 {
				return
			}
		default:
		}
	}
}

// sweep reads down to the first row that has not changed. A new sender's call puts its row
// on top, so those of later pages were there when the first page was read.
func (w *callWatch) sweep(ctx context.Context) error {
	var shown time.Time
	var contacts []string
	versions := map[string]int{}
	for after, more := "", true; more; {
		var page struct {
			Calls []boardRow
			Next  string
		}
		if err := getJSON(ctx, w.reader, "/v1/calls?state=open&after="+after, &page); err != nil {
			return err
		}
		if after == "" {
			shown = time.Now()
		}
		after, more = page.Next, page.Next != ""
		for _, row := range page.Calls {
			if row.Flood || row.Version == w.versions[row.ID] {
				more = false
				break
			}
			news, err := w.newsOf(ctx, row)
			if err != nil {
				return err
			}
			contacts, versions[row.ID] = append(contacts, news...), row.Version
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, version := range versions {
		w.versions[id] = version
	}
	for _, contact := range contacts {
		if c := w.calls[contact]; c != nil {
			c.shown, c.times = shown, c.times+1
		}
	}
	return nil
}

// newsOf returns the contacts in the messages that a row has gained.
func (w *callWatch) newsOf(ctx context.Context, row boardRow) (contacts []string, _ error) {
	for n := row.Version; n > w.versions[row.ID]; n-- {
		if len(row.History) == 0 {
			var older boardRow
			if err := getJSON(ctx, w.reader, fmt.Sprintf("/v1/calls/%s?through=%d", row.ID, n), &older); err != nil || len(older.History) == 0 {
				return nil, fmt.Errorf("reading the history of %s: %w", row.ID, err)
			}
			row.History = older.History
		}
		contacts, row.History = append(contacts, row.History[0].Contact), row.History[1:]
	}
	return contacts, nil
}

func (w *callWatch) unseen() (n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.calls {
		if !c.saved.IsZero() && c.times == 0 {
			n++
		}
	}
	return n
}

// checkCalls wants each saved call on the board, once.
func (r *record) checkCalls() (found []string) {
	for name, c := range r.calls {
		if !c.saved.IsZero() && c.times != 1 {
			found = append(found, fmt.Sprintf("the board showed the call of %s at %s %d times", name, c.producer, c.times))
		}
	}
	slices.Sort(found)
	return found
}

// addCalls times the calls of the timed epochs, but for those whose cloudlet had a fault meanwhile.
func (r *record) addCalls(m *metrics) {
	if len(r.calls) == 0 {
		return
	}
	var delays []time.Duration
	from, _ := r.timedSpan()
	for _, c := range r.calls {
		if c.times > 0 && !c.saved.Before(from) && r.healthy(c.producer, c.saved, c.shown) {
			delays = append(delays, max(c.shown.Sub(c.saved), 0))
		}
	}
	m.count("calls_timed", len(delays))
	m.spread("call_delay", delays, time.Second, "s")
}
