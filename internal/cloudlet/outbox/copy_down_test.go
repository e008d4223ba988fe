package outbox

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/model/homeward"
)

// The mirror is up, down, slow, failing, or up but not yet called, in any order.
func TestADecisionThatTheMirrorLacksIsNotConfirmedLikeOneThatItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		box, boxErr := Open(t.TempDir())
		mirror, mirrorErr := Open(t.TempDir())
		if err := errors.Join(boxErr, mirrorErr); err != nil {
			t.Fatal(err)
		}
		var isUp atomic.Bool
		box.ExpectCopy(isUp.Load)
		dice := rand.New(rand.NewPCG(49, 5))
		for key := uint64(1); key <= 40; key++ {
			state := []string{"up", "returning", "down", "slow", "failing"}[dice.IntN(5)]
			isUp.Store(state != "down")
			ctx, hangUp := context.WithCancel(t.Context())
			if state != "down" {
				time.AfterFunc(map[string]time.Duration{"returning": copyPatience / 2}[state], func() {
					_ = box.CopyTo(ctx, func(c Change) ([]homeward.Item, error) {
						if state == "failing" && len(c.Put) > 0 {
							return nil, errors.New("the disk is full")
						}
						time.Sleep(map[string]time.Duration{"slow": 2 * copyPatience}[state])
						return mirror.Follow(c)
					})
				})
			}
			synctest.Wait()
			began := time.Now()
			err := box.Put(homeward.Item{Decision: new(decision(key, 7))})
			want, waited := state == "up" || state == "returning", time.Since(began)
			if err != nil || hasKey(mirror.Waiting(), key) != want || box.IsMirrored(key) != want || box.AreAllMirrored() != want {
				t.Errorf("with a mirror that is %s, decision %d is mirrored: %v, after %v", state, key, box.IsMirrored(key), err)
			} else if waited > copyPatience || state == "down" && waited > 0 {
				t.Errorf("a decision waited %v for a mirror that is %s", waited, state)
			}
			hangUp()
			time.Sleep(time.Minute)
		}
	})
}
