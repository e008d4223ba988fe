package custody

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/dispatch"
	"crest/internal/model/holding"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

// readyPatience bounds the wait for a carrier to make copies ready.
const readyPatience = 30 * time.Second

// Desk serves one term of a leader.
type Desk struct {
	ledger *ledger.Ledger
	now    func() time.Time
	wake   chan struct{}

	mu    sync.Mutex
	links map[string]*line
	// cuts has the producers of the epochs that doubts have named, as of some revision.
	cuts map[int64][]ranking.StepProducer
	// missing is as in the last survey. Revisions may outdate the cuts when it changes.
	missing map[string]ranking.Reason
}

// line is a cloudlet's newest link.
type line struct {
	asker *dispatch.Asker
	// open is the question that awaits its answer, or nil.
	open     *holding.Question
	withdraw func(error)
	// answer is the last, to a question about asked. answered is when it came, or zero.
	answer   holding.Answer
	asked    report.Runs
	answered time.Time
	// busy means that an errand is using the link. brought is as in cloudlet.
	busy    bool
	brought report.Runs
	// delivered become brought with the first answer to a question that was asked after their errand.
	delivered report.Runs
}

// New returns a Desk that reads the hubs' clock with now.
func New(l *ledger.Ledger, now func() time.Time) *Desk {
	return &Desk{ledger: l, now: now, wake: make(chan struct{}, 1), links: map[string]*line{}, cuts: map[int64][]ranking.StepProducer{}}
}

// Meet takes a cloudlet's new link.
func (d *Desk) Meet(id string, asker *dispatch.Asker) {
	settled, _ := d.ledger.Custody(d.now())
	q := holding.Question{Known: holding.Answer{}.Digest()}
	for _, c := range settled {
		if c.First.Producer == id {
			q.Own.AddRun(c.Run)
		}
		if c.First.Producer == id || c.Carrier == id {
			q.Known = 0
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.links[id] = &line{asker: asker}
	d.pose(d.links[id], q)
}

// pose replaces a line's question. The caller holds d.mu.
func (d *Desk) pose(l *line, q holding.Question) {
	if l.open != nil {
		l.withdraw(context.Canceled)
	}
	l.open = &q
	delivered := l.delivered
	l.withdraw = l.asker.Pose(dispatch.Holdings, q.Encode(), func(data []byte, err error) {
		answer, malformed := holding.DecodeAnswer(data)
		d.mu.Lock()
		defer d.mu.Unlock()
		if l.open != &q {
			return
		}
		// After a failure it is asked again with the next ranking.
		if l.open, l.answered = nil, (time.Time{}); err == nil && malformed == nil {
			l.answer, l.asked, l.brought, l.answered = answer, q.Own, delivered, d.now()
			select {
			case d.wake <- struct{}{}:
			default:
			}
		}
	})
}

// Run decides after each answer and each ranking, until ctx ends or the ledger fails.
func (d *Desk) Run(ctx context.Context) error {
	var seen *ranking.Ranking
	for {
		changed := d.ledger.Changed()
		if latest := d.ledger.Latest(); latest != seen {
			if err := d.settle(ctx, latest); err != nil {
				return err
			}
			seen = latest
		}
		select {
		case <-ctx.Done():
			return nil
		case <-d.wake:
			seen = nil
		case <-changed:
		}
	}
}

func (d *Desk) settle(ctx context.Context, latest *ranking.Ranking) error {
	settled, open := d.ledger.Custody(d.now())
	s := situation{d.survey(latest, settled), latest.Epoch, open, d.ledger.FirstRules().Settings.Window}
	next := s.decide(settled)
	d.inquire(next, latest)
	d.gather(ctx, s.errands(next))
	next = s.withReadyCarriers(settled, next, func(carrier string, runs report.Runs) (int64, error) { return d.makeReady(ctx, carrier, runs, open) })
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The term has ended.
	}
	if next = joined(next); slices.Equal(next, joined(settled)) {
		return nil
	}
	for _, c := range next {
		if c.From == 0 {
			slog.Info("carried reports are settled", "first", c.First, "reports", c.Count, "first_cloudlet", c.Home, "counted_by_carrier", c.Carrier)
		}
	}
	return d.ledger.SetCustody(next, d.now())
}

func missingIn(latest *ranking.Ranking) map[string]ranking.Reason {
	reasons := map[string]ranking.Reason{}
	for _, missing := range latest.Missing {
		reasons[missing.ID] = missing.Reason
	}
	return reasons
}

// survey describes the cloudlets that the next ranking must name.
func (d *Desk) survey(latest *ranking.Ranking, settled []ledger.Custody) map[string]cloudlet {
	fleet, reasons, marks := map[string]cloudlet{}, missingIn(latest), d.ledger.Marks()
	heldBack := map[string]bool{}
	for _, c := range settled {
		if c.LeftToHome() && c.From > latest.Epoch {
			heldBack[c.First.Producer] = true
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !maps.Equal(reasons, d.missing) {
		d.missing = reasons
		clear(d.cuts)
	}
	for _, member := range d.ledger.Fleet() {
		if !member.Serves(latest.Epoch + 1) {
			continue
		}
		reason, missing := reasons[member.ID]
		c := cloudlet{listed: member.Serves(latest.Epoch) && !missing}
		c.caughtUp = c.listed && len(marks[member.ID].Gaps) == 0
		if l := d.links[member.ID]; l != nil && !l.answered.IsZero() {
			awayUntil := latest.PublishedAt
			if reason != ranking.Unreachable { // One that answers in every epoch keeps its reports, and revisions count it.
				awayUntil = awayUntil.Add(-d.ledger.FirstRules().Settings.Epoch())
			}
			cameBack := ledger.MayComeBack(reason) && (l.answered.After(awayUntil) || heldBack[member.ID])
			c.present, c.asked, c.brought = !missing || cameBack, l.asked, l.brought
			c.held, c.returned = d.sift(l.answer)
		}
		fleet[member.ID] = c
	}
	return fleet
}

// sift returns what a cloudlet holds but for the copies that have lapsed, and its own reports that have come back.
func (d *Desk) sift(answer holding.Answer) (held report.Runs, back []returned) {
	held, window := answer.Held, int64(d.ledger.FirstRules().Settings.Window)
	for _, doubt := range answer.Doubts {
		held = held.Without(d.countedOf(doubt))
	}
	for _, r := range answer.Returns {
		back = append(back, returned{reports: r.Copies, savedIn: r.SavedIn})
		if r.Epoch != 0 && len(d.countedOf(r.Doubt)) > 0 {
			back[len(back)-1].lastEpoch = r.Epoch + window - 1
		}
	}
	return held, back
}

// countedOf returns the copies in doubt that a ranking did count. The caller holds d.mu.
func (d *Desk) countedOf(doubt holding.Doubt) report.Runs {
	return slices.DeleteFunc(slices.Clone(doubt.Copies), func(run report.Run) bool { return doubt.Hash != 0 && !d.hasCounted(run.First.Producer, doubt) })
}

// hasCounted reports whether a ranking has given a doubt's reports half their value or more.
func (d *Desk) hasCounted(producer string, doubt holding.Doubt) bool {
	if d.ledger.WasCountedBefore(producer, doubt.Epoch) {
		return true
	}
	last := doubt.Epoch + int64(d.ledger.FirstRules().Settings.Window/2)
	for epoch := doubt.Epoch; epoch <= last; epoch++ {
		if _, known := d.cuts[epoch]; !known {
			if step, err := d.ledger.LastStep(epoch); err == nil {
				d.cuts[epoch] = step.Producers
			}
		}
		if slices.ContainsFunc(d.cuts[epoch], func(p ranking.StepProducer) bool { return p.ID == producer && p.Hash == doubt.Hash }) {
			return true
		}
	}
	return false
}

// inquire sees to it that every line has the right question open. A cloudlet that is
// out of reach is asked for an answer at once, which then tells that it is back.
func (d *Desk) inquire(all []ledger.Custody, latest *ranking.Ranking) {
	own, reasons := runsBy(all, func(c ledger.Custody) string { return c.First.Producer }), missingIn(latest)
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, l := range d.links {
		q := holding.Question{Own: own[id], Known: l.answer.Digest()}
		outdated := l.answered.IsZero() || ledger.MayComeBack(reasons[id]) && l.answered.Before(latest.PublishedAt)
		isNew := !slices.Equal(q.Own, l.asked) || !slices.Equal(l.delivered, l.brought)
		if matters := len(q.Own)+len(l.answer.Held) > 0; matters && outdated || isNew {
			q.Known = 0
		}
		if l.open == nil || l.open.Known != q.Known || !slices.Equal(l.open.Own, q.Own) {
			d.pose(l, q)
		}
	}
}

// makeReady has a carrier put some copies into its window, and returns the last epoch in which they all count.
func (d *Desk) makeReady(ctx context.Context, carrier string, runs report.Runs, open int64) (until int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	d.mu.Lock()
	l := d.links[carrier]
	d.mu.Unlock()
	data, err := l.asker.Ask(ctx, dispatch.Holdings, holding.Question{Ready: runs, Epoch: open}.Encode())
	answer, malformed := holding.DecodeAnswer(data)
	if err = cmp.Or(err, malformed); err != nil {
		slog.Warn("a cloudlet cannot count its carried reports yet", "cloudlet", carrier, "error", err)
	}
	return answer.Until, err
}

func runsBy(all []ledger.Custody, cloudletOf func(ledger.Custody) string) map[string]report.Runs {
	byCloudlet := map[string]report.Runs{}
	for _, c := range all {
		runs := byCloudlet[cloudletOf(c)]
		runs.AddRun(c.Run)
		byCloudlet[cloudletOf(c)] = runs
	}
	return byCloudlet
}
