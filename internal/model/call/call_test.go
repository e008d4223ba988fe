package call

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"crest/internal/model/geo"
)

func FuzzMessages(f *testing.F) {
	batch := &Batch{Through: Mark{4, 99}, Done: []uint64{6, 900}, Top: Mark{900, 7}, Parted: true, Calls: []Call{{Seq: 1, Key: 1}, {
		Seq: 6, Key: 5, Received: time.UnixMilli(1e12).UTC(), Says: Corrected, Corrects: 3, Reporter: "r", Text: "t", Contact: "c", Kind: "k",
		Where: Where{geo.Point{Lat: -1, Lon: 2}, 20, true, "p", "h", "n"}, Event: 8, Crowd: true, Ticked: true, Flood: true, More: 2, Others: 1,
	}}}
	cursor := &Cursor{OldThrough: 3, OldBefore: time.UnixMilli(1e12).UTC()}
	cursor.Advance(batch)
	gotBatch, _ := DecodeBatch(batch.Encode())
	if got, err := DecodeCursor(cursor.Encode()); err != nil || !reflect.DeepEqual(got, cursor) || !reflect.DeepEqual(gotBatch, batch) {
		f.Fatalf("got %+v and %+v (%v)", gotBatch, got, err)
	}
	f.Add(batch.Encode())
	f.Add(cursor.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = DecodeCursor(data)
		b, err := DecodeBatch(data)
		if err != nil {
			return
		}
		// A batch that the ledger could not store would hold up every cloudlet's calls.
		if _, err := json.Marshal(b); err != nil {
			t.Error(err)
		}
		if again, err := DecodeBatch(b.Encode()); err != nil || !reflect.DeepEqual(again, b) {
			t.Errorf("%+v came back as %+v (%v)", b, again, err)
		}
	})
}
