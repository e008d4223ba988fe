package photoserver

import (
	"bufio"
	"bytes"
	"testing"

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
