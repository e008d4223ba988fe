package mirror

import (
	"path/filepath"
	"testing"

	"crest/internal/base/durable/durabletest"
	"crest/internal/cloudlet/store"
)

// The mirror saw the cloudlet stop in step, and has listened since, so it vouches for whatever starts next.
func TestACloudletThatIsCopiedBackLacksJustWhatItsMirrorNeverGot(t *testing.T) {
	t.Parallel()
	for _, cableCut := range []bool{false, true} {
		s, settings := newSite(t), t.TempDir()
		c := s.cloudlet
		c.options = []store.Option{store.WithWitness(filepath.Join(settings, "witness"), "p0")}
		runInStep := func(name string, seq uint64) {
			s.startCloudlet()
			s.awaitStep()
			s.saveInStep(name, seq)
			c.stop()
			eventually(t, "the mirror sees the cloudlet stop", func() bool { return !s.server.Linked() })
		}
		runInStep("a", 1)
		id, copyBack := c.LogID(), durabletest.Backup(t, c.dir, settings)
		if runInStep("b", 2); cableCut {
			var err error
			c.Store, err = store.OpenMirrored(c.dir, c.options...)
			must(t, err)
			must(t, c.Resume(t.Context()))
			c.want("c", store.Result{Seq: 3})
			must(t, c.Close())
		}
		copyBack()
		s.startCloudlet()
		s.wantBoth(seqs{"a": 1, "b": 2}, id, !cableCut)
	}
}
