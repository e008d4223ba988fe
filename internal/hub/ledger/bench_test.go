package ledger_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	fastjson "github.com/segmentio/encoding/json"
	bolt "go.etcd.io/bbolt"

	"crest/internal/geo"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/ranking"
	"crest/internal/step/catalog"
)

// largeEntry has 25 ranked events, a six-epoch window and 500 events in its catalog.
func largeEntry(l *ledger.Ledger, producers int) ledger.Entry {
	random := rand.New(rand.NewPCG(1, 0))
	word := func() string { return fmt.Sprintf("%x street", random.Uint32()) }
	titles := make([]string, 25)
	for i := range titles {
		titles[i] = word()
	}
	e := lt.Next(l, lt.Epoch, titles...)
	for i := range producers - 1 {
		id, rate := fmt.Sprintf("p%03d", i), 1+random.Uint64N(800)
		cuts := ranking.Cuts{Cut: 100 * rate, LearnCut: 100*rate - rate/30}
		for age := range uint64(6) {
			cuts.Earlier = append(cuts.Earlier, (99-age)*rate-random.Uint64N(rate))
		}
		e.Step.Producers = append(e.Step.Producers, ranking.StepProducer{ID: id, Cuts: cuts})
		e.Ranking.Producers = append(e.Ranking.Producers, ranking.Producer{ID: id, Cut: cuts.Cut})
		e.Marks[id] = ledger.Mark{Log: random.Uint64(), Cut: cuts.Cut, Hash: random.Uint64()}
	}
	e.State.Catalog.Events = nil
	for i := range 500 {
		event := catalog.Event{ID: catalog.ID(i + 1), Kind: "flood", Called: word(), Founded: lt.Epoch}
		for range 3 {
			event.Shape = append(event.Shape, catalog.Disc{Centre: geo.FromDegrees(29+random.Float64(), -90+random.Float64()), RadiusM: random.Int64N(500)})
			event.Names = append(event.Names, catalog.Name{Key: word(), Text: word()})
		}
		e.State.Catalog.Events = append(e.State.Catalog.Events, event)
	}
	return e
}

func BenchmarkCommit(b *testing.B) {
	for _, producers := range []int{400, 1000} {
		b.Run(fmt.Sprint(producers), func(b *testing.B) {
			l := lt.Open(b, b.TempDir())
			e := largeEntry(l, producers)
			for b.Loop() {
				lt.Commit(b, l, e)
				e.Step.Index++
				e.Step.Epoch++
				e.Ranking.Epoch++
			}
		})
	}
}

// BenchmarkEmptyTransaction is the floor under BenchmarkCommit: bbolt's two fsyncs.
func BenchmarkEmptyTransaction(b *testing.B) {
	db := must(bolt.Open(filepath.Join(b.TempDir(), "db"), 0o600, nil))
	defer db.Close()
	for b.Loop() {
		if err := db.Update(func(*bolt.Tx) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkPacking compares ways to store an entry of 1,000 producers, on one
// core. The step and the ranking are the bytes that are kept for ever.
func BenchmarkPacking(b *testing.B) {
	e := largeEntry(lt.Open(b, b.TempDir()), 1000)
	zstdAt := func(level zstd.EncoderLevel) func([]byte) []byte {
		z := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1)))
		return func(data []byte) []byte { return z.EncodeAll(data, nil) }
	}
	gzipper := gzip.NewWriter(nil)
	for _, way := range []struct {
		name     string
		marshal  func(any) ([]byte, error)
		compress func([]byte) []byte
	}{
		{"plain", json.Marshal, func(data []byte) []byte { return data }},
		{"gzip", json.Marshal, func(data []byte) []byte {
			var out bytes.Buffer
			gzipper.Reset(&out)
			must(gzipper.Write(data))
			gzipper.Close()
			return out.Bytes()
		}},
		{"zstd-default", json.Marshal, zstdAt(zstd.SpeedDefault)},
		{"zstd-fastest", json.Marshal, zstdAt(zstd.SpeedFastest)},
		{"zstd-fastest-segmentio", fastjson.Marshal, zstdAt(zstd.SpeedFastest)},
	} {
		b.Run(way.name, func(b *testing.B) {
			size := func(v any) int { return len(way.compress(must(way.marshal(v)))) }
			var kept, overwritten int
			for b.Loop() {
				kept, overwritten = size(e.Step)+size(e.Ranking), size(e.State)+size(e.Marks)
			}
			b.ReportMetric(float64(kept), "kept-B")
			b.ReportMetric(float64(overwritten), "overwritten-B")
		})
	}
}
