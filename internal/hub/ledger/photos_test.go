package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/step/catalog"
)

func fireLat(event int) float64 { return 29 + float64(event)/50 }

// publishFires ranks fires E-1 and on, with p0's reports after start and through cut.
func publishFires(t testing.TB, l *ledger.Ledger, epoch int64, fires int, start, cut uint64) *ranking.Ranking {
	ledgertest.Commit(t, l, firesEntry(l, epoch, fires, start, cut))
	return must(l.Ranking(epoch))
}

func firesEntry(l *ledger.Ledger, epoch int64, fires int, start, cut uint64) ledger.Entry {
	e := ledgertest.Next(l, epoch, slices.Repeat([]string{"Fire"}, fires)...)
	for i := range fires {
		event := &e.State.Catalog.Events[i]
		event.Kind, event.Shape = "fire", []catalog.Disc{{Centre: geo.FromDegrees(fireLat(i+1), -90), RadiusM: 160}}
	}
	e.Step.Producers[0].Cuts = ranking.Cuts{Cut: cut, Earlier: []uint64{start}}
	return e
}

func fireText(cloudlet string, seq uint64, event int) *ledger.Item {
	return &ledger.Item{Cloudlet: cloudlet, Report: photo.Report{Seq: seq, Content: report.Report{Reporter: fmt.Sprint("phone-", seq),
		Text: "The house is on fire", Location: &report.Location{Lat: fireLat(event), Lon: -90, AccuracyM: 20}}}}
}

func TestAnItemShowsOnlyWhereARankingCountsItsReport(t *testing.T) {
	dir := t.TempDir()
	l := ledgertest.Open(t, dir)
	first := publishFires(t, l, ledgertest.Epoch, 2, 10, 20)
	must(0, l.AddItems([]*ledger.Item{
		fireText("p0", 10, 1), fireText("p0", 11, 1), fireText("p0", 12, 1), fireText("p0", 13, 1), fireText("p0", 14, 2),
		fireText("p0", 15, 9), fireText("p1", 16, 1), fireText("p0", 21, 1), fireText("p0", 11, 1),
		{Cloudlet: "p0", Report: photo.Report{Seq: 13}, WithdrawnAt: 25},
	}))
	if _, _, err := l.Rule(rules.Ruling{Action: rules.Mute, Reporter: "phone-12", By: "Ana"}, "", ledgertest.During(ledgertest.Epoch+1)); err != nil {
		t.Fatal(err)
	}
	second := publishFires(t, l, ledgertest.Epoch+1, 2, 10, 25)
	must(l.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "Ana"}))
	third := publishFires(t, l, ledgertest.Epoch+2, 2, 0, 30)
	must(0, l.AddItems([]*ledger.Item{fireText("p0", 13, 2)})) // of the new log

	for range 2 {
		membership := l.Membership()
		for r, want := range map[*ranking.Ranking]string{first: "[[11 12 13] [14]]", second: "[[11 21] [14]]", third: "[[] [13]]"} {
			got := make([][]uint64, 2)
			for i := range got {
				for _, item := range must(membership.Of(r)).Texts(uint64(i + 1)) {
					got[i] = append(got[i], item.Seq)
				}
			}
			if fmt.Sprint(got) != want {
				t.Errorf("epoch %d shows reports %v, want %s", r.Epoch-ledgertest.Epoch, got, want)
			}
		}
		l.Close()
		l = ledgertest.Open(t, dir)
	}
}

func TestOldPhotosMakeRoomAndRepeatsCostNothing(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	var items []*ledger.Item
	for seq := range uint64(1000) {
		item := fireText("p0", seq+1, 1)
		item.Content.Text, item.Photo = strings.Repeat("x", report.MaxTextBytes), &photo.Offer{}
		copy(item.Photo.ID[:], fmt.Sprint(seq))
		items = append(items, item)
	}
	must(0, l.AddItems(items))
	must(0, l.AddItems(items[990:]))
	kept := l.Photos()
	if len(kept) > 256 || kept[len(kept)-1].Seq != 1000 || len(l.ItemsOf(items[0].Photo.ID)) > 0 || l.Reach().Facts != 1 {
		t.Errorf("%d photos are kept, in %d facts", len(kept), l.Reach().Facts)
	}
}

func TestRequestsForFullSizePhotosAreBounded(t *testing.T) {
	l, now := ledgertest.Open(t, t.TempDir()), ledgertest.During(ledgertest.Epoch)
	for i := range byte(16) {
		must(0, l.RequestFull(photo.ID{i}, now))
	}
	if err := l.RequestFull(photo.ID{16}, now); !errors.Is(err, ledger.ErrBusy) || l.RequestFull(photo.ID{3}, now) != nil {
		t.Errorf("one request too many gives %v, or a repeated one is refused", err)
	}
	failed := l.FullRequests()[0]
	failed.Refusal = "gone"
	must(0, errors.Join(l.UpdateFull(failed), l.RequestFull(failed.Photo, now.Add(time.Second)), l.UpdateFull(failed)))
	if again := l.FullRequests()[15]; again.Photo != failed.Photo || again.Refusal != "" {
		t.Errorf("the news of an earlier attempt made the request %+v", again)
	}
	for i := range byte(120) {
		must(0, l.RequestFull(photo.ID{100 + i}, now.Add(time.Duration(i+2)*time.Hour)))
	}
	if kept := len(l.FullRequests()); kept != 100 {
		t.Errorf("%d requests are kept", kept)
	}
}

// BenchmarkPhotosOfANewRanking times what the first reader of a ranking waits
// for, after a day in which each epoch recorded 3 texts for each of 25 events, and
// 25 photos, in 20 batches.
func BenchmarkPhotosOfANewRanking(b *testing.B) {
	const epochs, batches, perBatch = 288, 20, 5
	dir, random, seq := b.TempDir(), rand.New(rand.NewPCG(1, 1)), uint64(0)
	l := ledgertest.Open(b, dir)
	for range epochs * batches {
		var batch []*ledger.Item
		for range perBatch {
			seq++
			item := fireText("p0", seq, 1+random.IntN(25))
			item.Received = time.UnixMilli(random.Int64N(1 << 41))
			if item.Content.Text += fmt.Sprintf(", call %d or %x", random.Uint64(), random.Uint64()); seq%4 == 0 {
				item.Photo = &photo.Offer{Shot: photo.Shot{ID: photo.Sum([]byte(item.Content.Text)), Look: random.Uint64()}, Size: 11_000}
			}
			batch = append(batch, item)
		}
		must(0, l.AddItems(batch))
	}
	size := must(os.Stat(filepath.Join(dir, "ledger.db"))).Size()
	for i, window := range []uint64{6, epochs} {
		r := publishFires(b, l, ledgertest.Epoch+int64(i), 25, seq-window*batches*perBatch, seq)
		b.Run(fmt.Sprint("window-", window), func(b *testing.B) {
			for b.Loop() {
				if len(must(l.Membership().Of(r)).Photos(1)) == 0 {
					b.Fatal("no photos")
				}
			}
			b.ReportMetric(float64(size)/epochs/1000, "ledger-KB/epoch")
		})
	}
}

// BenchmarkPhotosOfARegion times the same with a region's events and photos, and with ten times as many photos.
func BenchmarkPhotosOfARegion(b *testing.B) {
	const events = 2500
	for _, photos := range []uint64{3000, 30_000} {
		b.Run(fmt.Sprint(photos), func(b *testing.B) {
			l := ledgertest.Open(b, b.TempDir())
			var items []*ledger.Item
			for seq := range photos {
				item := fireText("p0", seq+1, 1+int(seq%events))
				item.Photo = &photo.Offer{Shot: photo.Shot{ID: photo.Sum(fmt.Append(nil, seq))}, Size: 11_000}
				items = append(items, item)
			}
			must(0, l.AddItems(items))
			membership, epoch := l.Membership(), ledgertest.Epoch
			must(membership.Of(publishFires(b, l, int64(epoch), events, 0, photos))).Photos(1)
			for b.Loop() {
				b.StopTimer()
				epoch++
				r := publishFires(b, l, int64(epoch), events, 0, photos)
				b.StartTimer()
				if len(must(membership.Of(r)).Photos(events)) == 0 {
					b.Fatal("no photos")
				}
			}
		})
	}
}
