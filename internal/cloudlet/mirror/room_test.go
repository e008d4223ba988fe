package mirror

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"crest/internal/cloudlet/store"
	"crest/internal/cloudlet/store/storetest"
	"crest/internal/model/report"
)

func TestRestoredPhotosMakeRoomForLaterReports(t *testing.T) {
	small, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	s := newSite(t)
	c := s.cloudlet
	for i := range 20 {
		_, _, err := c.Save(t.Context(), &report.Report{ID: fmt.Sprint(i)}, [][]byte{bytes.Repeat([]byte{byte(i)}, 1<<20)})
		must(t, err)
	}
	var texts []store.Submission
	for range 1000 {
		texts = append(texts, store.Submission{Report: &report.Report{Text: strings.Repeat("x", 4000)}})
	}
	must(t, c.SaveAll(t.Context(), texts)[0].Err)
	s.awaitStep()
	s.loseDisk("")
	c.dir = small
	s.startCloudlet()
	s.awaitStep()
	if _, err := s.mirror.Photo(1, 0); c.Head() != 1020 || err != nil {
		t.Errorf("%d reports are back, and the mirror's first photo gives %v", c.Head(), err)
	}
}
