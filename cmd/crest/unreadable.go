package main

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

func init() {
	feature.OnUnreadable = func(cause error) {
		slog.Error("a report cannot be read, so it counts as a call for help; this is a bug in crest", "error", cause)
	}
	// A report is matched many times in each epoch.
	seldom := rate.Sometimes{Interval: time.Minute}
	catalog.OnUnmatchable = func(cause error) {
		seldom.Do(func() {
			slog.Error("a report cannot be matched, so it counts for no event; this is a bug in crest", "error", cause)
		})
	}
}
