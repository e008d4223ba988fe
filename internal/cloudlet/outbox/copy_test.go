package outbox

import (
	"context"
	"errors"
	"maps"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/homeward"
)

// Staff decide and the hubs confirm, while either machine restarts or loses its disk.
func TestAConfirmedDecisionOutlastsEitherDisk(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(r *rapid.T) {
		steps := rapid.SliceOfN(rapid.SampledFrom([]string{"decide", "decide", "confirm", "restart", "lose the disk", "lose the mirror"}), 1, 12).Draw(r, "steps")
		want, got := map[uint64]bool{}, [2]map[uint64]bool{{}, {}}
		var failed error
		synctest.Test(t, func(t *testing.T) {
			var dirs [2]string
			var boxes [2]*Box
			stop := func() {}
			start := func(lost ...int) {
				stop()
				for _, i := range lost {
					dirs[i], _ = os.MkdirTemp(root, "")
				}
				boxes[0], _ = Open(dirs[0])
				boxes[1], _ = Open(dirs[1])
				ctx, cancel := context.WithCancel(t.Context())
				var copying sync.WaitGroup
				copying.Go(func() {
					_ = boxes[0].CopyTo(ctx, func(c Change) ([]homeward.Item, error) {
						if time.Sleep(time.Millisecond); ctx.Err() != nil {
							return nil, ctx.Err()
						}
						return boxes[1].Follow(c)
					})
				})
				stop = func() { cancel(); copying.Wait() }
				time.Sleep(copyBeat / 2)
			}
			start(0, 1)
			for n, step := range steps {
				switch key := uint64(n + 1); step {
				case "decide":
					failed, want[key] = errors.Join(failed, boxes[0].Put(homeward.Item{Decision: new(decision(key, 7))})), true
				case "confirm":
					failed = errors.Join(failed, boxes[0].Hear(homeward.Question{Taken: []uint64{key - 1}}))
					delete(want, key-1)
					time.Sleep(copyBeat)
				default:
					start(map[string][]int{"lose the disk": {0}, "lose the mirror": {1}}[step]...)
				}
			}
			stop()
			for i, box := range boxes {
				for _, it := range box.Waiting() {
					got[i][it.Key()] = true
				}
			}
		})
		if failed != nil || !maps.Equal(got[0], want) || !maps.Equal(got[1], want) {
			r.Fatalf("%v wait, and not %v, after %v", got, want, failed)
		}
	})
}
