package step

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
	"crest/internal/step/trail"
)

// Learning avoids moving reports between events, and announces the moves that it means. For that the state
// keeps a trail of sampled reports, each with the event that a ranking last counted it for.

// Counted is what rankings have counted.
type Counted struct {
	Trail trail.Packed `json:"trail,omitempty"`
	// Cuts says how far into each producer's log they have.
	Cuts map[string]uint64 `json:"cuts,omitempty"`
	// Unnoted are the events that were ranked after the last sample was taken.
	Unnoted []catalog.ID `json:"unnoted,omitempty"`
}

const (
	// The trail holds trailReports, or trailPerRank for each rank if that is more.
	trailReports, trailPerRank = 2400, 16
	// trailEpochs is how long it keeps a report that is no longer ranked, if nothing fades.
	trailEpochs = 64
)

// loadTrail unpacks the reports that are still in the window.
func (r *run) loadTrail() (err error) {
	span := int64(r.Rules.Settings.Window)
	if span == rules.WindowAll {
		span = trailEpochs
	}
	r.unnoted = r.State.Counted.Unnoted
	r.trail, err = r.Outset.trailSince(r.Epoch - span + 1)
	return cmp.Or(err, r.loadScopes())
}

// live reports whether a live board shows the step's ranking.
func (r *run) live() bool { return r.Epoch >= r.State.Epoch }

// wasCounted reports whether a ranking before this step has had an item's report to count.
// A state from an earlier release does not say, so it may have.
func (r *run) wasCounted(item *learn.Evidence) bool {
	return r.State.Counted.Cuts == nil && r.State.Epoch > 0 || item.Seq <= r.State.Counted.Cuts[r.Producers[item.Producer].ID]
}

// noteLastRanking adds to the trail what the sample shows of the latest ranking, which was counted under a scheme.
func (r *run) noteLastRanking(scheme func(*rules.Rules) (*tally.Scheme, error)) error {
	// As followTrail does, a revision leaves the districts' reports to the Learn that is to come.
	leavesThem := r.districts != nil && !r.learning && r.current() && !r.Regular()
	if len(r.unnoted) == 0 || !r.evidence.taken || leavesThem {
		return nil
	}
	s, err := scheme(r.Rules)
	if err != nil {
		return err
	}
	r.note(s, func(item *learn.Evidence, id catalog.ID) bool {
		return r.wasCounted(item) && slices.Contains(r.unnoted, id)
	})
	r.unnoted = nil
	r.thinTrail()
	return nil
}

// sampleNewcomers makes sure of a sample in a revision that ranks another event after the next Learn.
// That Learn may have given the event's reports away, since nobody had seen it. Some district gains
// an event in nearly every revision, which is not worth the whole fleet's samples: the books still count its moves.
func (r *run) sampleNewcomers() error {
	newcomer := func(e Scored) bool { return !r.From.ranks(r.scheme.Events[e.Index].ID) }
	if r.evidence.taken || r.current() || !r.live() || !slices.ContainsFunc(r.top.Events, newcomer) {
		return nil
	}
	if err := r.recall(); err != nil {
		return err
	}
	return r.settle()
}

// note adds to the trail the new reports of the evidence that count under a scheme, and
// gives the others the features that they lack.
func (r *run) note(s *tally.Scheme, counts func(*learn.Evidence, catalog.ID) bool) {
	index, items := r.trail.Index(), r.evidence.items
	readings := make([]trail.Reading, len(r.Producers))
	for i, p := range r.Producers {
		if readings[i].Vocabulary = trail.VersionOf(r.vocabulary); p.Vocabulary != "" {
			readings[i].Vocabulary = trail.VersionOf(p.Vocabulary)
		}
	}
	isOwn := s.Digest == r.scheme.Digest
	if isOwn {
		r.matchEvidence()
	}
	events := r.evidence.events
	if !isOwn || !r.evidence.isMatchedTo(r.schemeOf.catalog) {
		events = parallel.Map(items, func(item learn.Evidence) int { return s.Place(&item.Features, item.Site, item.Held).Event })
	}
	for i, event := range events {
		item := &items[i]
		key, by := item.Key(r.Producers[item.Producer].ID), readings[item.Producer]
		by.Site = item.Site
		if at, known := index[key]; known {
			if old := &r.trail[at]; old.Features == nil && r.current() {
				old.Reread(&item.Features, by)
			}
		} else if event >= 0 && counts(item, s.Events[event].ID) {
			age := max(int64(r.Rules.Settings.Window)-int64(item.Value), 0)
			report := trail.Report{Key: key, Event: s.Events[event].ID, Shown: true, From: r.Epoch - age, Features: &item.Features, Reading: by}
			r.trail = append(r.trail, report)
		}
	}
}

// followTrail brings the trail up to date with the ranking, which has made the announcements in told.
func (r *run) followTrail(told []ranking.Change, began *catalog.Catalog) {
	ranked := map[catalog.ID]bool{}
	for _, scored := range r.shown {
		ranked[r.scheme.Events[scored.Index].ID] = true
	}
	if !r.live() {
		// What became of a past epoch's events has been told, but for those that it has only now founded or revived.
		r.note(r.scheme, func(_ *learn.Evidence, id catalog.ID) bool {
			was := began.Find(id)
			return ranked[id] && (was == nil || was.FadedAt != 0)
		})
		return
	}
	r.trail = r.trail.Told(told)
	// The districts' thousands of reports would be half of what the ranking commits, so they are left to the next sample if a Learn is to come.
	noted := ranked
	if r.current() {
		noted = map[catalog.ID]bool{}
		for _, scored := range r.top.Events {
			noted[r.scheme.Events[scored.Index].ID] = true
		}
	}
	r.note(r.scheme, func(_ *learn.Evidence, id catalog.ID) bool { return noted[id] })
	r.thinTrail()
	for i, now := range r.trailNow() {
		report := &r.trail[i]
		// A doubted report keeps every event that it was announced for, or Learn might find it to have moved back.
		if report.Shown = ranked[now.event] || report.Features == nil && report.Shown; ranked[now.event] && !now.isDoubted {
			if report.Event, report.Led = now.event, nil; r.Rules.Settings.Window == rules.WindowAll {
				report.From = r.Epoch
			}
		}
	}
	r.unnoted = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(r.unnoted), maps.Keys(ranked)))))
}

// trailPlace is the event that a report of the trail belongs to, or zero. The trail knows only the epoch of each, so one is
// taken to be later than a closing unless it is surely earlier. It is doubted if it may be earlier, and would then belong elsewhere.
type trailPlace struct {
	event     catalog.ID
	isDoubted bool
}

// trailNow returns the place of each report of the trail.
func (r *run) trailNow() []trailPlace {
	closings, settings := r.Rules.ClosedAt(r.Epoch), r.Rules.Settings
	now, known := make([]trailPlace, len(r.trail)), r.foreknown().trail
	parallel.For(len(r.trail), func(i int) {
		report, isKnown := &r.trail[i], false
		if now[i], isKnown = known[report.Features]; isKnown || report.Features == nil {
			return
		}
		var savedSince time.Time
		if settings.Window != rules.WindowAll {
			savedSince = settings.End(report.From - 1)
		}
		surely, maybe := learn.FirstSince(closings, settings.End(report.From)), learn.FirstSince(closings, savedSince)
		place := func(before uint64) int {
			return r.scheme.Place(report.Features, report.Site, r.held(&learn.Evidence{Features: *report.Features, Site: report.Site, Before: before})).Event
		}
		if event := place(surely); event >= 0 {
			now[i] = trailPlace{r.scheme.Events[event].ID, maybe != surely && place(maybe) != event}
		}
	})
	return now
}

func (r *run) thinTrail() {
	const perDistrictRank = 4
	forDistricts := perDistrictRank * r.Rules.DistrictK * len(r.districts.All())
	most := max(trailReports, trailPerRank*r.k) + forDistricts
	// Thinning changes the packed trail throughout, so a ranking leaves a small excess to Learn.
	if r.learning || len(r.trail) > most+forDistricts/4 {
		r.trail = r.trail.Thinned(most, r.Epoch)
	}
}

// packCounted returns the next State.Counted after a Learn.
func (r *run) packCounted() Counted {
	r.thinTrail()
	return Counted{Trail: r.trail.Pack(r.words), Cuts: r.State.Counted.Cuts, Unnoted: r.unnoted}
}

// withCuts completes it after a Rank.
func (r *run) withCuts(next Counted) Counted {
	if r.live() && len(r.Producers) > 0 {
		next.Cuts = make(map[string]uint64, len(r.Producers))
		maps.Copy(next.Cuts, r.State.Counted.Cuts)
		for i, cut := range r.source.Cuts() {
			next.Cuts[r.Producers[i].ID] = cut
		}
	}
	return next
}
