package rounds

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/fork"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// p0 saves a report in each epoch, and is missing from some rankings. All have counted when it loses only the last.
func TestAcceptingALossRevisesNoEpochWhoseReportsHaveCounted(t *testing.T) {
	t.Parallel()
	const epochs = 8
	rapid.Check(t, func(dice *rapid.T) {
		window := rapid.SampledFrom([]int{4, 6}).Draw(dice, "window")
		misses := rapid.SliceOfN(rapid.Bool(), epochs, epochs).Draw(dice, "misses")
		f := newIdleFleet(t, 3, func(r *rules.Rules) { r.Settings.Window = window })
		var times []time.Duration
		missed := map[int64]bool{}
		for n := range int64(epochs) {
			times = append(times, time.Duration(10*n+5)*time.Second)
			missed[f.epoch(n)] = misses[n] && !missed[f.epoch(n-1)]
		}
		f.reply = func(id string, t *Task, window *tally.Window) []byte {
			if id == "p0" && missed[t.Epoch] {
				return f.responders[id].Refuse(t, ranking.Clock)
			}
			return f.responders[id].Answer(t, window, window.Cuts.Cut)
		}
		greet := func(starts fork.Chain) {
			f.must(f.Receive("p0", f.responders["p0"].Hello(message.Hello{Log: 1, Starts: starts}), f.clock))
		}
		f.hangUp("p0")
		greet(firstBranch)
		f.reportAt("p0", times...)
		f.runUntil(151 * time.Second)
		clear(missed)
		f.hangUp("p0")
		f.reportAt("p0", times[:epochs-1]...)
		f.SetMarks(map[string]ranking.Mark{"p1": *f.byID["p1"].mark, "p2": *f.byID["p2"].mark})
		f.responders["p0"].ForgetLog()
		greet(firstBranch.Then(fork.Start{Number: 2, Nonce: 22, After: epochs - 1}))
		f.runUntil(191 * time.Second)
		if revised, owed := f.revised(), f.byID["p0"].mark.Gaps; len(revised)+len(owed) > 0 || !f.newest(18).Complete {
			dice.Fatalf("epochs %v are revised, and %v is owed", revised, owed)
		}
	})
}
