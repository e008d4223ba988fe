package alarm

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step/tally"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// inMemory is the reports of a whole fleet, as one log.
type inMemory struct {
	*store.Store
	saved []store.Saved
}

func (m *inMemory) Get(seq uint64) (store.Saved, error) { return m.saved[seq-1], nil }

// BenchmarkDaily puts half an hour of the daily case through the cloudlets' queues and the hub's register,
// in virtual time, and says for each epoch how many calls travel and how many rows they make.
func BenchmarkDaily(b *testing.B) {
	options, dir := generate.Daily(), b.TempDir()
	options.Seed, options.Duration = 23, 30*time.Minute
	storm := must(generate.New(options))
	must(0, storm.WriteSetting(dir))
	r := must(rules.Sources{PlacesFile: filepath.Join(dir, workload.PlacesFile), Fleet: storm.Fleet, Epoch: options.Epoch, Window: "6", K: 25}.Assemble())
	each := func(fn func(workload.Line) error) (err error) {
		for report := range storm.Reports() {
			err = cmp.Or(err, fn(report.Line))
		}
		return err
	}
	schemes := map[int64]*tally.Scheme{}
	must(0, central.Rank(&central.File{Read: each}, r, storm.Fleet, func(o *central.Outcome) error { schemes[o.Ranking.Epoch+1] = o.Scheme; return nil }))

	book := must(ledger.Open(dir, r))
	register := must(calls.Open(dir, book))
	ctx, stop := context.WithCancel(b.Context())
	followed := make(chan error)
	go func() { followed <- register.Follow(ctx) }()
	defer func() { stop(); must(0, cmp.Or(<-followed, register.Close(), book.Close())) }()

	queues, waiting, words := map[string]*queue{}, map[uint64]call.Call{}, tally.NewReader(r)
	alarms, said := map[string]*Alarm{}, map[call.Word]int{}
	empty := must(store.Open(b.TempDir()))
	defer empty.Close()
	log := &inMemory{Store: empty}
	var entry call.Entry
	var seq uint64
	var epoch int64
	var reports, crowd, hauled, bytes, rows int
	send := func(producer string, now time.Time) {
		for queues[producer].ripen(now); ; {
			it, _ := queues[producer].take(lastTurn)
			if it == nil {
				return
			}
			c := waiting[it.seq]
			if c.Crowd {
				hauled++
			}
			if it.fold != nil {
				c.More, c.Others = len(it.fold.seqs), len(it.fold.authors)-1
			}
			bytes += c.Bytes()
			entry.Deliveries = append(entry.Deliveries, call.Delivery{Producer: producer, Batch: call.Batch{Calls: []call.Call{c}}})
		}
	}
	tell := func() {
		must(book.AddCalls(&entry))
		must(0, register.CatchUp(ctx, time.Hour))
		counts, _ := register.Counts()
		b.Logf("%d reports, %v, %d of crowds; %d travel, %d of crowds, in %d bytes, and make %d new rows", reports, said, crowd, len(entry.Deliveries), hauled, bytes, counts.Open-rows)
		clear(said)
		entry, reports, crowd, hauled, bytes, rows = call.Entry{}, 0, 0, 0, 0, counts.Open
	}
	for report := range storm.Reports() {
		if now := r.Settings.EpochOf(report.Received); now != epoch {
			if epoch != 0 {
				tell()
			}
			epoch = now
		}
		seq, reports = seq+1, reports+1
		reader := reader{words, report.Producer, schemes[epoch], nil}
		if queues[report.Producer] == nil {
			queues[report.Producer] = newQueue(report.Producer, options.Epoch)
		}
		if alarms[report.Producer] == nil {
			alarms[report.Producer] = New(Options{Producer: report.Producer, Log: empty, Rules: func() *rules.Rules { return r }})
			alarms[report.Producer].reports = log
		}
		a, got := alarms[report.Producer], reader.read(store.Saved{Seq: seq, Report: report.Report, Received: report.Received})
		got.Report.Corrects, got.Report.CorrectsID, a.callers.since = 0, "", time.Unix(1, 0) // there is no log to look back in
		origin := &got.Report.Origin
		origin.ID.Producer, origin.ID.Counter, origin.Earliest, origin.Latest = report.Producer, seq, report.Received, report.Received
		if log.saved = append(log.saved, got.Saved); got.Danger {
			a.noteCall(reader, got)
		}
		if w := must(a.wordOf(reader, got)); w != nil {
			c := reader.callWith(got, w)
			if waiting[seq] = c; c.Crowd {
				crowd++
			}
			said[w.says]++
			earlier := slices.DeleteFunc(a.wordsBefore(reader, got, w), func(it *item) bool { return waiting[it.seq].Seq != 0 })
			for _, it := range earlier {
				waiting[it.seq] = reader.callWith(reader.read(log.saved[it.seq-1]), &it.word)
				said[it.says]++
			}
			q := queues[report.Producer]
			q.precede(q.add(&c, newVoice, 0, report.Received), earlier)
		}
		send(report.Producer, report.Received)
	}
	tell()
}
