package ledger_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/photo"
)

// office is a ledger under random administration, with its witness and its backups.
type office struct {
	*ledger.Ledger
	dir       string
	witnessed ledger.Reach
	backups   [][]byte
	epoch     int64
	made      int
}

func (o *office) open() {
	o.Ledger = must(ledger.Open(o.dir, &rules.Rules{Settings: rules.Default().Settings}))
	must(0, o.Witness(func(r ledger.Reach) error {
		joined := must(json.Marshal(o.witnessed.Join(r)))
		o.witnessed = ledger.Reach{}
		return json.Unmarshal(joined, &o.witnessed)
	}))
}

// act may be refused, as when the last cloudlet is retired.
func (o *office) act(t *rapid.T) {
	o.made, o.epoch = o.made+1, o.epoch+rapid.Int64Range(0, 2).Draw(t, "epochs")
	id, act := fmt.Sprint("p", rapid.IntRange(0, 3).Draw(t, "cloudlet")), actIn(o.epoch)
	switch rapid.SampledFrom([]string{"enrol", "enrol", "retire", "revoke", "token", "hide", "backup"}).Draw(t, "act") {
	case "enrol":
		site := rapid.SampledFrom([]*geo.Point{nil, new(geo.FromDegrees(29, -90)), new(geo.FromDegrees(30, -90))}).Draw(t, "site")
		_, _ = o.Enrol(ledger.Enrolment{Enrolled: enrolled(id, o.made), Act: act, Site: site, Replace: true})
	case "retire":
		_, _ = o.Retire(ledger.Retirement{Cloudlet: id, Act: act, FromEpoch: o.epoch + rapid.Int64Range(0, 3).Draw(t, "later")})
	case "revoke":
		_, _ = o.Revoke(ledger.Revocation{Cloudlet: id, By: "ops", At: act.At})
	case "token":
		_, _ = o.RevokeToken(access.Token{Holder: access.Holder{Name: "Ana", Role: access.Viewer}, Hash: fmt.Sprint(o.made)}, access.Token{}, act)
	case "hide":
		shot := photo.Shot{ID: photo.Sum(fmt.Append(nil, o.made)), Look: uint64(o.made)}
		must(0, o.AddItems([]*ledger.Item{{Cloudlet: id, Photo: &photo.Offer{Shot: shot}}}))
		must(0, o.HidePhoto(shot.ID.String(), "ops", true, act.At))
	case "backup":
		o.backup()
	}
}

func (o *office) backup() {
	var out bytes.Buffer
	must(0, must(o.Copy()).Write(&out))
	o.backups = append(o.backups, out.Bytes())
}

// trust is all that a restore must keep.
func (o *office) trust() map[string]any {
	all := map[string]any{"fleet": o.Fleet()}
	for _, token := range o.Tokens() {
		all[token.Hash] = token.Revoked != nil
	}
	for _, h := range o.Hidings() {
		var id photo.ID
		must(0, id.UnmarshalText([]byte(h.Photo)))
		shot, _ := o.HiddenShot(id)
		all[h.Photo] = fmt.Sprint(o.Hidden(h.Photo), shot.Look)
	}
	return all
}

func TestARestoreFromAnyPointKeepsTheFleetAndWhatWasShut(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		o := &office{dir: must(os.MkdirTemp(dir, "")), epoch: 10}
		o.open()
		defer func() { o.Close() }()
		must(0, o.Adopt([]config.Enrolled{enrolled("p0", 0)}))
		o.backup()
		for range 2 {
			for range rapid.IntRange(1, 12).Draw(t, "acts") {
				o.act(t)
			}
			want, backup := o.trust(), rapid.IntRange(0, len(o.backups)-1).Draw(t, "backup")
			o.Close()
			o.dir = must(os.MkdirTemp(dir, ""))
			o.open()
			must(0, o.Load(bytes.NewReader(o.backups[backup])))
			must(0, o.Reincarnate(o.witnessed, lt.During(o.epoch)))
			o.Close()
			o.open()
			if diff := cmp.Diff(want, o.trust()); diff != "" || !o.Reach().Covers(o.witnessed) {
				t.Fatalf("it reaches %+v of %+v, and differs in %s", o.Reach(), o.witnessed, diff)
			}
		}
	})
}

func TestARankingAfterARestoreSupersedesTheLostOnes(t *testing.T) {
	lost, restored := lt.Open(t, t.TempDir()), lt.Open(t, t.TempDir())
	lt.Commit(t, lost, lt.Next(lost, 10, "a"))
	must(0, restored.Load(bytes.NewReader(copyOf(t, lost))))
	for _, epoch := range []int64{12, 11, 13} {
		lt.Commit(t, lost, lt.Next(lost, epoch, "a"))
	}
	must(0, restored.Resume(lost.Reach(), lost.Trace(), lt.During(14)))
	lt.Commit(t, restored, lt.Next(restored, 14, "a"))
	for epoch, want := range map[int64][]int64{10: nil, 14: {10, 12, 13}} {
		var got []int64
		for _, p := range restored.Superseded(must(restored.Ranking(epoch)), time.Time{}) {
			got = append(got, p.Epoch)
		}
		if !slices.Equal(got, want) {
			t.Errorf("epoch %d supersedes %v, want %v", epoch, got, want)
		}
	}
}
