package api

import (
	"cmp"
	"errors"
	"net/http"

	"crest/internal/hub/ledger"
)

const (
	defaultHistory = 48
	// longestHistory is a day of five-minute epochs.
	longestHistory = 288
)

// historyPoint is an event's place in one epoch. The numbers are null if it was not ranked.
type historyPoint struct {
	Epoch     int64   `json:"epoch"`
	Complete  bool    `json:"complete"`
	Rank      *int    `json:"rank"`
	Score     *uint64 `json:"score"`
	Reporters *uint64 `json:"reporters"`
	RankIn    string  `json:"rank_in,omitempty"`
}

// getEventHistory gives the epochs up to the last that ranked the event, from
// the first of them that did.
func (s *server) getEventHistory(r *http.Request) (any, error) {
	_, id, err := s.resolve(r)
	if err != nil {
		return nil, err
	}
	span, err := queryNumber(r, "epochs")
	if err != nil {
		return nil, err
	}
	if span > longestHistory {
		return nil, fail(http.StatusBadRequest, "a history covers at most %d epochs; read earlier ones from /v1/rankings/EPOCH", longestHistory)
	}
	points, err := s.history(id.String(), int64(cmp.Or(span, defaultHistory)))
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return nil, err
	}
	return map[string][]historyPoint{"history": append([]historyPoint{}, points...)}, nil
}

func (s *server) history(id string, span int64) (points []historyPoint, err error) {
	last, err := s.lastSynopsisOf(id)
	if err != nil {
		return nil, err
	}
	for epoch := last.Epoch - span + 1; epoch <= last.Epoch; epoch++ {
		r, err := s.newestSynopsisOf(epoch)
		if errors.Is(err, ledger.ErrNotFound) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if e := r.find(id); e != nil {
			point := historyPoint{Epoch: epoch, Complete: r.Complete, Rank: new(int(cmp.Or(e.rank, e.localRank))), Score: &e.score, Reporters: &e.reporters}
			if e.rank == 0 {
				point.RankIn = s.labels.nameOf(int(e.district))
			}
			points = append(points, point)
		} else if len(points) > 0 {
			points = append(points, historyPoint{Epoch: epoch, Complete: r.Complete})
		}
	}
	return points, nil
}
