package catalog

import "crest/internal/base/contain"

// OnUnmatchable is told of each panic in matching a report. A program sets it at its
// start, and so goes on. Tests leave it, so that no such bug passes them.
var OnUnmatchable = func(cause error) { panic(cause) }

// orElse returns the result of match, or fallback if that panics. Every node has the same
// catalog and features, so all fall back for the same reports, and their sums still add up.
func orElse[T any](fallback T, match func() T) T {
	result := fallback
	if err := contain.Run(func() error { result = match(); return nil }); err != nil {
		OnUnmatchable(err)
	}
	return result
}
