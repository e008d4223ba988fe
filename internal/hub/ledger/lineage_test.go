package ledger_test

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
)

// An original and its image each go on by themselves, with facts that are neither rankings nor decisions.
func TestAnImageAccountsForJustTheTipsThatItShares(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		original, image := lt.Open(t, t.TempDir()), lt.Open(t, t.TempDir())
		now := lt.During(1)
		grow := func(l *ledger.Ledger, name string) (tips []ledger.Tip) {
			for range rapid.IntRange(0, 3).Draw(rt, name) {
				now = now.Add(time.Second)
				must(l.AddCalls(&call.Entry{At: now}))
				tips = append(tips, l.Tip())
			}
			return tips
		}
		shared := grow(original, "shared")
		var copied bytes.Buffer
		must(0, must(original.Copy()).Write(&copied))
		must(0, image.Load(&copied))
		lost, own := grow(original, "lost"), grow(image, "own")
		check := func(tips []ledger.Tip, want bool) {
			for _, tip := range tips {
				if image.AccountsFor(tip, 1) != want {
					rt.Fatalf("at %+v, it accounts for %+v: %t", image.Tip(), tip, !want)
				}
			}
		}
		check(append(shared, own...), true)
		check(lost, false)
		must(0, image.Reincarnate(original.Reach(), lt.During(2)))
		check(append(lost, grow(image, "later")...), true)
	})
}
