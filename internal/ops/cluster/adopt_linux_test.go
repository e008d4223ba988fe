package cluster

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/hub/witness"
	"crest/internal/model/config"
)

func TestTheHubsOfACopyDoubtOnlyAWitnessWhoseOriginalWentOn(t *testing.T) {
	with := func(hub Node, use func(*witness.Witness)) {
		w := must(witness.Open(must(config.LoadHub(hub.Config)).Witness))
		defer w.Close()
		use(w)
	}
	plan := testPlan(filepath.Join(t.TempDir(), "original"), "p1")
	plan.Hubs = 3
	original, copied := must(Init(plan)), filepath.Join(t.TempDir(), "copy")
	for _, hub := range original.Hubs {
		with(hub, func(w *witness.Witness) { must(0, w.Seed(witness.Record{Term: 1})) })
	}
	time.Sleep(20 * time.Millisecond) // The kernel dates files in steps of up to 10 ms.
	must(0, os.CopyFS(copied, os.DirFS(original.Dir)))
	with(original.Hubs[2], func(w *witness.Witness) { must(0, w.Raise(witness.Record{Term: 2})) })
	must(0, Upgrade(copied))
	for i, hub := range must(Load(copied)).Hubs {
		with(hub, func(w *witness.Witness) {
			if w.Copied() != (i == 2) {
				t.Errorf("%s doubts its witness: %t", hub.ID, w.Copied())
			}
		})
	}
}
