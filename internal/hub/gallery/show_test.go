package gallery

import (
	"errors"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

func TestACopyThatIsHereAlreadyDoesNotTakeAHiddenPhotosPlace(t *testing.T) {
	g := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet)
	var ids []string
	for i, look := range []uint64{0, 0xffff, 0xffff << 16, 1, 0xffff << 32} {
		o := &photo.Offer{Shot: photo.Shot{ID: photo.ID{byte(i + 1)}, Look: look}}
		must(0, g.ledger.AddItems([]*ledger.Item{{Cloudlet: "a", Report: fakeReport, Photo: o}}))
		ids = append(ids, o.ID.String())
	}
	must(0, g.ledger.HidePhoto(ids[0], "Ana", true, time.Now()))
	if got := g.photos(1); slices.Contains(got, ids[3]) || !slices.Contains(got, ids[4]) {
		t.Errorf("the event shows %v of %v", got, ids)
	}
	must(0, g.ledger.HidePhoto(ids[0], "Ana", false, time.Now()))
	if got := g.photos(1); !slices.Equal(got, ids) {
		t.Errorf("once it is shown again, the event shows %v of %v", got, ids)
	}
}

func TestAPhotoStaysWhileItsCloudletCannotBeAsked(t *testing.T) {
	g := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet)
	item := &ledger.Item{Cloudlet: "a", Report: fakeReport, Photo: &photo.Offer{Shot: photo.Shot{ID: photo.ID{1}}}, CountsAt: byTag{}.Cuts("a").Cut}
	must(0, g.ledger.AddItems([]*ledger.Item{item}))
	if len(g.photos(1)) != 1 {
		t.Fatal("the photo never showed")
	}
	var gone error
	if len(g.PhotosIn(&ranking.Ranking{Epoch: 1}, 1)) == 0 {
		gone = errors.New("after one more report at its cloudlet, the photo is not shown")
	}
	knownbug.Always(t, "photos-wait-for-their-cloudlet", gone)
}
