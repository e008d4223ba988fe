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
	if !showsAfter(t, report.Report{Reporter: fakeReport.Content.Reporter, Text: "The fire at Pier 1 is out now"}) {
		t.Error("the photo is not shown until its cloudlet confirms it")
	}
	if showsAfter(t, report.Report{Reporter: fakeReport.Content.Reporter, Text: "False alarm"}) {
		t.Error("the photo shows after its own retraction")
	}
}

func TestAPhotoStaysAfterManyWithdrawalsOfOtherReports(t *testing.T) {
	var later []report.Report
	for i := range uint64(ranking.MaxDoubts + 1) {
		later = append(later, report.Report{Reporter: "phone-8", Text: "Roof gone"}, report.Report{Reporter: "phone-8", Corrects: 2*i + 2, Withdraws: true})
	}
	var gone error
	if !showsAfter(t, later...) {
		gone = errors.New("the photo is not shown until its cloudlet confirms it")
	}
	knownbug.Always(t, "photos-wait-for-their-cloudlet", gone)
}

func TestALaterConfirmationShowsNoPhotoInARankingThatHadEndedItsReport(t *testing.T) {
	g := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet)
	var votes []tally.Vote
	for i, r := range []report.Report{fakeReport.Content, {Text: "False alarm"}, {Corrects: 2, Withdraws: true}} {
		r.Reporter = fakeReport.Content.Reporter
		vote, _ := tally.NewReader(rules.Default()).Vote("a", nil, uint64(i+1), &r)
		votes = append(votes, vote)
	}
	g.members = func(r *ranking.Ranking) (members, error) { return ofLog{byTag{g.ledger, r.Epoch}, votes}, nil }
	must(0, g.ledger.AddItems([]*ledger.Item{{Cloudlet: "a", Report: fakeReport, Photo: &photo.Offer{Shot: photo.Shot{ID: photo.ID{1}}}, CountsAt: 3}}))
	for epoch, want := range []int{1, 0, 1} {
		if got := g.PhotosIn(&ranking.Ranking{Epoch: int64(epoch)}, 1); len(got) != want {
			t.Errorf("the ranking through report %d shows %v", epoch+1, got)
		}
	}
	if shown := g.showing(must(g.members(&ranking.Ranking{Epoch: 1})), 1); len(shown.unconfirmed) != 1 {
		t.Error("its cloudlet is not asked about the ranking in between")
	}
}

// ruled is a ranking in which no report is in doubt.
type ruled struct {
	ofLog
	setting ledger.Setting
}

func (r ruled) Setting(string, uint64) ledger.Setting { return r.setting }

func TestAMergeOrAClosingHoldsBackWhatItMayUncountUntilItsCloudletAnswers(t *testing.T) {
	merged, closed := ledger.Setting{Rulings: 7}, ledger.Setting{Rulings: 8, Closed: true}
	for _, c := range []struct {
		text    string
		setting ledger.Setting
		stays   bool
	}{{"Roof gone", merged, true}, {"Fwd: Roof gone at the mill", merged, false}, {"Roof gone", closed, false}} {
		g := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet)
		m := ruled{ofLog{byTag: byTag{hubLedger: g.ledger}}, c.setting}
		item := &ledger.Item{Cloudlet: "a", Report: fakeReport, Photo: &photo.Offer{Shot: photo.Shot{ID: photo.ID{1}}}, CountsAt: 1}
		item.Content.Text = c.text
		must(0, g.ledger.AddItems([]*ledger.Item{item}))
		if g.mayShow(m, 1, item) != c.stays || len(g.showing(m, 1).unconfirmed) != 1 {
			t.Errorf("%+v: it shows wrongly, or its cloudlet is not asked", c)
		}
		notice := ledger.Item{Cloudlet: "a", Report: photo.Report{Seq: 1}, Rulings: c.setting.Rulings}
		counts, withdrawn := notice, notice
		counts.CountsAt, counts.Renewal, withdrawn.WithdrawnAt = 1, true, 1
		must(0, g.ledger.AddItems([]*ledger.Item{&counts}))
		if !g.mayShow(m, 1, item) || len(g.showing(m, 1).unconfirmed) != 0 {
			t.Errorf("%+v: it is not confirmed", c)
		}
		must(0, g.ledger.AddItems([]*ledger.Item{&withdrawn, &counts}))
		if g.mayShow(m, 1, item) || !g.mayShow(m.ofLog, 1, item) {
			t.Errorf("%+v: its withdrawal is lost, or reaches the ranking before the ruling", c)
		}
	}
}
