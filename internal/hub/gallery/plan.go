package gallery

import (
	"cmp"
	"math"
	"slices"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/photo"
)

const (
	// maxPast bounds the searches that are not for the newest ranking.
	maxPast = 100
	// minForecasts are followed up however badly the last forecast did.
	minForecasts = 4
)

// plan decides what to ask and fetch, and from whom. It does no I/O and reads
// no clock: the caller tells it what happened, and carries out what next returns.
type plan struct {
	holders map[string]*holder
	// held tells how many of a preview's bytes the hub has, whoever sent them.
	held func(photo.ID) int
	// current are the searches for the highest epoch, in rank order. past are
	// those for other rankings, the late events first. forecasts are for the
	// events that are likely to enter the next ranking.
	epoch                    int64
	current, past, forecasts []*search
	maxForecasts             int
	// yield is the share of recent first questions that brought an offer.
	yield float64
	pause pause
	// hidden are the photos that commanders have hidden. None like them is fetched.
	hidden []photo.Shot
	// pinned gives the holders that have yet to send the reports of an event's pinned photos.
	pinned map[uint64][]*holder

	transfers []*transfer
	// batch is what the ledger has yet to record, since batchSince.
	batch      batch
	batchSince time.Time
	orders     orders
}

type batch []*ledger.Item

func (b batch) holds(id photo.ID) bool {
	return slices.ContainsFunc(b, func(item *ledger.Item) bool { return item.Photo != nil && item.Photo.ID == id })
}

// orders is the I/O that the plan wants done.
type orders struct {
	asks          []*ask
	starts, stops []*transfer
}

// ranked is an event of a published ranking.
type ranked struct {
	Wanted
	shown showing
	late  bool
}

func newPlan(cloudlets []config.Enrolled, held func(photo.ID) int) *plan {
	p := &plan{holders: map[string]*holder{}, held: held, epoch: math.MinInt64, maxForecasts: math.MaxInt, yield: 1}
	for _, c := range cloudlets {
		p.holders[c.ID] = newHolder(c)
	}
	return p
}

// standDown ends every search.
func (p *plan) standDown() {
	p.epoch, p.current, p.past, p.forecasts, p.batch = math.MinInt64, nil, nil, nil, nil
}

// next gives the orders that follow from all that has happened.
func (p *plan) next(now time.Time) orders {
	p.reviewTransfers(now)
	if !p.pause.holdsLinks(now) {
		var urgent, rest []*search
		for _, s := range p.searches() {
			if s.late || s.members == nil || s.current && !s.renewing() {
				urgent = append(urgent, s)
			} else {
				rest = append(rest, s)
			}
		}
		p.pick(now, urgent)
		p.pick(now, rest)
		p.askAround(now, slices.Concat(urgent, rest))
	}
	o := p.orders
	p.orders = orders{}
	return o
}

func (p *plan) searches() []*search { return slices.Concat(p.current, p.forecasts, p.past) }

func (p *plan) record(now time.Time, item *ledger.Item) {
	if len(p.batch) == 0 {
		p.batchSince = now
	}
	p.batch = append(p.batch, item)
}

// want takes in a ranking. A search for an event that stays ranked goes on.
func (p *plan) want(now time.Time, c *counted, events []ranked) {
	newest := c.epoch >= p.epoch
	if c.epoch > p.epoch {
		for _, h := range p.holders {
			h.newEpoch()
		}
	}
	earlier := p.searches()
	var searches []*search
	for _, e := range events {
		s := newSearch(now, e.Event, p.firstWidth())
		if i := slices.IndexFunc(earlier, func(old *search) bool {
			return old.event == e.Event && old.members != nil && (old.epoch == c.epoch || newest && old.current)
		}); i >= 0 {
			s = earlier[i]
		}
		s.counted, s.holders, s.late = c, p.lookUp(e.Holders), !newest && (s.late || e.late)
		s.firstWidth = p.firstWidth()
		s.update(now, e.shown)
		s.newEpoch(p.batch)
		searches = append(searches, s)
	}
	if !newest {
		p.keepPast(searches)
		return
	}
	left := p.current
	p.epoch, p.current = c.epoch, searches
	for _, s := range slices.Concat(left, searches) {
		s.current = slices.Contains(searches, s)
	}
	p.settleForecasts()
	p.keepPast(left)
}

func (p *plan) lookUp(ids []string) (holders []*holder) {
	for _, id := range ids {
		if h := p.holders[id]; h != nil {
			holders = append(holders, h)
		}
	}
	return holders
}

// keepPast adds searches to the past ones, and ends those that need nothing more.
func (p *plan) keepPast(more []*search) {
	candidates := slices.Concat(more, p.past)
	p.past = nil
	for _, s := range candidates {
		done := len(s.shown.photos) >= photo.PerEvent && len(s.shown.texts) >= photo.PerEvent
		if !s.current && !done && !slices.Contains(p.past, s) {
			p.past = append(p.past, s)
		}
	}
	// A late event gives up its place only once it shows something.
	place := func(s *search) int {
		switch {
		case s.late && len(s.shown.texts) == 0:
			return 0
		case s.late && !s.searchedOut():
			return 1
		}
		return 2
	}
	slices.SortStableFunc(p.past, func(a, b *search) int { return cmp.Compare(place(a), place(b)) })
	p.past = p.past[:min(len(p.past), maxPast)]
}

// expect fetches previews for each likely event that will lack some.
// A wrong forecast costs only bytes, since the ledger judges what arrives.
func (p *plan) expect(now time.Time, c *counted, likely []Wanted) {
	if c.epoch <= p.epoch {
		return
	}
	p.forecasts = nil
	entrants := 0
	for _, w := range likely {
		s := newSearch(now, w.Event, p.firstWidth())
		s.counted, s.holders = c, p.lookUp(w.Holders)
		if i := slices.IndexFunc(p.current, func(ranked *search) bool { return ranked.event == w.Event }); i >= 0 {
			if ranked := p.current[i]; ranked.renewing() && len(ranked.shown.lasting) > 0 {
				continue
			}
			s.continueFrom(p.current[i])
		} else if s.entrant, entrants = true, entrants+1; entrants > p.maxForecasts {
			continue
		}
		p.forecasts = append(p.forecasts, s)
	}
}

// settleForecasts ends those of an epoch that has been ranked, and hands what
// they began to their events. Where scores are flat most forecasts fail, so the
// number that came true limits the next epoch's.
func (p *plan) settleForecasts() {
	cameTrue := 0
	p.forecasts = slices.DeleteFunc(p.forecasts, func(forecast *search) bool {
		if forecast.epoch > p.epoch {
			return false
		}
		if i := slices.IndexFunc(p.current, func(s *search) bool { return s.event == forecast.event }); i >= 0 {
			for _, o := range forecast.offers {
				p.current[i].addOffer(o)
			}
			if forecast.entrant {
				cameTrue++
			}
		}
		p.maxForecasts = minForecasts + 2*cameTrue
		return true
	})
}

// setOnline takes in a new or a lost connection. Either ends what the last one carried.
func (p *plan) setOnline(h *holder, online bool) {
	for _, t := range slices.Clone(p.transfers) {
		if t.holder == h {
			p.stop(t)
		}
	}
	for len(h.asks) > 0 {
		h.asks[0].abandon()
	}
	h.online, h.stocked = online, false
	h.rest, h.restUntil = 0, time.Time{}
}
