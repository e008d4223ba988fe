package api

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// lateEvent is an event as it stands in a past ranking that it entered late.
type lateEvent struct {
	ranking.Event
	lateness
	Samples []gallery.Sample `json:"samples"`
	// listings are the rankings that it entered late, first the one that its numbers are from.
	listings []listing
}

type listing struct {
	in *ranking.Ranking
	as uint64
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

// getLate gives the open late events, the heaviest first.
func (s *server) getLate(r *http.Request) (any, error) {
	events, homeOf := []lateEvent{}, s.Ledger.Homes()
	known, rules := s.Ledger.Catalog()
	read := map[int64]*ranking.Ranking{}
	for _, open := range s.Ledger.OpenLate() {
		e, found, err := s.lateEvent(open, read)
		if err != nil {
			return nil, err
		}
		if !found {
			continue
		}
		id, _ := catalog.ParseID(e.ID)                // the ledger gave it
		if now, ok := known.Describe(id, rules); ok { // a commander may have renamed it
			e.Description = now
		}
		if e.District = homeOf(e.ID); !holderOf(r).Districts.Cover(e.District) {
			continue
		}
		if last, err := s.Ledger.LastRanking(e.ID); err == nil {
			e.listings = append(e.listings, listing{last, uint64(id)})
		}
		s.illustrate(&e)
		s.narrowSamples(e.Samples, holderOf(r).Districts)
		if redacted(r) {
			e.Description = s.redactDescription(e.Description)
			s.redactSamples(e.Samples)
		}
		events = append(events, e)
	}
	slices.SortStableFunc(events, func(a, b lateEvent) int { return cmp.Compare(b.Score, a.Score) })
	return map[string][]lateEvent{"events": events}, nil
}

// illustrate takes the photos, and the samples, from the first listing that has any.
func (s *server) illustrate(e *lateEvent) {
	var shown []string
	e.Samples = []gallery.Sample{}
	for _, l := range e.listings {
		if len(shown) == 0 {
			shown, _ = s.sortOutHidden(s.Gallery.PhotosIn(l.in, l.as))
		}
		if len(e.Samples) == 0 {
			e.Samples = append(e.Samples, s.Gallery.SamplesIn(l.in, l.as)...)
		}
	}
	e.Photos = photoLinks(shown)
}

// lateEvent leaves out the photos and the samples.
func (s *server) lateEvent(open ledger.Late, read map[int64]*ranking.Ranking) (late lateEvent, found bool, _ error) {
	for _, change := range open.Changes {
		revisions, err := s.revisionsSince(change)
		if err != nil {
			return late, false, err
		}
		for _, r := range slices.Backward(revisions) {
			if e := eventIn(r, change.To[0]); e != nil {
				late.Change, late.AnnouncedAt, found = change.Seq, revisions[0].PublishedAt, true
				late.list(r, e)
				if peak := s.peakBefore(r, e, revisions[0].PublishedAt, read); peak != r {
					late.list(peak, eventIn(peak, e.ID))
				}
				break
			}
		}
	}
	late.ID = open.Event
	if last, err := s.Ledger.LastRanking(open.Event); found && err == nil {
		next, err := s.Ledger.Revision(last.Epoch+1, 1)
		late.ShownLive = last.Epoch == s.Ledger.Latest().Epoch || err == nil && next.PublishedAt.After(late.AnnouncedAt) && s.wasLatest(last)
	}
	return late, found, nil
}

func (late *lateEvent) list(r *ranking.Ranking, e *ranking.Event) {
	id, _ := catalog.ParseID(e.ID) // the ledger gave it
	at := len(late.listings)
	if at == 0 || e.Score > late.Score {
		late.Event, late.Epoch, late.EndsAt, at = *e, r.Epoch, r.EndsAt, 0
	}
	late.listings = slices.Insert(late.listings, at, listing{r, uint64(id)})
}

// peakBefore returns r, or the missed epoch before it in which e scored highest. Missed epochs are
// ranked from the newest back, so only the one in which an event has all but faded announces it.
// read holds the first revisions that this request has read.
func (s *server) peakBefore(r *ranking.Ranking, e *ranking.Event, announced time.Time, read map[int64]*ranking.Ranking) *ranking.Ranking {
	for epoch := r.Epoch - 1; ; epoch-- {
		if revisions := s.Ledger.Revisions(epoch); read[epoch] == nil && len(revisions) > 0 {
			read[epoch], _ = s.Ledger.Revision(epoch, revisions[0]) // without it, the search ends here
		}
		earlier := read[epoch]
		if earlier == nil || earlier.PublishedAt.Before(announced) || eventIn(earlier, e.ID) == nil {
			return r
		}
		if was := eventIn(earlier, e.ID); was.Score > e.Score {
			r, e = earlier, was
		}
	}
}

// wasLatest reports whether no higher epoch was out when r was published.
func (s *server) wasLatest(r *ranking.Ranking) bool {
	return !slices.ContainsFunc(s.Ledger.Superseded(r, time.Time{}), func(p ledger.Published) bool { return p.Epoch > r.Epoch })
}

// revisionsSince returns the revisions of a change's epoch, from the one that announced it.
func (s *server) revisionsSince(change ranking.Change) ([]*ranking.Ranking, error) {
	var revisions []*ranking.Ranking
	for _, revision := range slices.Backward(s.Ledger.Revisions(change.Epoch)) {
		r, err := s.Ledger.Revision(change.Epoch, revision)
		if err != nil {
			return nil, err
		}
		if revisions = slices.Insert(revisions, 0, r); slices.ContainsFunc(r.Changes, func(c ranking.Change) bool { return c.Seq == change.Seq }) {
			break
		}
	}
	return revisions, nil
}

func eventIn(r *ranking.Ranking, id string) *ranking.Event {
	e, _ := r.Find(id)
	return e
}
