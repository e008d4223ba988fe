package gallery

import (
	"errors"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/step/tally"
)

func TestACopyThatIsHereAlreadyDoesNotTakeAHiddenPhotosPlace(t *testing.T) {
	g := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet)
	var ids []string
	for i, look := range []uint64{0, 0xffff, 0xffff << 16, 1, 0xffff << 32} {
		o := &photo.Offer{Shot: photo.Shot{ID: photo.ID{byte(i + 1)}, Look: look}}
		must(0, g.ledger.AddItems([]*ledger.Item{{Cloudlet: "a", Report: fakeReport, Photo: o}}))
		ids = append(ids, o.ID.String())
	}
	must(0, g.ledger.HidePhoto(ids[0], "Ana", true, time.Now()))
	if got := g.photos(1); slices.Contains(got, ids[3]) || !slices.Contains(got, ids[4]) {
		t.Errorf("the event shows %v of %v", got, ids)
	}
	must(0, g.ledger.HidePhoto(ids[0], "Ana", false, time.Now()))
	if got := g.photos(1); !slices.Equal(got, ids) {
		t.Errorf("once it is shown again, the event shows %v of %v", got, ids)
	}
}

// ofLog takes its cut and its doubts from the first reports of a log, one more than its epoch.
type ofLog struct {
	byTag
	votes []tally.Vote
}

func (l ofLog) Cuts(string) ranking.Cuts { return ranking.Cuts{Cut: uint64(l.epoch) + 1} }

func (l ofLog) Doubts(id string) ranking.Doubts {
	return (&tally.Window{Cuts: l.Cuts(id), Votes: l.votes}).Doubts()
}

// showsAfter reports whether a photo still shows once its cloudlet, which answers no question, has ranked some later reports.
func showsAfter(t *testing.T, later ...report.Report) bool {
	g := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet)
	var votes []tally.Vote
	for i, r := range slices.Concat([]report.Report{fakeReport.Content}, later) {
		vote, _ := tally.NewReader(rules.Default()).Vote("a", nil, uint64(i+1), &r)
		votes = append(votes, vote)
	}
	g.members = func(r *ranking.Ranking) (members, error) { return ofLog{byTag{g.ledger, r.Epoch}, votes}, nil }
	item := &ledger.Item{Cloudlet: "a", Report: fakeReport, Photo: &photo.Offer{Shot: photo.Shot{ID: photo.ID{1}}}, CountsAt: 1}
	must(0, g.ledger.AddItems([]*ledger.Item{item}))
	if len(g.PhotosIn(&ranking.Ranking{}, 1)) != 1 {
		t.Fatal("the photo never showed")
	}
	return len(g.PhotosIn(&ranking.Ranking{Epoch: int64(len(later))}, 1)) == 1
}

func TestAPhotoStaysWhileItsCloudletCannotBeAsked(t *testing.T) {
	if !showsAfter(t, report.Report{Reporter: "phone-8", Text: "Roof gone"}) {
		t.Error("after one more report at its cloudlet, the photo is not shown")
	}
	if !showsAfter(t, report.Report{Reporter: "phone-8", Text: "Roof gone"}, report.Report{Reporter: "phone-8", Corrects: 2, Withdraws: true}) {
		t.Error("after another sender's withdrawal, the photo is not shown")
	}
	if showsAfter(t, report.Report{Reporter: fakeReport.Content.Reporter, Corrects: 1, Withdraws: true}) {
		t.Error("the photo shows after its own withdrawal")
	}
}

func TestAPhotoStaysAfterItsSendersAllClearOfAnotherEvent(t *testing.T) {
	var gone error
	if !showsAfter(t, report.Report{Reporter: fakeReport.Content.Reporter, Text: "The fire at Pier 1 is out now"}) {
		gone = errors.New("the photo is not shown until its cloudlet confirms it")
	}
	knownbug.Always(t, "photos-wait-for-their-cloudlet", gone)
}
