package gallery

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"crest/internal/base/entries"
	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

const (
	// Items are committed in batches, this far apart.
	photoBatchGap = 100 * time.Millisecond
	textBatchGap  = 500 * time.Millisecond
	// A new leader looks at the last resumedChanges announcements for late events.
	resumedChanges = 100
)

// Wanted is a ranked event, and the cloudlets with reports of it, heaviest first.
type Wanted struct {
	Event   uint64
	Holders []string
}

// published is a ranking that the plan has yet to hear of.
type published struct {
	ranking *ranking.Ranking
	scheme  entries.Digest
	events  []Wanted
}

// Want names the events of a committed ranking, in rank order, and the scheme
// that they were counted under. It never blocks.
func (g *Gallery) Want(r *ranking.Ranking, scheme entries.Digest, events []Wanted) {
	g.tell(func(time.Time) { g.published = append(g.published, published{r, scheme, events}) })
	nudge(g.wakeLeader)
}

// Expect names the events that the next ranking may hold, the likeliest first. It never blocks.
func (g *Gallery) Expect(events []uint64) {
	g.tell(func(time.Time) { g.likely = events })
	nudge(g.wakeLeader)
}

// Pause keeps photos out of the way of the next cut, which comes after wait and
// ends an epoch of the given length. Call it again once that epoch is ranked.
func (g *Gallery) Pause(wait, epoch time.Duration) {
	g.tell(func(now time.Time) { g.plan.pause = pause{now.Add(wait), epoch >= shortestPaused} })
}

// Lead fetches from the cloudlets and writes to the ledger, until ctx ends. Only the leading hub calls it.
func (g *Gallery) Lead(ctx context.Context) {
	for ok := true; ok; ok = sleep.For(ctx, leadPause) {
		g.contained(func() { g.lead(ctx) })
		g.tell(func(time.Time) { g.plan.standDown(); g.published, g.likely = nil, nil })
	}
}

// leadPause follows a panic.
const leadPause = 5 * time.Second

func (g *Gallery) lead(ctx context.Context) {
	g.recall()
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	loops.Go(func() {
		g.repeat(ctx, tick, g.wakePlan, func() time.Duration { sleep.For(ctx, g.dispatch()); return tickIf(g.isBusy()) })
	})
	g.importOld()
	g.dispatchBackfills()
	loops.Go(func() { g.repeat(ctx, tick, g.wakeBackfills, g.dispatchBackfills) })
	g.follow(nil)
	g.resume()
	var committed time.Time
	var followed <-chan struct{}
	var at place
	for ok := true; ok; ok = g.awaitNews(ctx, followed) {
		batch := g.dueBatch(committed)
		if len(batch) > 0 {
			committed = time.Now()
			if err := g.ledger.AddItems(batch); err != nil {
				slog.Warn("cannot record photos and texts; they are fetched again", "error", err)
				g.tell(func(time.Time) { g.plan.askAgain(nil) })
			}
		}
		// Taken before reading, so that no change is missed.
		changed, was := g.ledger.Changed(), at
		if at = (place{g.ledger.CallEntries(), g.ledger.Facts()}); at.calls != g.ledger.CallEntries() {
			at = place{}
		}
		if changed != followed && !at.hasOnlyCallsAfter(was) || len(batch) > 0 {
			g.follow(batch)
			nudge(g.wakeBackfills)
		}
		followed = changed
		g.takePublished()
		g.takeLooks()
		g.takeLikely()
	}
}

// awaitNews returns at a signal or a change of the ledger, or soon if a batch waits. It returns false once ctx has ended.
func (g *Gallery) awaitNews(ctx context.Context, changed <-chan struct{}) bool {
	var soon <-chan time.Time
	if g.mu.Lock(); len(g.plan.batch) > 0 {
		soon = time.After(photoBatchGap / 2)
	}
	g.mu.Unlock()
	select {
	case <-ctx.Done():
	case <-soon:
	case <-g.wakeLeader:
	case <-changed:
	}
	return ctx.Err() == nil
}

// isBusy reports whether the plan may soon act without news: on a stall, or on a search's next wave.
func (g *Gallery) isBusy() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.plan.transfers.all) > 0 || time.Since(g.toldAt) < longestIdle+tick
}

// place is how far the ledger has come. It is zero if that changed while it was read.
type place struct{ calls, facts uint64 }

func (p place) hasOnlyCallsAfter(was place) bool {
	return p.calls > was.calls && p.facts-was.facts == p.calls-was.calls
}

// recall tells the plan of the previews that are here, in whole or in part.
func (g *Gallery) recall() {
	offers, recorded := g.files.notes(), g.ledger.Photos()
	g.tell(func(time.Time) {
		for _, item := range recorded {
			g.plan.seen.Add(item.Photo.Digest, *item.Photo)
		}
		for _, o := range offers {
			g.plan.seen.Add(o.Digest, o)
		}
	})
}

// dueBatch gives the items to commit now. None goes while a ranking may be on its way to the ledger.
func (g *Gallery) dueBatch(committed time.Time) []*ledger.Item {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, gap := time.Now(), textBatchGap
	if slices.ContainsFunc(g.plan.batch, func(item *ledger.Item) bool { return item.Photo != nil || item.Renewal }) {
		gap = photoBatchGap
	}
	if now.Sub(committed) < gap || g.plan.pause.holdsCommits(now) && now.Sub(g.plan.batchSince) < pauseAfter {
		return nil
	}
	return slices.Clone(g.plan.batch)
}

// follow tells each search what the ledger now shows, a batch included.
func (g *Gallery) follow(batch []*ledger.Item) {
	hidden, _ := g.hiddenShots()
	hiddenByID := slices.ContainsFunc(g.ledger.Hidings(), func(h ledger.Hiding) bool {
		_, known := g.shotOf(h.Photo)
		return !known && g.ledger.Hidden(h.Photo)
	})
	searches := func() []*search {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.plan.searches()
	}()
	shown := make([]showing, len(searches))
	for i, s := range searches {
		shown[i] = g.showing(s.members, s.event) // only this goroutine changes either
	}
	g.tell(func(now time.Time) {
		g.plan.hidden, g.plan.hiddenByID, g.plan.batch = hidden, hiddenByID, g.plan.batch[len(batch):]
		for i, s := range searches {
			s.update(now, shown[i])
		}
	})
}

func (g *Gallery) showing(m members, event uint64) showing {
	if m == nil {
		return showing{}
	}
	photos := slices.DeleteFunc(m.Photos(event), func(item *ledger.Item) bool { return g.ledger.Hidden(item.Photo.ID.String()) })
	lasting := slices.DeleteFunc(slices.Clone(photos), func(item *ledger.Item) bool {
		return item.Seq <= fadesThrough(m.Cuts(item.Cloudlet))
	})
	texts := g.newestTexts(m.Texts(event))
	// Hidden photos are among them, since they may be shown again.
	unconfirmed := g.unconfirmed(m, event, slices.Concat(g.firstPhotos(m.Photos(event)), texts))
	return showing{g.firstPhotos(photos), g.firstPhotos(lasting), texts, unconfirmed}
}

// fadesThrough gives the last report that the next epoch's window will not hold.
func fadesThrough(cuts ranking.Cuts) uint64 {
	switch len(cuts.Earlier) {
	case 0:
		return 0
	case 1:
		return cuts.Cut
	}
	return cuts.Earlier[len(cuts.Earlier)-2]
}

func (g *Gallery) takeLikely() {
	g.mu.Lock()
	likely, m := g.likely, g.plan.newest.members
	g.likely = nil
	g.mu.Unlock()
	var events []ranked
	for _, event := range likely {
		events = append(events, ranked{Wanted: Wanted{Event: event}, shown: g.showing(m, event)})
	}
	if events != nil {
		g.tell(func(now time.Time) { g.plan.expect(now, events) })
	}
}

func (g *Gallery) takePublished() {
	g.mu.Lock()
	all := g.published
	g.published = nil
	g.mu.Unlock()
	for _, p := range all {
		m, err := g.members(p.ranking)
		if err != nil {
			slog.Warn("cannot fetch a ranking's photos", "epoch", p.ranking.Epoch, "error", err)
			continue
		}
		g.take(p, m)
	}
}

func (g *Gallery) take(p published, m members) {
	var events []ranked
	interest := g.interestIn(p.ranking)
	for _, w := range p.events {
		if photos, texts := interest(w.Event); photos {
			events = append(events, ranked{w, g.showing(m, w.Event), announcesLate(p.ranking.Changes, w.Event), !texts})
		}
	}
	g.tell(func(now time.Time) { g.plan.want(now, &counted{p.ranking.Epoch, p.scheme, m}, events) })
}

func announcesLate(changes []ranking.Change, event uint64) bool {
	return slices.ContainsFunc(changes, func(c ranking.Change) bool {
		return c.Type == ranking.Belated && slices.Contains(c.To, catalog.ID(event).String())
	})
}

// resume takes up the events that the last leader never got to: those of the latest
// ranking without a text or with an unconfirmed item, and the late ones without a text or a photo, which no next
// ranking will ask for.
func (g *Gallery) resume() {
	latest := g.ledger.Latest()
	if latest == nil {
		return
	}
	g.resumeRanking(latest, nil)
	for _, c := range g.ledger.LastChanges(resumedChanges) {
		if c.Type != ranking.Belated || c.Epoch == latest.Epoch {
			continue
		}
		if past, err := g.ledger.Ranking(c.Epoch); err == nil {
			g.resumeRanking(past, []ranking.Change{c})
		}
	}
}

func (g *Gallery) resumeRanking(r *ranking.Ranking, late []ranking.Change) {
	m, err := g.members(r)
	if err != nil {
		return
	}
	var producers []string
	for _, p := range r.Producers {
		producers = append(producers, p.ID)
	}
	holders, _ := g.ledger.Holders(r) // Without them, any producer may hold an event.
	var events []ranked
	interest := g.interestIn(r)
	for _, e := range r.Listed() {
		id := numberOf(e.ID)
		photos, texts := interest(id)
		if announcesLate(late, id) {
			texts = true
		} else if !photos {
			continue
		}
		shown := g.showing(m, id)
		if len(shown.unconfirmed) > 0 || late == nil && texts && len(shown.texts) == 0 || announcesLate(late, id) && min(len(shown.texts), len(shown.photos)) == 0 {
			wanted := Wanted{id, holders[id]}
			if wanted.Holders == nil {
				wanted.Holders = producers
			}
			events = append(events, ranked{wanted, shown, late != nil, !texts})
		}
	}
	if len(events) == 0 && late != nil {
		return
	}
	schemes, err := m.Schemes()
	if err != nil {
		events = nil
	}
	g.tell(func(now time.Time) { g.plan.want(now, &counted{r.Epoch, schemes.Digest, m}, events) })
}

// dispatch returns how long the next pass must wait.
func (g *Gallery) dispatch() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ctx.Err() != nil {
		return 0
	}
	orders := g.plan.next(time.Now())
	for _, a := range orders.asks {
		c := g.connections[a.holder]
		g.work(func() { g.ask(c, a) })
	}
	for _, t := range orders.starts {
		c := g.connections[t.holder]
		ctx, stop := context.WithTimeout(c.ctx, giveUpAfter)
		g.stops[t] = stop
		wanted := t.Offer
		g.work(func() {
			defer stop()
			g.fetch(ctx, c, t, wanted)
		})
	}
	for _, t := range orders.stops {
		if stop := g.stops[t]; stop != nil {
			stop()
		}
	}
	return g.plan.rest
}
