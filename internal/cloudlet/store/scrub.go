package store

import (
	"context"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
)

// A scrub begins firstScrub after the start, and then every scrubPause.
const firstScrub, scrubPause = 10 * time.Minute, 24 * time.Hour

// Scrub reads every report now and then until ctx ends, so that damage is
// noticed while the log's twin can still make it good.
func (s *Store) Scrub(ctx context.Context) {
	for pause := firstScrub; sleep.For(ctx, pause); pause = scrubPause {
		_ = durable.Uncache(s.disk.path)                                // The scan says what is wrong with the file.
		_ = s.Scan(0, s.Head(), func(Saved) error { return ctx.Err() }) // It asks for the repair itself.
	}
}
