package memo

import (
	"bytes"
	"slices"
	"testing"

	"crest/internal/base/wire"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/photo"
)

func TestAMemoAloneKeepsAReplacedKeyShutAndAPhotoHidden(t *testing.T) {
	lost, restored := lt.Open(t, t.TempDir()), lt.Open(t, t.TempDir())
	enrol := func(key string, epoch int64) {
		must(lost.Enrol(ledger.Enrolment{Enrolled: config.Enrolled{ID: "p9", PublicKey: key}, Act: access.Act{By: "ops", At: lt.During(epoch)}, Replace: true}))
	}
	enrol("first key", 10)
	var backup bytes.Buffer
	must(0, must(lost.Copy()).Write(&backup))
	enrol("second key", 11)
	shot := photo.Shot{ID: photo.Sum(nil), Look: 7}
	must(0, lost.AddItems([]*ledger.Item{{Cloudlet: "p9", Photo: &photo.Offer{Shot: shot}}}))
	must(0, lost.HidePhoto(shot.ID.String(), "ops", true, lt.During(11)))

	recalled := must(decodeMemo(encodeMemo(lost.Reach(), lost.Tip()), today))
	if !lost.Reach().Covers(recalled) {
		t.Errorf("a ledger does not cover its own memo, %+v", recalled)
	}
	must(0, restored.Load(&backup))
	must(0, restored.Reincarnate(recalled, lt.During(20)))
	if m, _ := restored.Member("p9"); m.PublicKey != "" || !m.Serves(10) || !restored.Reach().Covers(recalled) {
		t.Errorf("the cloudlet is %+v", m)
	}
	if got, _ := restored.HiddenShot(shot.ID); got != shot || !restored.Hidden(shot.ID.String()) {
		t.Errorf("the hidden photo is %+v", got)
	}
}

func TestAMemoOfTheFirstFormatIsRead(t *testing.T) {
	w := wire.Writer(append(make([]byte, 24), 1, 0, 0, 1))
	w.Text("p401")
	if got := must(decodeMemo(w, today)); !slices.Equal(got.Enrolled, []string{"p401"}) {
		t.Errorf("it reads as %+v", got)
	}
}

func TestAMemoAloneKeepsACloudletsSite(t *testing.T) {
	lost, restored, site := lt.Open(t, t.TempDir()), lt.Open(t, t.TempDir()), geo.FromDegrees(29.31, -89.92)
	must(lost.Enrol(ledger.Enrolment{Enrolled: config.Enrolled{ID: "p9", PublicKey: "first key"}, Site: &site, Act: access.Act{By: "ops", At: lt.During(10)}}))
	must(0, restored.Reincarnate(must(decodeMemo(encodeMemo(lost.Reach(), lost.Tip()), today)), lt.During(20)))
	if m, _ := restored.Member("p9"); m.Site == nil || *m.Site != site {
		t.Errorf("its site is %v", m.Site)
	}
}
