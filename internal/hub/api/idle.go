package api

import (
	"slices"
	"sync"
	"time"

	"crest/internal/hub/idle"
	"crest/internal/model/rules"
)

// idleSite has a link, but has stopped getting reports.
type idleSite struct {
	ID string `json:"id"`
	// Since is the end of the epoch of its last report.
	Since time.Time `json:"since"`
}

// idleSites is safe for concurrent use.
type idleSites struct {
	mu    sync.Mutex
	watch idle.Watch
	// last is the synopsis that was taken last, and counted has its cuts.
	last    *synopsis
	counted map[string]uint64
	found   []idleSite
}

// take passes over an epoch that it has had.
func (sites *idleSites) take(o *synopsis, cutsOf func(*synopsis) map[string]uint64) {
	sites.mu.Lock()
	defer sites.mu.Unlock()
	if sites.last != nil && (o.Epoch < sites.last.Epoch || o.Published == sites.last.Published) {
		return
	}
	if sites.counted = cutsOf(o); sites.last == nil || o.Epoch > sites.last.Epoch {
		sites.watch.Take(o.Epoch, sites.counted)
	}
	sites.last = o
}

// publish lists those that the last ranking counts, first the ones that have missed the most reports.
func (sites *idleSites) publish(settings rules.Settings) {
	sites.mu.Lock()
	defer sites.mu.Unlock()
	found := sites.watch.Idle()
	slices.SortStableFunc(found, func(a, b idle.Site) int { return b.Expected - a.Expected })
	sites.found = nil
	for _, site := range found {
		if _, isCounted := sites.counted[site.ID]; isCounted {
			sites.found = append(sites.found, idleSite{site.ID, settings.End(site.LastActive)})
		}
	}
}

func (sites *idleSites) list() []idleSite {
	sites.mu.Lock()
	defer sites.mu.Unlock()
	return append([]idleSite{}, sites.found...)
}
