package api

import (
	"cmp"
	"math"
	"net/http"
	"slices"

	"crest/internal/hub/access"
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

// eventList has the first of Total events.
type eventList[Event any] struct {
	Events []Event `json:"events"`
	Total  int     `json:"total"`
}

// getEvents gives every event that was ranked in an epoch from "since" on, by its best rank. With "left", it gives
// only those that the latest ranking lacks, and describes them as their incidents do.
func (s *server) getEvents(r *http.Request) (any, error) {
	since, err := queryNumber(r, "since")
	if err != nil {
		return nil, err
	}
	limit, err := queryLimit(r, math.MaxInt, mostIncidents)
	if err != nil {
		return nil, err
	}
	districts, err := s.districtsAskedFor(r)
	if err != nil {
		return nil, err
	}
	latest, epochs := cmp.Or(s.Ledger.Latest(), &ranking.Ranking{}), s.Ledger.Epochs(int64(since))
	if len(epochs) > longestShift {
		return nil, fail(http.StatusBadRequest, "this covers at most %d epochs; ask with since=%d or later", longestShift, epochs[len(epochs)-longestShift].Epoch)
	}
	cameMeanwhile := func(p ledger.Published) bool { return p.Epoch > latest.Epoch }
	events, err := s.coursesIn(slices.DeleteFunc(epochs, cameMeanwhile), districts)
	if err != nil {
		return nil, err
	}
	onlyLeft := r.URL.Query().Has("left")
	if onlyLeft {
		events = slices.DeleteFunc(events, func(e *shiftEvent) bool { return e.LastEpoch == latest.Epoch })
	}
	slices.SortStableFunc(events, func(a, b *shiftEvent) int {
		return cmp.Or(cmp.Compare(a.BestRank, b.BestRank), cmp.Compare(b.MostReporters, a.MostReporters))
	})
	list, heights := eventList[*shiftEvent]{events[:min(len(events), limit)], len(events)}, s.heights()
	for _, e := range list.Events {
		if err := s.describeShiftEvent(e, heights, onlyLeft); err != nil {
			return nil, err
		}
		now, rankIn := latest.Find(e.ID)
		if id, err := catalog.ParseID(e.ID); err == nil && (now == nil || rankIn != "") {
			e.WhyNot = s.absenceOf(id, latest)
		}
		if redacted(r) {
			e.Description = s.redactDescription(e.Description)
			e.WhyNot.redact()
		}
	}
	return list, nil
}

// coursesIn follows the events through the rankings of some districts, or through the region's.
func (s *server) coursesIn(epochs []ledger.Published, districts access.Districts) ([]*shiftEvent, error) {
	var wanted []uint16
	for _, id := range districts {
		wanted = append(wanted, uint16(s.labels.numberOf(id)))
	}
	byID, events := map[catalog.ID]*shiftEvent{}, []*shiftEvent{}
	for _, p := range epochs {
		o, err := s.synopsisOf(p.Epoch, p.Revision)
		if err != nil {
			return nil, err
		}
		for _, row := range o.rows {
			rank := int(row.rank)
			if !districts.All() {
				rank = int(row.localRank)
			}
			if rank == 0 || !districts.All() && !slices.Contains(wanted, row.district) {
				continue
			}
			e := byID[row.id]
			if e == nil {
				e = &shiftEvent{ID: row.id.String(), FirstEpoch: p.Epoch, BestRank: rank}
				byID[row.id], events = e, append(events, e)
			}
			e.LastEpoch, e.BestRank, e.MostReporters = p.Epoch, min(e.BestRank, rank), max(e.MostReporters, row.reporters)
		}
	}
	return events, nil
}

// describeShiftEvent reads no ranking if the incident's brief will do.
func (s *server) describeShiftEvent(e *shiftEvent, heights heights, briefly bool) error {
	in, _ := s.Ledger.Incident(e.ID)
	if then, hasBrief := heights.describe(&in, nil); briefly && hasBrief && in.ID == e.ID {
		e.Description, e.District = then, in.District
		return nil
	}
	last, err := s.lastExcerptOf(e.ID)
	if err != nil {
		return err
	}
	row := eventIn(last, e.ID)
	e.Description = row.Description
	if then, isPast := heights.describe(&in, row); isPast && in.ID == e.ID {
		then.District, then.FirstSeen = row.District, row.FirstSeen
		e.Description = then
	}
	return nil
}
