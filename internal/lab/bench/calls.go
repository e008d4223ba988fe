package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/fleet"
	"crest/internal/model/report"
	"crest/internal/ops/client"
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
	// version is that of the list as last read, and rows has what each row held then.
	version uint64
	rows    map[string]readRow

	mu    sync.Mutex
	calls map[string]*timedCall
}

type readRow struct {
	version  int
	contacts []string
}

type timedCall struct {
	producer string
	saved    time.Time
	shownCall
}

type shownCall struct {
	Shown time.Time
	// Times counts its messages on the board.
	Times int
}

type boardRow struct {
	ID      string
	Version int
	Flood   bool
	History []struct{ Contact string }
}

func newCallWatch(o Options, reader *rehearsal.Reader) *callWatch {
	return &callWatch{share: o.CallShare, dice: rand.New(rand.NewPCG(o.Seed, 0)), reader: reader, rows: map[string]readRow{}, calls: map[string]*timedCall{}}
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
	for sleep.For(ctx, callPoll) && time.Now().Before(deadline) {
		_ = w.sweep(ctx) // After an error, the next poll reads the same changes again.
		select {
		case <-allSent:
			if w.unseen() == 0 {
				return
			}
		default:
		}
	}
}

// sweep reads the rows that have changed since the last sweep, wherever they stand in the list.
func (w *callWatch) sweep(ctx context.Context) error {
	var version uint64
	for after, more := "", true; more; {
		var page struct {
			Calls   []boardRow
			Gone    []string
			Next    string
			Version uint64
		}
		if err := getJSON(ctx, w.reader, fmt.Sprintf("/v1/calls?since=%d&after=%s", w.version, after), &page); err != nil {
			if refusal := new(client.Error); errors.As(err, &refusal) && refusal.Status == http.StatusGone {
				w.version = 0
			}
			return err
		}
		if after == "" {
			version = page.Version
		}
		shown := time.Now()
		after, more = page.Next, page.Next != ""
		for _, id := range page.Gone {
			w.count(w.rows[id].contacts, -1, shown)
			delete(w.rows, id)
		}
		for _, row := range slices.DeleteFunc(page.Calls, func(row boardRow) bool { return row.Flood }) {
			news, err := w.newsOf(ctx, row)
			if err != nil {
				return err
			}
			w.count(news, 1, shown)
			w.rows[row.ID] = readRow{max(row.Version, w.rows[row.ID].version), append(w.rows[row.ID].contacts, news...)}
		}
	}
	w.version = version
	return nil
}

// count notes that some messages have come onto the board, or left it.
func (w *callWatch) count(contacts []string, by int, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, contact := range contacts {
		if c := w.calls[contact]; c != nil {
			if c.Times += by; c.Shown.IsZero() {
				c.Shown = at
			}
		}
	}
}

// newsOf returns the contacts in the messages that a row has gained.
func (w *callWatch) newsOf(ctx context.Context, row boardRow) (contacts []string, _ error) {
	for n := row.Version; n > w.rows[row.ID].version; n-- {
		if len(row.History) == 0 {
			var older boardRow
			if err := getJSON(ctx, w.reader, fmt.Sprintf("/v1/calls/%s?through=%d", row.ID, n), &older); err != nil {
				return nil, fmt.Errorf("reading the history of %s: %w", row.ID, err)
			}
			if len(older.History) == 0 {
				break // Version also counts the messages that have moved to other rows.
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
		if !c.saved.IsZero() && c.Times == 0 {
			n++
		}
	}
	return n
}

// checkCalls wants each saved call on the board, once.
func (r *record) checkCalls() (found []string) {
	for name, c := range r.calls {
		if !c.saved.IsZero() && c.Times != 1 {
			found = append(found, fmt.Sprintf("the board showed the call of %s at %s %d times", name, c.producer, c.Times))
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
		if c.Times > 0 && !c.saved.Before(from) && r.healthy(c.producer, c.saved, c.Shown) {
			delays = append(delays, max(c.Shown.Sub(c.saved), 0))
		}
	}
	m.count("calls_timed", len(delays))
	m.spread("call_delay", delays, time.Second, "s")
}
