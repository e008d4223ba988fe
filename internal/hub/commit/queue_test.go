package commit

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

// command is one whose commit lasts until the test ends it.
type command struct {
	class          Class
	bytes          int
	started, ended bool
	end            chan struct{}
}

func submit(q *Queue, class Class, bytes int) *command {
	c := &command{class: class, bytes: bytes, end: make(chan struct{})}
	go func() { _ = q.Do(class, bytes, func() error { c.started = true; <-c.end; return nil }) }()
	synctest.Wait()
	return c
}

func (c *command) finish() {
	c.ended = true
	close(c.end)
	synctest.Wait()
}

func TestEachClassKeepsItsShareAndTheMostUrgentGetsTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			var q Queue
			var all []*command
			where := func(wanted func(*command) bool) []*command {
				return slices.DeleteFunc(slices.Clone(all), func(c *command) bool { return c.ended || !wanted(c) })
			}
			running := func(class Class) []*command {
				return where(func(c *command) bool { return c.started && c.class == class })
			}
			defer func() {
				for _, c := range where(func(*command) bool { return true }) {
					c.finish()
				}
			}()
			for range rapid.IntRange(1, 60).Draw(t, "moves") {
				waited := where(func(c *command) bool { return !c.started })
				if begun := where(func(c *command) bool { return c.started }); len(begun) > 0 && rapid.IntRange(0, 2).Draw(t, "ends") == 0 {
					rapid.SampledFrom(begun).Draw(t, "ended").finish()
				} else {
					c := submit(&q, Class(rapid.IntRange(0, int(classes)-1).Draw(t, "class")), rapid.SampledFrom([]int{100, Window / 3, 2 * Window}).Draw(t, "bytes"))
					all, waited = append(all, c), append(waited, c)
				}
				bytes := 0
				for _, c := range where(func(c *command) bool { return c.started && c.class != Step }) {
					if c != running(c.class)[0] {
						bytes += c.bytes
					}
				}
				if bytes > Window {
					t.Fatalf("%d bytes are on their way beside the least shares", bytes)
				}
				for _, c := range where(func(c *command) bool { return !c.started }) {
					if c.class == Step || len(running(c.class)) == 0 {
						t.Fatalf("a command of class %d waits, with %d on their way", c.class, len(running(c.class)))
					}
					for i, other := range waited {
						passesItsOwn := other.class == c.class && i > slices.Index(waited, c)
						if other.started && (passesItsOwn || other.class > c.class && other != running(other.class)[0]) {
							t.Fatalf("a command of class %d has passed one of class %d", other.class, c.class)
						}
					}
				}
			}
		})
	})
}

func TestCallsAndPhotosWaitForARankingButNotForEver(t *testing.T) {
	for _, comes := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var q Queue
			began, published, awaited := time.Now(), false, false
			q.Expect(func() time.Duration {
				if published {
					return 0
				}
				return time.Until(began.Add(2 * time.Second))
			})
			go func() { q.AwaitRanking(t.Context()); awaited = true }()
			urgent, calls, photos := submit(&q, Urgent, 1), submit(&q, Calls, 1), submit(&q, Photos, 1)
			if !urgent.started || calls.started || photos.started || awaited {
				t.Errorf("while a ranking is due, these go on: urgent %t, calls %t, photos %t, other work %t", urgent.started, calls.started, photos.started, awaited)
			}
			if comes {
				_ = q.Do(Step, 1, func() error { published = true; return nil })
			} else {
				time.Sleep(2 * time.Second)
			}
			if synctest.Wait(); !calls.started || !photos.started || !awaited {
				t.Errorf("the ranking came: %t; these go on: calls %t, photos %t, other work %t", comes, calls.started, photos.started, awaited)
			}
			for _, c := range []*command{urgent, calls, photos} {
				c.finish()
			}
		})
	}
}

func TestAFullClassRefusesOnlyItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		defer submit(&q, Photos, Window).finish()
		commit := func() error { return nil }
		for range MostWaiting {
			go func() { _ = q.Do(Photos, Window, commit) }()
		}
		synctest.Wait()
		if photo, call := q.Do(Photos, 1, commit), q.Do(Calls, 1, commit); !errors.Is(photo, ErrFull) || call != nil {
			t.Errorf("one more photo gets %v, and a call %v", photo, call)
		}
	})
}
