// Package idle finds the sites that have a link but have stopped getting reports. A site with dead Wi-Fi looks just like
// a calm one, so it is judged by its usual share of the fleet's reports: it is idle once the rest of the fleet has had so many
// that a working site would almost surely have had one too. That holds through a peak and a lull alike.
//
// It needs only each ranking's cuts, so it costs no bytes on the links. journal/idle-sites.md has the error rates.
package idle

import (
	"maps"
	"math"
	"slices"
)

const (
	// A site is idle once a working one would be silent for as long with less than this chance.
	chance = 1e-4
	// Reports come in bursts, so a share is never trusted more than if this many reports had shown it.
	mostTrust = 8
	// Each epoch with reports keeps this much of what was known of a site's share.
	kept = 0.9
	// A site must have had reports in leastActive epochs, so that one import is no habit, and then none in leastSilent.
	leastActive, leastSilent = 3, 2
	// An epoch counts for at most burstFactor times a site's usual reports, and burstSlack more.
	// An import would otherwise make its site look busy for hours.
	burstFactor, burstSlack = 4, 8
)

// Watch follows the cuts of a fleet, epoch by epoch. Its zero value has seen none.
type Watch struct {
	sites map[string]*site
}

type site struct {
	cut uint64
	// own and others are the reports of the site and of the rest of the fleet until its last one, and epochs are those in which it had any. All fade alike.
	own, others, epochs float64
	active              int
	lastActive          int64
	// Since then it has been counted in silent epochs, in which the others had othersSince reports.
	silent      int
	othersSince float64
}

// Site is one that is idle.
type Site struct {
	ID string
	// LastActive is the epoch of its last report.
	LastActive int64
	// Expected is how many reports it would have had since, at its usual share.
	Expected int
}

// Take notes the cuts of the cloudlets that an epoch's ranking counts. Epochs must rise. A missing cloudlet's time stands still.
func (w *Watch) Take(epoch int64, cuts map[string]uint64) {
	if w.sites == nil {
		w.sites = map[string]*site{}
	}
	reports := make(map[*site]float64, len(cuts))
	for id, cut := range cuts {
		s := w.sites[id]
		if s == nil || cut < s.cut { // It is new, or has lost its log.
			w.sites[id] = &site{cut: cut}
			continue
		}
		reports[s] = min(float64(cut-s.cut), math.Floor(burstFactor*s.own/max(s.epochs, 1))+burstSlack)
		s.cut = cut
	}
	// A rush at one site says nothing of the others, so the busiest counts as the second busiest. Two sites have only each other.
	var fleet float64
	counts, most := slices.Sorted(maps.Values(reports)), math.Inf(1)
	if len(counts) > 2 {
		most = counts[len(counts)-2]
	}
	for _, count := range counts {
		fleet += min(count, most)
	}
	for s, own := range reports {
		if s.silent, s.othersSince = s.silent+1, s.othersSince+fleet-min(own, most); own > 0 {
			s.own, s.others, s.epochs = kept*s.own+own, kept*s.others+s.othersSince, kept*s.epochs+1
			s.active, s.lastActive, s.silent, s.othersSince = s.active+1, epoch, 0, 0
		}
	}
}

// Idle returns the idle sites, by ID. One that has gone missing since stays among them.
func (w *Watch) Idle() (idle []Site) {
	for _, id := range slices.Sorted(maps.Keys(w.sites)) {
		s := w.sites[id]
		if s.active < leastActive || s.silent < leastSilent || s.others == 0 {
			continue
		}
		// This is the chance of no report under a negative binomial distribution.
		expected, trust := s.own/s.others*s.othersSince, min(s.own, mostTrust)
		if math.Pow(1+expected/trust, -trust) < chance {
			idle = append(idle, Site{id, s.lastActive, int(expected)})
		}
	}
	return idle
}
