package link

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
)

func TestAGuestsCallsPassRankingsThatOverfillItsHost(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		sites := r.street(12_000, 0)
		sites[1].set(shape{cut: true})
		r.startHub()
		sites[0].connect(5 * time.Second)
		up, down := sites[1].connect(15 * time.Second)
		_ = up.Send(make([]byte, 1<<20))
		time.Sleep(r.epoch)
		for n := range 5 {
			_ = up.SendDispatch(make([]byte, 900), false)
			if _, err := down.ReceiveDispatch(r.within(2 * r.epoch)); err != nil {
				t.Fatalf("call %d: %v", n, err)
			}
		}
	})
}

func TestAHostWithRoomForOneGuestServesOneOfTwo(t *testing.T) {
	var wrong error
	simulate(t, time.Minute, func(_ *testing.T, r *rig) {
		sites := r.street(0, 12_000, 0)
		sites[0].set(shape{cut: true})
		sites[2].set(shape{cut: true})
		r.startHub()
		sites[1].connect(5 * time.Second)
		up, down := sites[0].connect(15 * time.Second)
		otherUp, otherDown := sites[2].connect(15 * time.Second)
		time.Sleep(2 * r.epoch)
		const answer = 2300
		r.pass(up, down, answer, r.epoch/4)
		time.Sleep(2 * r.epoch)
		_, _ = up.Send(make([]byte, answer)), otherUp.Send(make([]byte, answer))
		_, err := down.Receive(r.within(r.epoch / 4))
		if _, otherErr := otherDown.Receive(r.within(r.epoch / 4)); err != nil && otherErr != nil {
			wrong = errors.New("neither guest's answer came")
		}
	})
	knownbug.Sometimes(t, "two-guests-starve-each-other", wrong)
}
