package streets

import (
	"cmp"
	"iter"
	"log/slog"

	"crest/internal/base/contain"
	"crest/internal/model/call"
	"crest/internal/model/rules"
)

// Locator returns a function that places calls by their addresses, each around the cloudlet that its sender reached. No failure of that holds one up.
func Locator(book string, current func() *rules.Rules) func(cloudlet string, calls []call.Call) {
	return func(cloudlet string, calls []call.Call) {
		known := current()
		for home, theirs := range byHome(cloudlet, calls) {
			if err := contain.Run(func() error { return Locate(book, theirs, known.Site(home)) }); err != nil {
				slog.Warn("cannot read the address book, so calls keep the positions that they came with", "file", book, "error", err)
			}
		}
	}
}

// byHome goes through the runs of a cloudlet's calls that were written at one cloudlet.
func byHome(cloudlet string, calls []call.Call) iter.Seq2[string, []call.Call] {
	homeOf := func(i int) string { return cmp.Or(calls[i].Origin.Producer, cloudlet) }
	return func(yield func(string, []call.Call) bool) {
		for from, to := 0, 1; to <= len(calls); to++ {
			if to < len(calls) && homeOf(to) == homeOf(from) {
				continue
			}
			if !yield(homeOf(from), calls[from:to]) {
				return
			}
			from = to
		}
	}
}
