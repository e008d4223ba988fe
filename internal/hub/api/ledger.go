package api

import (
	"log/slog"
	"net/http"
	"slices"

	"github.com/klauspost/compress/gzhttp"

	"crest/internal/model/ranking"
)

func (s *server) getChanges(r *http.Request) (any, error) {
	after, err := queryNumber(r, "after")
	if err != nil {
		return nil, err
	}
	changes := s.Ledger.Changes(after)
	if redacted(r) {
		changes = redactChanges(changes)
	}
	newest, _ := s.Ledger.NewestRules()
	undoes := map[uint64]uint64{}
	for _, ruling := range newest.Rulings {
		undoes[ruling.Seq] = ruling.Undoes
	}
	list, isOwn := make([]announcement, 0, len(changes)), s.eventsOf(holderOf(r).Districts)
	for _, c := range changes {
		if len(c.From)+len(c.To) == 0 || slices.ContainsFunc(c.From, isOwn) || slices.ContainsFunc(c.To, isOwn) {
			list = append(list, announcement{c, undoes[c.Ruling]})
		}
	}
	return map[string][]announcement{"changes": list}, nil
}

type announcement struct {
	ranking.Change
	// Undoes is the ruling that this one's takes back.
	Undoes uint64 `json:"undoes,omitempty"`
}

// getSteps streams: a week of a large fleet's cuts is too much to hold in memory.
func (s *server) getSteps(w http.ResponseWriter, r *http.Request) error {
	count, header := s.Ledger.StepsHeader()
	steps := func(yield func(*ranking.Step, error) bool) {
		for index := uint64(1); index <= count && yield(s.Ledger.Step(index)); index++ {
		}
	}
	gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", jsonType)
		if err := ranking.WriteSteps(w, header, steps); err != nil {
			slog.Warn("the steps broke off", "error", err)
			panic(http.ErrAbortHandler) // net/http's way to break off a reply, so that a part cannot pass for the whole
		}
	})).ServeHTTP(w, r)
	return nil
}
