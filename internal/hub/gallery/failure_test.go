package gallery

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

func TestAPanicEndsNeitherTheHubNorItsPhotos(t *testing.T) {
	t.Parallel()
	g, cloudlet := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet), newFake(t, 1)
	sound := g.members
	g.members = func(r *ranking.Ranking) (members, error) {
		if r.Epoch == 1 {
			panic("a bug")
		}
		return sound(r)
	}
	g.lead()
	g.connected(t.Context(), "a", cloudlet.open)
	g.connected(t.Context(), "b", func(context.Context) (photo.Stream, error) { panic("another") })
	g.want(1, Wanted{1, []string{"a"}})
	eventually(t, "the failure is listed", g.Failing)
	for epoch := int64(2); len(g.PhotosIn(&ranking.Ranking{Epoch: epoch}, 1)) == 0 && epoch < 300; epoch++ {
		g.want(epoch, Wanted{1, []string{"a"}})
		time.Sleep(200 * time.Millisecond)
	}
	awaitPhoto(t, g, cloudlet.preview)
}

func TestAGalleryWithoutAFolderOpensAndMendsItself(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "gallery")
	must(0, os.WriteFile(dir, nil, 0o600))
	g, cloudlet := follower(t, dir, ledgertest.Open(t, t.TempDir()), fakeFleet).lead(), newFake(t, 1)
	if !g.Failing() {
		t.Error("the failure is not listed")
	}
	must(0, os.Remove(dir))
	g.connected(t.Context(), "a", cloudlet.open)
	g.want(1, Wanted{1, []string{"a"}})
	awaitPhoto(t, g, cloudlet.preview)
}
