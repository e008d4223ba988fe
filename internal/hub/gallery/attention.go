package gallery

import (
	"slices"
	"time"

	"crest/internal/photo"
)

// A region's districts have thousands of searches, a hundred for each of the board's. They share the hub's line,
// the terminals and the ledger with those, so they let them go first. And a pass looks only at those that can have changed.

const (
	// The board's first photos have the links to themselves for up to boardFirstFor after an epoch's first ranking, or twice that if one is on its way.
	boardFirstFor = 4 * time.Second
	// A pass is followed by a rest, in which news is gathered: restPerSearch for each search that it has picked for, and restPerSleeper for the others.
	restPerSearch, restPerSleeper = 100 * time.Microsecond, 5 * time.Microsecond
)

// attention is what the plan keeps to choose the searches of a pass.
type attention struct {
	// rankedAt is when the newest epoch was first ranked, and listedAt when a holder last sent lists under the newest scheme.
	rankedAt, listedAt time.Time
	// stirred has the events whose photos were listed since the last pass.
	stirred map[uint64]bool
	// likely has the events of the last forecast.
	likely map[uint64]bool
	// rest is how long the next pass must wait.
	rest time.Duration
}

// takeStock is stock.update, and wakes the searches that it concerns.
func (p *plan) takeStock(now time.Time, h *holder, news photo.Stock) bool {
	isWithinBounds := p.stock.update(h, news)
	if news.Scheme == p.newest.scheme {
		p.listedAt = now
	}
	for event := range h.events {
		p.stirred[event] = true
	}
	return isWithinBounds
}

// inTurn leaves out the searches that are to let the board's go first.
func (p *plan) inTurn(now time.Time, searches []*search) []*search {
	since := now.Sub(p.rankedAt)
	goesFirst := func(s *search) bool {
		isComing := len(p.transfers.byEvent[s.event]) > 0
		return !s.photosOnly && len(s.shown.photos) == 0 && (since < boardFirstFor || isComing)
	}
	if since >= 2*boardFirstFor || !slices.ContainsFunc(p.current, goesFirst) {
		return searches
	}
	return slices.DeleteFunc(searches, func(s *search) bool { return s.photosOnly && len(p.transfers.byEvent[s.event]) == 0 })
}

// awake returns the searches to pick for. One of a district's rows that finds nothing to pick then sleeps
// until there is news of its event. What only time or a holder's state changes, it finds after longestIdle.
func (p *plan) awake(now time.Time, searches []*search) (awake []*search) {
	for _, s := range searches {
		if !s.photosOnly || !now.Before(s.asleepUntil) || p.stirred[s.event] || len(p.transfers.byEvent[s.event]) > 0 {
			awake, s.asleepUntil = append(awake, s), now.Add(longestIdle)
		}
	}
	clear(p.stirred)
	p.rest = restPerSearch*time.Duration(len(awake)) + restPerSleeper*time.Duration(len(p.current))
	return awake
}

// awaitsLists reports whether a holder's lists for a search's ranking may still be on their way. A large
// fleet's come for several seconds, as the hub's line brings each quiet cloudlet its events.
func (p *plan) awaitsLists(now time.Time, s *search, h *holder) bool {
	cut, since := s.cuts(h.id).Cut, s.since
	isBehind := h.through < cut || s.current && h.through == cut && h.scheme != 0 && h.scheme != s.scheme
	if s.current && p.listedAt.After(since) {
		since = p.listedAt
	}
	// The first of them may take seconds too, and only the board is in a hurry.
	isEarly := s.current && s.photosOnly && now.Sub(p.rankedAt) < boardFirstFor
	return h.stocked && h.through > 0 && isBehind && (isEarly || now.Sub(since) < stockWait)
}
