package mirror

import (
	"bytes"
	"fmt"
	"testing"

	"crest/internal/cloudlet/store/storetest"
	"crest/internal/model/report"
)

func TestARestoreGoesOnWithoutThePhotosThatDoNotFit(t *testing.T) {
	const photos = 20
	small, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	s := newSite(t)
	c := s.cloudlet
	for i := range photos {
		_, _, err := c.Save(t.Context(), &report.Report{ID: fmt.Sprint(i)}, [][]byte{bytes.Repeat([]byte{byte(i)}, 1<<20)})
		must(t, err)
	}
	s.awaitStep()
	s.loseDisk("")
	c.dir = small
	s.startCloudlet()
	s.awaitStep()
	if _, err := s.mirror.Photo(photos, 0); c.Head() != photos || err != nil {
		t.Errorf("%d reports are back, and the mirror's last photo gives %v", c.Head(), err)
	}
}
