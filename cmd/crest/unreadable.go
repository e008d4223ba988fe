package main

import (
	"log/slog"

	"crest/internal/step/feature"
)

func init() {
	feature.OnUnreadable = func(cause error) {
		slog.Error("a report cannot be read, so it counts as a call for help; this is a bug in crest", "error", cause)
	}
}
