package gallery

import (
	"slices"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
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
