package gallery

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kovidgoyal/imaging"

	"crest/internal/model/config"
	"crest/internal/ops/netem"
)

// design is the gallery with at most one of its habits taken away.
type design struct {
	name                       string
	noAhead, declared, noPause bool
}

const (
	benchCloudlets = 40
	benchEpochs    = 6
	benchEpoch     = 20 * time.Second
	// benchLead is how long before the cut a forecast comes, with five-minute epochs.
	benchLead = 8500 * time.Millisecond
	// Each epoch ranks 25 new events. Its forecast has 20 of them, and 5 others.
	benchEvents, benchMisses = 30, 5
)

// BenchmarkEntrants times epochs in which the whole ranking is new, on real
// links of 64 to 512 kbps with a 600 ms round trip. The ranking is published
// once a push from every cloudlet has arrived, and times are from the cut.
func BenchmarkEntrants(b *testing.B) {
	scenes := realScenes(b)
	for _, links := range []struct {
		name      string
		loss      float64
		slowEvery int // one in so many links falls to 20 kbps
	}{{"loss2", 0.02, 0}, {"loss10", 0.1, 0}, {"stragglers", 0.02, 4}} {
		for _, d := range []design{{name: "chosen"}, {name: "not-ahead", noAhead: true}, {name: "declared", declared: true}, {name: "no-pause", noPause: true}} {
			b.Run(links.name+"/"+d.name, func(b *testing.B) {
				var uplinks []config.Uplink
				for i := range benchCloudlets {
					uplinks = append(uplinks, uplink(float64(int(64)<<(i%4))))
				}
				shape := netem.Shape{Delay: 300 * time.Millisecond, Loss: links.loss}
				f := newField(b, 5*time.Minute, shape, uplinks...)
				f.stock(scenes)
				shape.Kbps = 20
				for i := links.slowEvery - 1; links.slowEvery > 0 && i < benchCloudlets; i += links.slowEvery {
					f.posts[i].wire.Set(shape)
				}
				f.measure(b, d)
			})
		}
	}
}

func realScenes(b *testing.B) (scenes []image.Image) {
	for _, name := range must(filepath.Glob("../../../../shared/data/photos/[do][au]*/*.jpg")) {
		scenes = append(scenes, imaging.Resize(must(imaging.Open(name)), 1024, 768, imaging.Linear))
	}
	if len(scenes) == 0 {
		b.Skip("no real photos beside the checkout")
	}
	return scenes
}

// stock gives each event five holders with two photos each. They are cut from
// the scenes at random, so that none is on the hub's disk already.
func (f *field) stock(scenes []image.Image) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, e := range top(benchEpochs * benchEvents) {
		for _, holder := range slices.Repeat(random.Perm(benchCloudlets)[:5], 2) {
			part := image.Rect(0, 0, 640, 480).Add(image.Pt(random.IntN(384), random.IntN(288)))
			var file bytes.Buffer
			if err := jpeg.Encode(&file, imaging.Crop(scenes[random.IntN(len(scenes))], part), nil); err != nil {
				f.t.Fatal(err)
			}
			f.report(holder, e, fmt.Sprint("Water is over the road by the bridge, at house ", random.IntN(1000)), file.Bytes())
		}
	}
}

func (f *field) measure(b *testing.B, d design) {
	var pushes, ones, threes []float64
	start, received, shown := time.Now(), 0, 0
	count := func(time.Time) {
		for _, h := range f.gallery.plan.holders {
			received, h.spent = received+h.spent, 0
			if d.declared {
				h.rate = h.declaredRate()
			}
		}
	}
	// watch notes when each event gets its first and its third photo, until a time.
	var due [2]map[uint64]time.Time
	due[0], due[1] = map[uint64]time.Time{}, map[uint64]time.Time{}
	watch := func(until time.Time) {
		for ; time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
			f.gallery.tell(count)
			for i, times := range []*[]float64{&ones, &threes} {
				for e, cut := range due[i] {
					if len(f.gallery.photos(e)) >= 1+2*i {
						*times = append(*times, time.Since(cut).Seconds())
						delete(due[i], e)
					}
				}
			}
		}
	}
	for epoch := range benchEpochs {
		events := top(benchEpochs * benchEvents)[epoch*benchEvents:][:benchEvents]
		cut := start.Add(time.Duration(epoch)*benchEpoch + benchLead)
		if !d.noPause {
			f.gallery.Pause(time.Until(cut), benchEpoch)
		}
		if watch(cut.Add(-benchLead)); !d.noAhead {
			f.gallery.Expect(int64(epoch), 0, f.wanted(events[benchMisses:]...))
		}
		watch(cut)
		pushes = append(pushes, f.push().Seconds())
		f.gallery.tell(count)
		f.want(int64(epoch), events[:25]...)
		f.gallery.Pause(time.Hour, benchEpoch)
		for _, e := range events[:25] {
			due[0][e], due[1][e] = cut, cut
		}
	}
	watch(time.Now().Add(35 * time.Second))
	for _, e := range top(benchEpochs * benchEvents) {
		for _, id := range f.gallery.photos(e) {
			data, _, _ := f.gallery.Preview(id)
			shown += len(data)
		}
	}
	for name, times := range map[string][]float64{"push": pushes, "one": ones, "three": threes} {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2], name+"-median-s")
		b.ReportMetric(times[len(times)*99/100], name+"-p99-s")
	}
	b.ReportMetric(float64(len(due[1])), "events-short")
	b.ReportMetric(float64(shown)/benchEpochs/1000, "shown-KB/epoch")
	b.ReportMetric(float64(received-shown)/benchEpochs/1000, "wasted-KB/epoch")
	b.ReportMetric(float64(f.bytesSince(start))/benchEpochs/1000, "link-KB/epoch")
}
