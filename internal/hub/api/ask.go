package api

import (
	"fmt"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/hub/access"
	"crest/internal/model/ranking"
	"crest/internal/step"
)

// asksForMore reports whether a request is for a ranking on demand. Empty parameters, as a form sends them, ask for nothing.
func asksForMore(r *http.Request) bool {
	values := r.URL.Query()
	return values.Get("kind")+values.Get("bbox")+values.Get("k") != ""
}

// askRanking returns the ranking on demand that a request is for, as its reader may see it.
func (s *server) askRanking(name string, r *http.Request) (*ranking.Ranking, error) {
	if name != "latest" {
		return nil, fail(http.StatusBadRequest, "kind, bbox and k go with /v1/rankings/latest only; for an earlier epoch, use `crest rank --steps`")
	}
	latest, err := s.findRanking(name, r)
	if err != nil {
		return nil, err
	}
	values, rules := r.URL.Query(), s.Ledger.RulesFor(latest.Epoch)
	q, err := ranking.ParseQuery(values.Get("kind"), values.Get("bbox"), values.Get("k"))
	if err == nil {
		q, err = step.CheckQuery(q, rules)
	}
	if err != nil {
		return nil, fail(http.StatusBadRequest, "%v", err)
	}
	if values.Has("published_at") {
		return s.earlierAnswer(r, q)
	}
	answer, err := s.answer(r, q, latest)
	if err == nil {
		s.answers.Add(answerKey{q.String(), answer.PublishedAt.UnixNano(), redacted(r)}, answer)
	}
	return answer, err
}

type answerKey struct {
	query     string
	published int64
	redacted  bool
}

// earlierAnswer gives a ranking on demand once more, so that a file can hold what a screen shows.
func (s *server) earlierAnswer(r *http.Request, q ranking.Query) (*ranking.Ranking, error) {
	published, err := time.Parse(time.RFC3339, r.URL.Query().Get("published_at"))
	if err != nil {
		return nil, fail(http.StatusBadRequest, "published_at must be that of a ranking on demand: %v", err)
	}
	answer, ok := s.answers.Get(answerKey{q.String(), published.UnixNano(), redacted(r)})
	if !ok {
		return nil, surelyNotFound("this hub does not have that ranking on demand any more; ask for a new one")
	}
	return answer, nil
}

func (s *server) answer(r *http.Request, q ranking.Query, latest *ranking.Ranking) (*ranking.Ranking, error) {
	rules := s.Ledger.RulesFor(latest.Epoch)
	if answer := withPhotos(latest, s.photoIDs(latest)).Answer(q, rules.Settings.K); answer != nil {
		if redacted(r) {
			answer = s.redactRanking(*answer)
		}
		return answer, nil
	}
	// It spends the links' budgets, and ever smaller boxes would reveal the positions that redaction blurs.
	if holderOf(r).Role < access.Commander {
		return nil, fail(http.StatusForbidden, "a ranking by kind or area, or of more than %d events, needs the role %s; ask an admin for another token", rules.Settings.K, access.Commander)
	}
	if s.Ask == nil {
		return nil, fail(http.StatusBadRequest, "a ranking by kind or area, or of more than %d events, is made only of the running operation; leave out kind, bbox and k", rules.Settings.K)
	}
	answer, err := s.Ask(r.Context(), q)
	if err != nil {
		return nil, fail(http.StatusServiceUnavailable, "%v", err)
	}
	shown := *answer
	shown.Districts = nil
	return &shown, nil
}

// identifier names a ranking. One on demand has a name of its own, which changes with its content.
func identifier(sender string, r *ranking.Ranking) string {
	name := capIdentifier(sender, r.District, r.Epoch, r.Revision)
	if r.Query != nil {
		name += fmt.Sprintf("-q%08x", uint32(xxhash.Sum64String(fmt.Sprint(r.Query, r.PublishedAt.UnixNano()))))
	}
	return name
}

// queryOf gives the query of a ranking on demand in words, and nothing for a regular one.
func queryOf(r *ranking.Ranking) string {
	if r.Query == nil {
		return ""
	}
	return r.Query.String()
}
