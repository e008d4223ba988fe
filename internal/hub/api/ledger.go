package api

import (
	"cmp"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzhttp"

	"crest/internal/model/ranking"
)

func (s *server) getChanges(r *http.Request) (any, error) {
	changes, err := s.changesAskedFor(r)
	if err != nil {
		return nil, err
	}
	if redacted(r) {
		changes = redactChanges(changes)
	}
	newest, _ := s.Ledger.NewestRules()
	list, own, homeOf := make([]announcement, 0, len(changes)), holderOf(r).Districts, sync.OnceValue(s.Ledger.Homes)
	for _, c := range changes {
		told, events := announcement{Change: c}, slices.Concat(c.From, c.To)
		if c.Ruling > 0 && c.Ruling <= uint64(len(newest.Rulings)) {
			cause := newest.Rulings[c.Ruling-1]
			told.Undoes, events = cause.Undoes, append(events, newest.Original(cause).Events...)
		}
		if newest.Districts != nil {
			for _, event := range events {
				if home := homeOf()(event); own.Cover(home) && !slices.Contains(told.Districts, home) {
					told.Districts = append(told.Districts, home)
				}
			}
		}
		if own.All() || len(events) == 0 || len(told.Districts) > 0 {
			list = append(list, told)
		}
	}
	return map[string][]announcement{"changes": list}, nil
}

// changesAskedFor goes by when each was made. A revision's announcements name a past epoch, so they count with those around them.
func (s *server) changesAskedFor(r *http.Request) ([]ranking.Change, error) {
	after, badAfter := queryNumber(r, "after")
	since, badSince := queryNumber(r, "since")
	until, badUntil := queryNumber(r, "until")
	if err := cmp.Or(badAfter, badSince, badUntil); err != nil {
		return nil, err
	} else if since == 0 && until == 0 {
		return s.Ledger.Changes(after), nil
	}
	changes := s.Ledger.Changes(max(after, s.lastChangeBefore(int64(since))))
	if until > 0 {
		if end := slices.IndexFunc(changes, func(c ranking.Change) bool { return c.Epoch > int64(until) }); end >= 0 {
			changes = changes[:end]
		}
	}
	return changes, nil
}

// lastChangeBefore returns the Seq of the last announcement that was made before any of an epoch or a later one. It reads only the end of a long list.
func (s *server) lastChangeBefore(epoch int64) uint64 {
	for count := 1024; ; count *= 4 {
		last := s.Ledger.LastChanges(count)
		first := slices.IndexFunc(last, func(c ranking.Change) bool { return c.Epoch >= epoch })
		if first < 0 {
			first = len(last)
		}
		isOfItsOwnTime := func(c ranking.Change) bool { return c.Type != ranking.Belated }
		if first > 0 && (len(last) < count || slices.ContainsFunc(last[:first], isOfItsOwnTime)) {
			return last[first-1].Seq
		} else if len(last) < count {
			return 0
		}
	}
}

type announcement struct {
	ranking.Change
	// Undoes is the ruling that this one's takes back.
	Undoes uint64 `json:"undoes,omitempty"`
	// Districts are the homes of its events, and of those of its ruling.
	Districts []string `json:"districts,omitempty"`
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
