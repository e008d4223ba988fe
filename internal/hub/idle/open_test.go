package idle_test

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/idle"
)

func TestASiteWhoseReportsStopEarlyIsListed(t *testing.T) {
	isUnlisted := func(activeEpochs int64) error {
		var watch idle.Watch
		for epoch := range int64(100) {
			watch.Take(epoch, map[string]uint64{"dead": uint64(8 * min(epoch, activeEpochs)), "p1": uint64(8 * epoch), "p2": uint64(8 * epoch)})
		}
		if len(watch.Idle()) != 1 {
			return errors.New("a site that has missed nearly 800 reports is not listed")
		}
		return nil
	}
	if err := isUnlisted(3); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "early-idle-site-is-unlisted", isUnlisted(2))
}
