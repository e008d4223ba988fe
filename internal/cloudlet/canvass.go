package cloudlet

import (
	"context"
	"errors"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/cloudlet/reporters"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/rounds"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// canvass answers a photo.Canvass.
func (u *uplink) canvass(ctx context.Context, question []byte) ([]byte, error) {
	q, err := photo.DecodeCanvass(question)
	if err != nil {
		return nil, err
	}
	u.mu.Lock()
	today, words := u.health.rules.Load(), u.health.words.Load()
	u.mu.Unlock()
	scheme, err := u.recent.schemeOf(q.Question, today)
	if err != nil {
		return []byte{byte(photo.SchemeUnknown)}, err
	}
	var from uint64
	since, err := u.time.AgeCutAt(ctx, q.Since, today.Settings.Epoch())
	if err == nil && !q.From.IsZero() {
		from, err = u.time.AgeCutAt(ctx, q.From, today.Settings.Epoch())
	}
	if err != nil {
		return nil, err
	}
	search := reporters.Search{
		Producer: u.health.id, Reader: tally.NewReader(today), Scheme: scheme, Event: catalog.ID(q.Event),
		From: from, Since: since, Through: q.Through, ClosedAt: q.ClosedAt, Matches: q.Matches,
	}
	if scheme == nil && !q.Matched {
		return u.candidates(ctx, search, words)
	}
	answer := photo.NobodyNew
	err = contain.Run(func() error {
		found, err := search.FindsAnyone(ctx, u.log)
		if found {
			answer = photo.SomeoneNew
		}
		return err
	})
	return []byte{byte(answer)}, err
}

// candidates answers a canvass whose scheme the cloudlet lacks, as a quiet one does.
func (u *uplink) candidates(ctx context.Context, search reporters.Search, words *rounds.Vocabulary) ([]byte, error) {
	const budgetPerVote = 200
	votes, err := search.Candidates(ctx, u.log, int(min(u.link.Budget/budgetPerVote, photo.MostCandidates)))
	switch {
	case errors.Is(err, reporters.ErrTooMany) || words == nil || u.health.inherited.Load() != nil: // No hub knows an inherited vocabulary.
		return []byte{byte(photo.SchemeUnknown)}, nil
	case len(votes) == 0:
		return []byte{byte(photo.NobodyNew)}, err
	}
	found := photo.Candidates{Vocabulary: words.Version, Site: search.Reader.Rules.Site(search.Producer), Votes: votes}
	return found.Encode(search.Reader.Extractor), err
}

// schemeOf returns the scheme that a question names or brings, or nil.
func (r *recentCounts) schemeOf(q photo.Question, under *rules.Rules) (*tally.Scheme, error) {
	if q.Basis != nil {
		set, err := entries.Patch(nil, q.Basis.Scheme)
		if err != nil {
			return nil, err
		}
		return tally.ParseScheme(under, set)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.counts {
		if c.digest == q.Scheme && c.scheme != nil && !c.scheme.IsPart() {
			return c.scheme, nil
		}
	}
	if r.excerpt != nil && r.excerpt.Digest == q.Scheme {
		return r.excerpt, nil
	}
	return nil, nil
}
