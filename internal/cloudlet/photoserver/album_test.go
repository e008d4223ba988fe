package photoserver

import (
	"bufio"
	"bytes"
	"testing"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/photo"
)

func TestACallGetsNoPhotoOfAnotherLogsReportAtItsSeq(t *testing.T) {
	m := &memory{}
	m.add("fire", []byte("photo"))
	for _, asked := range []photo.Album{{Origin: report.OriginID{Producer: "p1", Boot: 7, Counter: 1}}, {Reporter: "another"}, {}} {
		var reply bytes.Buffer
		asked.Seq = 1
		if err := New(m, m).sendLeaf(t.Context(), &reply, asked); err != nil {
			t.Fatal(err)
		}
		if leaf, err := photo.ReadLeaf(bufio.NewReader(&reply)); err != nil || leaf.Known {
			t.Errorf("%+v got %+v: %v", asked, leaf, err)
		}
	}
}

func TestACallHasThePhotosThatAProgramAddsByCorrections(t *testing.T) {
	log, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	plea, photos := report.Report{Reporter: "app-1", Text: "We are trapped"}, [][]byte{[]byte("roof"), []byte("street")}
	for n, id := range []string{"a", "b", "c"} {
		plea.ID, plea.CorrectsID = id, plea.ID
		if _, _, err := log.Save(t.Context(), &plea, photos[:n]); err != nil {
			t.Fatal(err)
		}
	}
	first, _ := log.Get(1)
	if got, err := New(log, &memory{}).withPresentPhotos(first); got.Photos != 2 {
		t.Errorf("the call has %d photos, %v", got.Photos, err)
	}
}
