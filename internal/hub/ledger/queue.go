package ledger

import (
	"context"
	"time"

	"crest/internal/hub/commit"
)

func (c command) class() commit.Class {
	switch {
	case c.Step != nil, c.Draft != nil:
		return commit.Step
	case c.Photos != nil:
		return commit.Photos
	case c.Push != nil, c.Calls != nil && c.Calls.Decision == nil && !c.isGrave:
		return commit.Calls
	}
	return commit.Urgent
}

// ExpectRankings holds back calls and photos while a ranking is due, until stop is called. That is from just before an epoch's end
// until its ranking is committed, but for no longer than that usually takes: from the end, or from this call. now is the fleet's clock.
func (l *Ledger) ExpectRankings(now func() time.Time) (stop func()) {
	began, settings := time.Now(), l.FirstRules().Settings
	l.queue.Expect(func() time.Duration {
		at, latest := now(), l.Latest()
		ended := settings.EpochOf(at.Add(min(time.Second, settings.Epoch()/20))) - 1
		if latest == nil || latest.Epoch >= ended {
			return 0
		}
		return min(2*time.Second, settings.Epoch()/8) - min(at.Sub(settings.End(ended)), time.Since(began))
	})
	return func() { l.queue.Expect(nil) }
}

// AwaitRanking returns once no ranking is due, or ctx ends.
func (l *Ledger) AwaitRanking(ctx context.Context) { l.queue.AwaitRanking(ctx) }
