package excerpt

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/cloudlet/store"
	"crest/internal/model/dispatch"
	"crest/internal/model/report"
)

func TestPiecesOfAnySizeGiveTheReportsAsTheLogReadsThem(t *testing.T) {
	log, err := store.Open(t.TempDir(), store.WithProducer("p1"), store.WithSite(&report.Site{Lat: 1}, nil))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	for i := range 30 {
		r := &report.Report{ID: fmt.Sprint(i), Reporter: "ana", Text: fmt.Sprint("fire at ", i*i), Here: true}
		if r.CorrectsID = fmt.Sprint(i / 2); i == 0 {
			r.CorrectsID = ""
		}
		if _, _, err := log.Save(t.Context(), r, nil); err != nil || log.MoveTo(t.Context(), report.Site{Lat: int32(i / 8)}) != nil {
			t.Fatal(err)
		}
	}
	server := &Server{Log: log}
	rapid.Check(t, func(t *rapid.T) {
		q := Question{After: rapid.Uint64Range(0, 29).Draw(t, "after")}
		q.Through = rapid.Uint64Range(q.After+1, 30).Draw(t, "through")
		var packed []byte
		for size := 1; len(packed) < size; q.Offset = len(packed) {
			answer, _ := server.Answer(t.Context(), q.Encode(rapid.IntRange(1, 300).Draw(t, "most")))
			piece, err := DecodePiece(answer)
			if err != nil {
				t.Fatal(err)
			}
			packed, size = append(packed, piece.Data...), piece.Size
		}
		got, err := q.Unpack(packed)
		if err != nil || uint64(len(got)) != q.Through-q.After {
			t.Fatalf("%d reports, %v", len(got), err)
		}
		for _, saved := range got {
			if want, _ := log.Get(saved.Seq); !reflect.DeepEqual(saved.Report, want.Report) {
				t.Fatalf("report %d is %+v, not %+v", saved.Seq, saved.Report, want.Report)
			}
		}
	})
}

func TestALogThatIsShortIsAskedAgainOnlyWhileItsMirrorMayRestoreIt(t *testing.T) {
	log, err := store.OpenMirrored(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	for _, waits := range []bool{true, false} {
		_, err := (&Server{Log: log}).Answer(t.Context(), Question{Through: 5}.Encode(100))
		if err == nil || Passes(dispatch.Refusal(err.Error())) != waits {
			t.Errorf("waits=%t, and the refusal is %v", waits, err)
		}
		if err := log.Resume(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	encoder, _ := zstd.NewWriter(nil)
	f.Add([]byte{1, 7, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		reports, err := Question{After: 5, Through: 9}.Unpack(encoder.EncodeAll(data, nil))
		if err == nil && len(reports) > 0 && (len(reports) > 4 || reports[0].Seq <= 5 || reports[len(reports)-1].Seq > 9) {
			t.Errorf("it gives %+v", reports)
		}
	})
}
