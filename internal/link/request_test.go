package link

import (
	"fmt"
	"io"
	"testing"
	"time"
)

func TestAPatchComesDownALinkThatCallsFill(t *testing.T) {
	for _, bytes := range []int64{12_000, 60_000} {
		for _, withPhotos := range []bool{false, true} {
			simulateAs(t, fmt.Sprint(bytes, withPhotos), daily, func(t *testing.T, r *rig) {
				s := r.add(64, bytes, satellite(64, 0.05))
				r.startHub()
				up, down := s.connect(time.Minute)
				photos, patience := func() int { return 0 }, time.Minute
				if withPhotos { // Their frames that are under way go first, as the budget refills.
					photos, patience = flood(up, down), patience+daily
					time.Sleep(10 * time.Second)
				}
				for n := range uint64(12) {
					must(0, up.SendDispatch(junk(n, int(bytes)), false))
				}
				go func() {
					for err := error(nil); err == nil; {
						_, err = down.ReceiveDispatch(down.Context())
					}
				}()
				time.Sleep(daily * 3 / 2)

				asking := must(up.RequestBulk(t.Context(), []byte{0}))
				patch, err := down.AcceptBulk(r.within(patience))
				if err != nil {
					t.Fatalf("the request waits for the calls: %v", err)
				}
				must(patch.Write(junk(1, 2000)))
				must(io.CopyN(io.Discard, asking, 2000))
				before := photos()
				if time.Sleep(daily); photos() > before {
					t.Errorf("%d bytes of photos went ahead of the calls after it", photos()-before)
				}
				r.pass(up, down, 300, 10*time.Second)
			})
		}
	}
}
