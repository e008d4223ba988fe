package api

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/step/catalog"
)

// lateEvent is an event as it stands in a past ranking that it entered late.
type lateEvent struct {
	ranking.Event
	lateness
	Samples []gallery.Sample `json:"samples"`
}

// lateListings says where an event entered late.
type lateListings struct {
	id string
	lateness
	score uint64
	home  string
	// now is its description in the catalog, if any, which has any title that a commander has given it.
	now *ranking.Description
	// listings has first the ranking that its numbers are from.
	listings []listing
}

// listing is an event in a ranking, under the ID that it had then.
type listing struct {
	in ledger.Published
	as string
}

// keptLate holds the late events as they are until the next step or ruling.
type keptLate struct {
	step   uint64
	latest *ranking.Ranking
	rules  *rules.Rules
	events func() ([]lateListings, error)
}

type lateness struct {
	// Epoch is the one of those past epochs in which the event scored highest.
	Epoch  int64     `json:"epoch"`
	EndsAt time.Time `json:"ends_at"`
	// Change is the seq of the newest announcement, and AnnouncedAt its time.
	Change      uint64    `json:"change"`
	AnnouncedAt time.Time `json:"announced_at"`
	// ShownLive means that the latest ranking listed the event then or since.
	ShownLive bool `json:"shown_live"`
}

// getLate gives the open late events, the heaviest first. A limit leaves out first those that the live ranking has shown.
func (s *server) getLate(r *http.Request) (any, error) {
	districts, err := s.districtsAskedFor(r)
	if err != nil {
		return nil, err
	}
	limit, err := queryLimit(r, math.MaxInt, mostIncidents)
	if err != nil {
		return nil, err
	}
	all, err := s.lateEvents()
	if err != nil {
		return nil, err
	}
	list := eventList[lateEvent]{Events: []lateEvent{}}
	for _, late := range all {
		if !districts.Cover(late.home) {
			continue
		} else if list.Total++; list.Total > limit {
			continue
		}
		e, err := s.illustrate(late)
		if err != nil {
			return nil, err
		}
		if late.now != nil {
			e.Description = *late.now
		}
		e.District = late.home
		s.narrowSamples(e.Samples, holderOf(r).Districts)
		if redacted(r) {
			e.Description = s.redactDescription(e.Description)
			s.redactSamples(e.Samples)
		}
		list.Events = append(list.Events, e)
	}
	slices.SortStableFunc(list.Events, func(a, b lateEvent) int { return cmp.Compare(b.Score, a.Score) })
	return list, nil
}

// illustrate takes the photos, and the samples, from the first listing that has any, or else from the event's last ranking.
func (s *server) illustrate(late lateListings) (lateEvent, error) {
	e := lateEvent{lateness: late.lateness, Samples: []gallery.Sample{}}
	listings := slices.Clip(late.listings)
	if last, wasRanked := s.Ledger.LastPublished(late.id); wasRanked {
		listings = append(listings, listing{last, late.id})
	}
	var shown []string
	for i, l := range listings {
		if len(shown) > 0 && len(e.Samples) > 0 {
			break
		}
		in, err := s.excerptOf(l.in, l.as)
		if err != nil {
			return e, err
		}
		if i == 0 {
			e.Event = *eventIn(in, l.as)
		}
		id, _ := catalog.ParseID(l.as) // the ledger gave it
		if len(shown) == 0 {
			shown, _ = s.sortOutHidden(s.Gallery.PhotosIn(in, uint64(id)))
		}
		if len(e.Samples) == 0 {
			e.Samples = append(e.Samples, s.Gallery.SamplesIn(in, uint64(id))...)
		}
	}
	for i := range e.Samples { // The event's own page has them whole.
		e.Samples[i].Text = photo.Excerpt(e.Samples[i].Text)
	}
	e.ID, e.Photos = late.id, photoLinks(shown)
	return e, nil
}

// lateEvents has first those that the live ranking has not shown, the heaviest first. The caller must not change them.
func (s *server) lateEvents() ([]lateListings, error) {
	step, _, _ := s.Ledger.Head()
	kept, now := s.late.Load(), &keptLate{step, s.Ledger.Latest(), s.newestRules(), sync.OnceValues(s.findLateEvents)}
	if kept == nil || kept.step != now.step || kept.latest != now.latest || kept.rules != now.rules {
		kept = now
		s.late.Store(now)
	}
	events, err := kept.events()
	if err != nil {
		s.late.CompareAndSwap(kept, nil)
	}
	return events, err
}

func (s *server) findLateEvents() ([]lateListings, error) {
	var unseen, seen []lateListings
	all := s.Ledger.OpenLate()
	if len(all) == 0 {
		return nil, nil
	}
	known, inForce := s.Ledger.Catalog()
	wasLatest, homeOf, describer := map[ledger.Published]bool{}, s.Ledger.Homes(), known.Describer(inForce)
	for _, open := range all {
		late, err := s.listingsOf(open)
		if err != nil {
			return nil, err
		} else if len(late.listings) == 0 {
			continue
		}
		id, _ := catalog.ParseID(late.id) // the ledger gave it
		if now, isKnown := describer.Describe(id); isKnown {
			late.now = &now
		}
		late.home = homeOf(late.id)
		if late.ShownLive = s.wasShownLive(late, wasLatest); late.ShownLive {
			seen = append(seen, late)
		} else {
			unseen = append(unseen, late)
		}
	}
	for _, some := range [][]lateListings{unseen, seen} {
		slices.SortStableFunc(some, func(a, b lateListings) int { return cmp.Compare(b.score, a.score) })
	}
	return append(unseen, seen...), nil
}

func (s *server) listingsOf(open ledger.Late) (lateListings, error) {
	late := lateListings{id: open.Event}
	for _, change := range open.Changes {
		revisions, err := s.revisionsSince(change)
		if err != nil {
			return late, err
		}
		for _, o := range slices.Backward(revisions) {
			if id := change.To[0]; o.find(id) != nil {
				late.Change, late.AnnouncedAt = change.Seq, revisions[0].At
				late.list(o, id)
				if peak := s.peakBefore(o, id, revisions[0].At); peak != o {
					late.list(peak, id)
				}
				break
			}
		}
	}
	return late, nil
}

func (late *lateListings) list(o *synopsis, id string) {
	at := len(late.listings)
	if score := o.find(id).score; at == 0 || score > late.score {
		late.score, late.Epoch, late.EndsAt, at = score, o.Epoch, o.endsAt, 0
	}
	late.listings = slices.Insert(late.listings, at, listing{o.Published, id})
}

// peakBefore returns o, or the missed epoch before it in which an event scored highest. Missed epochs are
// ranked from the newest back, so only the one in which an event has all but faded announces it.
func (s *server) peakBefore(o *synopsis, id string, announced time.Time) *synopsis {
	for epoch := o.Epoch - 1; ; epoch-- {
		revisions := s.Ledger.Revisions(epoch)
		if len(revisions) == 0 {
			return o
		}
		earlier, err := s.synopsisOf(epoch, revisions[0])
		if err != nil || earlier.At.Before(announced) || earlier.find(id) == nil {
			return o
		}
		if earlier.find(id).score > o.find(id).score {
			o = earlier
		}
	}
}

// wasShownLive notes in wasLatest, for each ranking that it asks about, whether no higher epoch was out when that was published.
func (s *server) wasShownLive(late lateListings, wasLatest map[ledger.Published]bool) bool {
	last, wasRanked := s.Ledger.LastPublished(late.id)
	if !wasRanked || last.Epoch == s.Ledger.Latest().Epoch {
		return wasRanked
	}
	if _, known := wasLatest[last]; !known {
		earlier := s.Ledger.Superseded(&ranking.Ranking{Epoch: last.Epoch, Revision: last.Revision}, time.Time{})
		wasLatest[last] = !slices.ContainsFunc(earlier, func(p ledger.Published) bool { return p.Epoch > last.Epoch })
	}
	if !wasLatest[last] {
		return false
	}
	next, err := s.synopsisOf(last.Epoch+1, 1)
	return err == nil && next.At.After(late.AnnouncedAt)
}

// revisionsSince returns the revisions of a change's epoch, from the one that announced it.
func (s *server) revisionsSince(change ranking.Change) ([]*synopsis, error) {
	var revisions []*synopsis
	for _, revision := range slices.Backward(s.Ledger.Revisions(change.Epoch)) {
		o, err := s.synopsisOf(change.Epoch, revision)
		if err != nil {
			return nil, err
		}
		if revisions = slices.Insert(revisions, 0, o); o.firstChange <= change.Seq && change.Seq <= o.lastChange {
			break
		}
	}
	return revisions, nil
}

func eventIn(r *ranking.Ranking, id string) *ranking.Event {
	e, _ := r.Find(id)
	return e
}
