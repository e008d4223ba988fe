package gallery

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/photo"
)

const (
	// maxPast bounds the searches that are not for the newest ranking.
	maxPast = 100
	// seenPreviews is how many the hub remembers the looks of.
	seenPreviews = 4096
)

// plan decides what to ask and fetch, and from whom. It does no I/O and reads
// no clock: the caller tells it what happened, and carries out what next returns.
type plan struct {
	holders map[string]*holder
	// held tells how many of a preview's bytes the hub has, whoever sent them.
	held  func(photo.ID) int
	stock stock
	// seen holds the previews that holders have described, by the digests of their originals.
	seen *simplelru.LRU[uint32, photo.Offer]
	// newest is the ranking of the highest epoch, and current are its searches, in rank order. past are those
	// for other rankings, the late events first. contenders are for the events that may enter the next ranking.
	newest                    *counted
	current, past, contenders []*search
	pause                     pause
	attention
	// hidden are the photos that commanders have hidden. None like them is fetched.
	hidden []photo.Shot
	// hiddenByID means that one's looks are unknown, as after a restore from an earlier
	// release's backup. Only a preview of the usual size would have its ID.
	hiddenByID bool
	// pinned gives the holders that have yet to send the reports of an event's pinned photos.
	pinned map[uint64][]*holder

	transfers transfers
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
	shown      showing
	late       bool
	photosOnly bool
}

func newPlan(cloudlets []config.Enrolled, held func(photo.ID) int) *plan {
	p := &plan{holders: map[string]*holder{}, held: held, stock: stock{}, attention: attention{stirred: map[uint64]bool{}}}
	p.seen, _ = simplelru.NewLRU[uint32, photo.Offer](seenPreviews, nil) // fails only for a size below 1
	p.standDown()
	for _, c := range cloudlets {
		p.holders[c.ID] = newHolder(c)
	}
	return p
}

// standDown ends every search.
func (p *plan) standDown() {
	p.newest, p.current, p.past, p.contenders, p.batch = &counted{epoch: math.MinInt64}, nil, nil, nil, nil
}

// next gives the orders that follow from all that has happened.
func (p *plan) next(now time.Time) orders {
	p.reviewTransfers(now)
	if !p.pause.holdsLinks(now) {
		searches := slices.Concat(p.current, p.past)
		for _, s := range searches {
			p.confirmListed(now, s)
		}
		searches = p.inTurn(now, searches)
		p.fetchNeeded(now, p.awake(now, searches))
		p.askAround(now, searches)
		for _, s := range searches {
			p.confirmOthers(now, s)
		}
	}
	for _, t := range slices.Clone(p.transfers.all) {
		if !t.needed {
			p.stop(t)
		}
	}
	o := p.orders
	p.orders = orders{}
	return o
}

// fetchNeeded serves the board first, then the next ranking, and past ones last.
// A wrong guess at the next costs only bytes, since the ledger judges what arrives.
func (p *plan) fetchNeeded(now time.Time, searches []*search) {
	var urgent, ahead, rest []*need
	for _, s := range searches {
		// It may be about to get back the photos that it had before an upgrade.
		if s.lacking = false; slices.ContainsFunc(p.pinned[s.event], func(h *holder) bool { return h.usable(now) }) {
			continue
		}
		if n := p.need(s, false, photo.PerEvent); s.current || s.late {
			urgent = append(urgent, n)
		} else {
			rest = append(rest, n)
		}
		if s.current {
			ahead = append(ahead, p.need(s, true, photo.PerEvent))
		}
	}
	for _, s := range p.contenders {
		ahead = append(ahead, p.need(s, true, 1))
	}
	for _, needs := range [][]*need{urgent, ahead, rest} {
		p.pick(now, needs)
	}
	for _, n := range slices.Concat(urgent, rest) {
		n.lacking = len(n.picks) < n.places && len(n.fetched) < maxFetched
	}
}

func (p *plan) searches() []*search { return slices.Concat(p.current, p.contenders, p.past) }

// searchesFor yields those of an event.
func (p *plan) searchesFor(event uint64) iter.Seq[*search] {
	return func(yield func(*search) bool) {
		for _, some := range [][]*search{p.current, p.contenders, p.past} {
			for _, s := range some {
				if s.event == event && !yield(s) {
					return
				}
			}
		}
	}
}

func (p *plan) record(now time.Time, item *ledger.Item) {
	if len(p.batch) == 0 {
		p.batchSince = now
	}
	p.batch = append(p.batch, item)
}

// want takes in a ranking. A search for an event that stays ranked goes on.
func (p *plan) want(now time.Time, c *counted, events []ranked) {
	newest := c.epoch >= p.newest.epoch
	if c.epoch > p.newest.epoch {
		p.rankedAt = now
		for _, h := range p.holders {
			h.newEpoch()
		}
	}
	earlier := map[uint64]*search{}
	for _, old := range slices.Backward(p.searches()) {
		if old.epoch == c.epoch || newest && old.epoch == p.newest.epoch {
			earlier[old.event] = old
		}
	}
	var searches []*search
	isWanted := map[*search]bool{}
	for _, e := range events {
		s := earlier[e.Event]
		if s == nil {
			s = newSearch(e.Event)
		}
		s.counted, s.holders, s.late = c, p.lookUp(e.Holders), !newest && (s.late || e.late)
		s.photosOnly = e.photosOnly
		s.update(now, e.shown)
		s.newEpoch(now, p.batch)
		searches, isWanted[s] = append(searches, s), true
	}
	p.contenders = slices.DeleteFunc(p.contenders, func(s *search) bool { return c.epoch > p.newest.epoch || isWanted[s] })
	if !newest {
		p.keepPast(searches)
		return
	}
	left := p.current
	p.newest, p.current = c, searches
	for _, s := range slices.Concat(left, searches) {
		s.current = isWanted[s]
	}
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
	isKept := map[*search]bool{}
	for _, s := range candidates {
		done := len(s.shown.photos) >= photo.PerEvent && (s.photosOnly || len(s.shown.texts) >= photo.PerEvent) && len(s.shown.unconfirmed) == 0
		if !s.current && !done && !isKept[s] {
			p.past, isKept[s] = append(p.past, s), true
		}
	}
	// A late event gives up its place only once it shows something.
	place := func(s *search) int {
		switch {
		case s.late && len(s.shown.texts) == 0:
			return 0
		case s.late && !s.searchedOut():
			return 1
		case len(s.shown.unconfirmed) > 0:
			return 2
		}
		return 3
	}
	slices.SortStableFunc(p.past, func(a, b *search) int { return cmp.Compare(place(a), place(b)) })
	p.past = p.past[:min(len(p.past), maxPast)]
}

// expect takes in the events that may be in the next ranking, and what they would show in the newest.
func (p *plan) expect(now time.Time, likely []ranked) {
	p.contenders, p.likely = nil, map[uint64]bool{}
	for _, e := range likely {
		p.likely[e.Event], p.stirred[e.Event] = true, true
		if !slices.ContainsFunc(p.current, func(s *search) bool { return s.event == e.Event }) {
			s := newSearch(e.Event)
			s.counted = p.newest
			s.update(now, e.shown)
			p.contenders = append(p.contenders, s)
		}
	}
}

// setOnline takes in a new or a lost connection. Either ends what the last one carried.
func (p *plan) setOnline(h *holder, online bool) {
	for _, t := range slices.Clone(p.transfers.all) {
		if t.holder == h {
			p.stop(t)
		}
	}
	for len(h.asks) > 0 {
		h.asks[0].abandon()
	}
	p.stock.forget(h)
	p.askAgain(h)
	h.online, h.stocked = online, false
	h.rest, h.restUntil = 0, time.Time{}
}
