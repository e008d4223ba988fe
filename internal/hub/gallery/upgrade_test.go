package gallery

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/photo"
)

// format1.db.gz was written by commit 481f85f. Events 1 and 2 show one synthetic
// photo, and 2 split after epoch 1. The end-to-end tests open a gallery of format 2.
func TestFormat1Opens(t *testing.T) {
	t.Parallel()
	const id = "316e0d9d6206f157c8780a4ba8d1df35"
	dir, hubLedger := t.TempDir(), ledgertest.Open(t, t.TempDir())
	old := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile("testdata/format1.db.gz")))))))
	if err := os.WriteFile(filepath.Join(dir, "gallery.db"), old, 0o600); err != nil {
		t.Fatal(err)
	}
	for epoch := range int64(2) {
		ledgertest.Commit(t, hubLedger, ledgertest.Next(hubLedger, 1+epoch, "Roof", "Flood"))
	}
	before := must(hubLedger.Ranking(1))
	for range 2 { // the second time, without the old file
		g := must(Open(dir, nil, hubLedger))
		g.importOld()
		g.sweep(time.Now().Add(2 * sweepGap))
		if !slices.Equal(g.Photos(1), []string{id}) || !slices.Equal(g.PhotosIn(before, 2), []string{id}) || len(g.Photos(2)) > 0 {
			t.Errorf("event 1 shows %v, and event 2 %v then %v", g.Photos(1), g.PhotosIn(before, 2), g.Photos(2))
		}
		if data, _, err := g.Preview(id); err != nil || photo.Sum(data).String() != id {
			t.Errorf("the preview is not whole: %v", err)
		}
		if got := g.Samples(1); !slices.Equal(got, []Sample{{Text: "Roof gone"}}) {
			t.Errorf("samples %v", got)
		}
		if err := g.RequestFull(id, time.Now()); err != nil || must(g.Full(id)).State != Failed {
			t.Errorf("a photo without an origin gives %+v, %v", must(g.Full(id)), err)
		}
		g.Close()
	}
}
