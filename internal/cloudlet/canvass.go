package cloudlet

import (
	"context"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/cloudlet/reporters"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// canvass answers a photo.Canvass.
func (u *uplink) canvass(ctx context.Context, question []byte) ([]byte, error) {
	q, err := photo.DecodeCanvass(question)
	if err != nil {
		return nil, err
	}
	today := u.health.rules.Load()
	scheme, err := u.recent.schemeOf(q.Question, today)
	if scheme == nil {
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
		From: from, Since: since, Through: q.Through, ClosedAt: q.ClosedAt,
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
		if c.digest == q.Scheme {
			return c.scheme, nil
		}
	}
	return nil, nil
}
