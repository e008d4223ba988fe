package intake

import (
	"os"
	"path/filepath"
	"testing"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store/storetest"
)

func TestTheFormOnAFillingDisk(t *testing.T) {
	dir, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	p := startIn(t, filepath.Join(dir, "store")).phone("192.0.2.1")
	leave := func(bytes int64, state string) {
		t.Helper()
		filler := filepath.Join(dir, "filler")
		_ = os.Remove(filler)
		free, _ := p.store.Space()
		if err := os.WriteFile(filler, make([]byte, max(free-bytes, 0)), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, got := p.store.Space(); got != state {
			t.Fatalf("with %d bytes free the disk is %s", bytes, got)
		}
	}
	roof, flood := p.open("/"), p.open("/")

	leave(1<<20, "text-only")
	expectPage(t, p.send(roof, "text", "Roof gone", "photo@", picture()), 201, "Saved here", string(page.PhotoNoRoom))
	leave(100<<10, "full")
	expectPage(t, p.send(roof, "text", "Roof gone", "photo@", picture()), 200, "receipt 1", string(page.PhotoNoRoom))
	expectPage(t, p.send(flood, "text", "Flood", "photo@", picture()), 507, string(page.DiskFull), "Flood</textarea>")
	p.holds(t, 1, 1)

	leave(1<<30, "ok")
	expectPage(t, p.send(flood, "text", "Flood", "photo@", picture()), 201, "receipt 2", "Photos saved: 1")
	expectPage(t, p.send(roof, "text", "Roof gone", "photo@", picture()), 201, "receipt 3", "Photos saved: 1")
	p.holds(t, 3, 1)
}
