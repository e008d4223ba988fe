package api

import (
	"cmp"
	"net/http"
	"slices"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// longestShift is a week of five-minute epochs.
const longestShift = 2016

// shiftEvent is an event's course over a span of epochs.
type shiftEvent struct {
	ID string `json:"id"`
	ranking.Description
	FirstEpoch    int64  `json:"first_epoch"`
	LastEpoch     int64  `json:"last_epoch"`
	BestRank      int    `json:"best_rank"`
	MostReporters uint64 `json:"most_reporters"`
	// WhyNot is left out for an event that the latest ranking lists.
	WhyNot *absence `json:"why_not,omitempty"`
}

// placing is what is kept of an event in a ranking, so that a long span is read from the disk once.
type placing struct {
	// district is "" in the ranking of the whole region.
	district  string
	rank      int
	id        string
	reporters uint64
}

// getEvents gives every event that was ranked in an epoch from "since" on, by its best rank.
func (s *server) getEvents(r *http.Request) (any, error) {
	since, err := queryNumber(r, "since")
	if err != nil {
		return nil, err
	}
	districts, err := s.districtsAskedFor(r)
	if err != nil {
		return nil, err
	}
	latest, epochs := s.Ledger.Latest(), s.Ledger.Epochs(int64(since))
	if len(epochs) > longestShift {
		return nil, fail(http.StatusBadRequest, "this covers at most %d epochs; ask with since=%d or later", longestShift, epochs[len(epochs)-longestShift].Epoch)
	}
	byID := map[string]*shiftEvent{}
	events := []*shiftEvent{}
	for _, p := range epochs {
		if latest == nil || p.Epoch > latest.Epoch { // it came out meanwhile
			break
		}
		placings, err := s.placingsOf(p)
		if err != nil {
			return nil, err
		}
		for _, placed := range placings {
			if isOfRegion := placed.district == ""; isOfRegion != districts.All() || !districts.Cover(placed.district) {
				continue
			}
			e := byID[placed.id]
			if e == nil {
				e = &shiftEvent{ID: placed.id, FirstEpoch: p.Epoch, BestRank: placed.rank}
				byID[e.ID], events = e, append(events, e)
			}
			e.LastEpoch, e.BestRank, e.MostReporters = p.Epoch, min(e.BestRank, placed.rank), max(e.MostReporters, placed.reporters)
		}
	}
	heights := s.heights()
	for _, e := range events {
		if err := s.describeShiftEvent(e, heights, latest, redacted(r)); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(events, func(a, b *shiftEvent) int {
		return cmp.Or(cmp.Compare(a.BestRank, b.BestRank), cmp.Compare(b.MostReporters, a.MostReporters))
	})
	return map[string][]*shiftEvent{"events": events}, nil
}

func (s *server) placingsOf(p ledger.Published) ([]placing, error) {
	key := revisionKey{p.Epoch, p.Revision}
	if kept, ok := s.placings.Get(key); ok {
		return kept, nil
	}
	r, err := s.Ledger.Revision(p.Epoch, p.Revision)
	if err != nil {
		return nil, err
	}
	var placings []placing
	for _, d := range append([]ranking.District{{Events: r.Events}}, r.Districts...) {
		for i, e := range d.Events {
			placings = append(placings, placing{d.ID, i + 1, e.ID, e.Reporters})
		}
	}
	s.placings.Add(key, placings)
	return placings, nil
}

func (s *server) describeShiftEvent(e *shiftEvent, heights heights, latest *ranking.Ranking, redacted bool) error {
	last, err := s.Ledger.LastRanking(e.ID)
	if err != nil {
		return err
	}
	row := eventIn(last, e.ID)
	e.Description = row.Description
	if in, _ := s.Ledger.Incident(e.ID); in.ID == e.ID {
		if then, isPast := heights.describe(&in, row); isPast {
			then.District, then.FirstSeen = row.District, row.FirstSeen
			e.Description = then
		}
	}
	now, rankIn := latest.Find(e.ID)
	if id, err := catalog.ParseID(e.ID); err == nil && (now == nil || rankIn != "") {
		e.WhyNot = s.absenceOf(id, latest)
	}
	if redacted {
		e.Description = s.redactDescription(e.Description)
		e.WhyNot.redact()
	}
	return nil
}
