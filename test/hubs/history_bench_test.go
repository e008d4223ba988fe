package hubs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/hub/backup"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/health"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/photo"
)

// BenchmarkHistory gives three real hubs a made-up day, week or month of 5-minute epochs, and times what must not grow with it.
// Each epoch has 400 producers, 40 texts and 120 calls, but the last seven have the daily case's 23,400 calls. addSteps has the rest.
func BenchmarkHistory(b *testing.B) {
	for _, epochs := range []int{288, 2016, 8640} {
		b.Run(fmt.Sprint(epochs, " epochs"), func(b *testing.B) {
			r := start(b, buildSettable(b), 3, "--epoch", "10s", "--window", "6", "--districts", writeDistricts(b))
			r.kill(r.all()...)
			past := r.inventPast(epochs)
			r.restore(past.path)
			r.roles()
			r.timeUntil(func() bool { return r.isWhole(0, past) && r.isWhole(1, past) && r.isWhole(2, past) })
			leader, followers := r.roles()
			r.await(leader, complete)
			b.ReportMetric(megabytes(filepath.Join(r.layout.Hubs[leader].Dir, ledger.SealedDir)), "sealed-MB")
			b.ReportMetric(megabytes(filepath.Join(r.layout.Hubs[leader].Dir, "calls-index")), "rows-MB")
			b.ReportMetric(megabytes(filepath.Join(r.layout.Hubs[leader].Dir, "raft", "snapshots")), "snapshot-MB")

			hub := followers[0]
			r.kill(hub)
			r.revive(hub)
			b.ReportMetric(r.timeUntil(func() bool { return r.isReady(hub) }), "restart-s")
			r.await(hub, complete)
			b.ReportMetric(r.metric(hub, "process_resident_memory_bytes")/1e6, "resident-MB")
			b.ReportMetric(r.metric(hub, "process_cpu_seconds_total"), "start-CPU-s")
			r.timePages(b, hub)

			r.kill(hub)
			r.replaceDisk(hub, b.TempDir())
			r.limitLine(hub, 125_000)
			r.revive(hub)
			b.ReportMetric(r.timeUntil(func() bool { return r.isReady(hub) }), "new-hub-s")
			for range 3 { // It fetches history meanwhile.
				r.await(hub, complete)
			}
			if now, _ := r.roles(); now != leader || !r.isReady(hub) {
				b.Error("fetching history has cost the lead, or the new hub's readiness")
			}
			r.limitLine(hub, 0)
			b.ReportMetric(r.timeUntil(func() bool { return r.isWhole(hub, past) }), "history-s")

			r.kill(leader)
			b.ReportMetric(r.timeUntil(func() bool { r.roles(); return true }), "failover-s")
		})
	}
}

type past struct {
	path  string
	calls int
}

// inventPast writes the backup of a ledger that ends now, and forgets what the hubs have done.
func (r *rig) inventPast(epochs int) past {
	settings, err := config.LoadHub(r.layout.Hubs[0].Config)
	r.must(err)
	first, err := rules.Load(settings.Rules)
	r.must(err)
	dir := r.TempDir()
	defer os.RemoveAll(dir)
	book, err := ledger.Open(dir, first)
	r.must(err)
	defer book.Close()
	rows, err := calls.Open(dir, book)
	r.must(err)
	defer rows.Close()
	ctx, stop := context.WithCancel(r.Context())
	var following sync.WaitGroup
	defer following.Wait()
	defer stop()
	following.Go(func() { _ = rows.Follow(ctx) }) // Then the rows never catch up.

	var has []sealed.Hash
	fetched := func(to io.Writer, withRows bool) int64 {
		checkpoint := new(calls.Checkpoint)
		if withRows {
			r.must(rows.CatchUp(ctx, time.Hour))
			checkpoint, err = rows.Checkpoint()
			r.must(err)
			defer checkpoint.Remove()
		}
		draft, err := backup.New(book, config.Roster{}, checkpoint.Dir, checkpoint.Files, has)
		r.must(err)
		sent, err := sealed.Measure(to, draft.Write)
		if r.must(err); withRows {
			for _, file := range slices.AppendSeq(draft.Volumes, maps.Values(draft.Calls)) {
				has = append(has, file.Hash)
			}
		}
		return sent.Size
	}
	w := &inventor{Rand: rand.New(rand.NewPCG(1, 0)), entry: lt.Large(book, 400)}
	for left, now := epochs, first.Settings.EpochOf(time.Now()); left > 0; left-- {
		entries, each := 10, 12
		if left <= 7 {
			entries, each = 600, 39
		}
		r.must(w.addEpoch(book, now-int64(left), entries, each))
		if left%96 == 1 {
			r.must(book.Seal(ctx))
		}
		if left == 97 || left == 97+288 {
			r.Log("a backup fetches so many bytes without and with the rows:", fetched(io.Discard, false), fetched(io.Discard, true))
		}
	}
	has = nil
	made := past{path: filepath.Join(r.TempDir(), "backup")}
	r.must(durable.Replace(made.path, func(w io.Writer) error { fetched(w, true); return nil }))
	counts, _ := rows.Counts()
	made.calls = counts.Calls
	return made
}

type inventor struct {
	*rand.Rand
	entry          ledger.Entry
	seq, cursorsAt uint64
	// passed is how many events have left the rankings.
	passed int
}

func (w *inventor) addEpoch(book *ledger.Ledger, epoch int64, entries, callsEach int) (err error) {
	end := book.FirstRules().Settings.End(epoch)
	for range entries {
		e := &call.Entry{At: end, Deliveries: []call.Delivery{{Producer: fmt.Sprintf("p%03d", w.IntN(399))}}}
		if w.seq >= w.cursorsAt+10_000 {
			e.Cursors, w.cursorsAt = map[string]call.Cursor{"p000": {}}, w.seq
		}
		for range callsEach {
			e.Deliveries[0].Calls = append(e.Deliveries[0].Calls, w.call(end))
		}
		_, failure := book.AddCalls(e)
		err = errors.Join(err, failure)
	}
	var texts []*ledger.Item
	for range 40 {
		c := w.call(end)
		texts = append(texts, &ledger.Item{Cloudlet: "p000", CountsAt: c.Seq, Report: photo.Report{Seq: c.Seq, Content: report.Report{Reporter: c.Reporter, Text: c.Text}}})
	}
	return errors.Join(err, book.AddItems(texts), w.addSteps(book, epoch))
}

func (w *inventor) call(at time.Time) call.Call {
	w.seq++
	c := call.Call{Seq: w.seq, Key: w.Uint64(), Received: at, Reporter: fmt.Sprintf("%x", w.Uint64()),
		Text: fmt.Sprintf("We are trapped in the attic at %d %x Street, please help", w.IntN(900), w.Uint64())}
	c.At, c.PrecisionM = geo.FromDegrees(29+2*w.Float64(), -92+2*w.Float64()), 20
	return c
}

// timeUntil returns how many seconds it takes for a condition to hold.
func (r *rig) timeUntil(done func() bool) float64 {
	r.Helper()
	began := time.Now()
	for ; !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 20*time.Minute {
			r.Fatal("waited in vain")
		}
	}
	return time.Since(began).Seconds()
}

func (r *rig) isReady(hub int) bool {
	_, err := r.clients[hub].Get(r.Context(), "/readyz")
	return err == nil
}

// isWhole fails if a hub lacks calls, and does not say so.
func (r *rig) isWhole(hub int, made past) bool {
	var status struct {
		Calls    calls.Counts
		Troubles []health.Trouble
	}
	data, err := r.clients[hub].Get(r.Context(), "/v1/status")
	if err != nil || json.Unmarshal(data, &status) != nil || status.Calls.Partial {
		return false
	}
	if status.Calls.Calls != made.calls {
		r.Fatalf("hub %d counts %d of %d calls", hub, status.Calls.Calls, made.calls)
	}
	return len(status.Troubles) == 0
}

func (r *rig) metric(hub int, name string) float64 {
	text, err := r.clients[hub].Get(r.Context(), "/metrics")
	r.must(err)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (.*)`).FindSubmatch(text)[1]), 64)
	r.must(err)
	return value
}

func megabytes(path string) (total float64) {
	_ = filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += float64(info.Size()) / 1e6
		}
		return err
	})
	return total
}
