package alarm

import (
	"bytes"
	"testing"

	"crest/internal/model/report"
)

func TestAFormsCallHasAPhotosPositionOnlyWhileItHasThePhoto(t *testing.T) {
	for _, keeps := range []bool{true, false} {
		d, photos := newBoard(newBench(t)), [][]byte{bytes.Repeat([]byte("photo"), 9)}
		plea := ticks(report.FormPrefix+"abcde", trapped, "")
		plea.Place, plea.PhotoLocation = "90 Ash Street", at("", "", 41_000).Location
		_, _, err := d.Log.Save(t.Context(), &plea, photos)
		must(0, err)
		if rows := d.settle(); rows[0].Location == nil {
			t.Fatal("the photo gives no position")
		}
		next := correcting(1, plea)
		if keeps {
			next.Contact = "555-0101"
		} else {
			next.PhotoLocation, photos = nil, nil
		}
		_, _, err = d.Log.Save(t.Context(), &next, photos)
		must(0, err)
		if rows := d.settle(); len(rows) != 1 || rows[0].Name != plea.Place || (rows[0].Location != nil) != keeps {
			t.Errorf("with the photo kept (%v), the rows are %s at %v", keeps, summary(rows), rows[0].Location)
		}
	}
}
