package gallery

import (
	"testing"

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
