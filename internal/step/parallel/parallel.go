// Package parallel spreads independent work over the cores. Results keep the
// order of their inputs, so they do not depend on how it was spread.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"

	"crest/internal/base/contain"
)

// batch is how many values are worth handing to another core.
const batch = 256

// Map returns f of each value. No call of f may write what another reads.
func Map[T, R any](values []T, f func(T) R) []R {
	results := make([]R, len(values))
	For(len(values), func(i int) { results[i] = f(values[i]) })
	return results
}

// For is Each for calls that are worth handing on only in batches.
func For(n int, f func(int)) {
	Each((n+batch-1)/batch, func(nth int) {
		for i := nth * batch; i < min((nth+1)*batch, n); i++ {
			f(i)
		}
	})
}

// Each calls f(0) to f(n-1), each of which is worth handing to another core.
// If one panics, Each does so in its caller's goroutine, once the others have returned.
func Each(n int, f func(int)) {
	var taken atomic.Int64
	var panicked atomic.Pointer[error]
	work := func() {
		err := contain.Run(func() error {
			for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
				f(i - 1)
			}
			return nil
		})
		if err != nil {
			panicked.Store(&err)
		}
	}
	var helpers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), runtime.NumCPU(), n) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
	if err := panicked.Load(); err != nil {
		panic(*err)
	}
}

// Do runs some tasks, as Each does.
func Do(tasks ...func()) { Each(len(tasks), func(i int) { tasks[i]() }) }
