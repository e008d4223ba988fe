package link

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"
	"time"

	"crest/internal/base/sleep"
)

// Hub 0 leads, the cloudlet trusts only hub 1, and hub 2 has been removed.
func TestACloudletTakesAStrangerOnlyOnATrustedHubsFreshWord(t *testing.T) {
	word := func(r *rig, by, of int, challenge []byte) []byte {
		return must((&Port{self: must(loadIdentity(r.hubKeyFile(by)))}).Introduce(r.hubKeys[of], challenge))
	}
	var first sync.Map
	for name, c := range map[string]struct {
		introduce func(s *site, challenge []byte) []byte
		links     bool
	}{
		"the trusted hub names it": {func(s *site, c []byte) []byte { return word(s.rig, 1, 0, c) }, true},
		"nobody names it":          {func(*site, []byte) []byte { return nil }, false},
		"another hub is named":     {func(s *site, c []byte) []byte { return word(s.rig, 1, 2, c) }, false},
		"the word is cut short":    {func(s *site, c []byte) []byte { return word(s.rig, 1, 0, c)[:keySize-1] }, false},
		"it puts in its own key": {func(s *site, c []byte) []byte {
			return slices.Concat(word(s.rig, 1, 0, c)[:keySize], word(s.rig, 1, 2, c)[keySize:])
		}, false},
		"the removed hub names it": {func(s *site, c []byte) []byte {
			leader := word(s.rig, 1, 0, c)[:keySize]
			return slices.Concat(leader, ed25519.Sign(must(PrivateKey(s.rig.hubKeyFile(2))), introductionText(leader, c)))
		}, false},
		"the word is for an earlier challenge": {func(s *site, c []byte) []byte {
			if old, isLater := first.LoadOrStore(s, word(s.rig, 1, 0, c)); isLater {
				return old.([]byte)
			}
			return nil
		}, false},
		"the word comes late": {func(s *site, c []byte) []byte {
			given := word(s.rig, 1, 0, c)
			sleep.For(s.rig.hub.ctx, challengeFor)
			return given
		}, false},
	} {
		simulateAs(t, name, time.Minute, func(t *testing.T, r *rig) {
			s := r.add(128, 12_000, satellite(128, 0))
			s.options = func(o *CloudletOptions) { o.HubKeys = r.hubKeys[1:2] }
			s.restart(hubPort)
			r.startHub()
			r.hub.introduce = func(_ context.Context, challenge []byte) []byte { return c.introduce(s, challenge) }
			if c.links {
				up, down := s.connect(5 * time.Second)
				r.pass(up, down, 100, 5*time.Second)
			} else if _, err := s.dialer.Dial(r.within(5 * time.Minute)); err == nil {
				t.Error("the cloudlet has linked")
			}
		})
	}
}
