package gallery

import (
	"fmt"
	"slices"
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/photo"
)

// A reply that takes longer than a call may is lost whole, and asked for again without end.
func TestAReplyToAnotherHubFitsASlowLink(t *testing.T) {
	g := loneHub(t)
	var parts []part
	for i := range 3 {
		data := append(make([]byte, 1<<20), byte(i))
		parts = append(parts, part{ID: photo.Sum(data)})
		must(0, g.files.write(parts[i].ID, 0, data))
	}
	size := 0
	for _, tail := range g.tails(parts) {
		size += len(tail)
	}
	const oneSecond = 125_000
	if size == 0 || size > oneSecond {
		t.Errorf("it holds %d bytes", size)
	}
}

func TestAHubAsksAnotherForTheBoardsPreviewsFirst(t *testing.T) {
	g := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet)
	ledgertest.Commit(t, g.ledger, ledgertest.Next(g.ledger, ledgertest.Epoch, "Fire", "Flood"))
	for i, event := range []int{1, 1, 7, 2, 8, 9} {
		item := &ledger.Item{Cloudlet: "a", Report: fakeReport, Photo: &photo.Offer{Shot: photo.Shot{ID: photo.ID{byte(i)}}, Size: 6000}}
		item.Content.Tags = []string{fmt.Sprint(event)}
		must(0, g.ledger.AddItems([]*ledger.Item{item}))
	}
	var order []byte
	for _, p := range g.lackingParts() {
		order = append(order, p.ID[0])
	}
	if want := []byte{0, 3, 1, 5, 4, 2}; !slices.Equal(order, want) {
		t.Errorf("it asks for %v, want %v", order, want)
	}
}
