package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"crest/internal/base/ports"
	"crest/internal/hub/consensus"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/rules"
)

// weekOfEpochs is at five minutes each.
const weekOfEpochs = 7 * 24 * 12

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// BenchmarkGrowth commits weeks of rankings for 1,000 cloudlets, and then opens the first hub's ledger again.
func BenchmarkGrowth(b *testing.B) {
	for _, c := range []struct{ hubs, weeks int }{{1, 1}, {1, 4}, {3, 1}} {
		b.Run(fmt.Sprintf("hubs=%d/weeks=%d", c.hubs, c.weeks), func(b *testing.B) {
			for b.Loop() {
				hubs := hubSettings(b, c.hubs)
				commits := commitAll(b, hubs, c.weeks*weekOfEpochs)
				slices.Sort(commits)
				b.ReportMetric(commits[len(commits)/2].Seconds()*1e3, "commit-ms")
				b.ReportMetric(commits[len(commits)*99/100].Seconds()*1e3, "p99-ms")
				b.ReportMetric(commits[len(commits)-1].Seconds()*1e3, "max-ms")
				for unit, name := range map[string]string{"ledger-MB": "ledger.db", "log-MB": "raft/log.db", "snapshot-MB": "raft/snapshots"} {
					b.ReportMetric(megabytes(filepath.Join(hubs[0].Dir, name)), unit)
				}
				before, start := liveHeap(), time.Now()
				hubLedger := must(ledger.Open(hubs[0].Dir, rules.Default()))
				b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
				b.ReportMetric((liveHeap()-before)/1e6, "heap-MB")
				hubLedger.Close()
			}
		})
	}
}

func hubSettings(b *testing.B, count int) (hubs []*config.Hub) {
	var all []config.Peer
	for i := range count {
		dir := b.TempDir()
		cfg := &config.Hub{ID: fmt.Sprint("h", i), Peer: must(ports.Free(1))[0], Dir: dir + "/state", Witness: dir + "/witness", Key: dir + "/key"}
		hubs, all = append(hubs, cfg), append(all, config.Peer{ID: cfg.ID, Address: cfg.Peer, PublicKey: must(link.NewKey(cfg.Key))})
	}
	for _, cfg := range hubs {
		cfg.Hubs = all
	}
	return hubs
}

// commitAll runs the hubs' ledgers for so many steps, and returns how long each commit took.
func commitAll(b *testing.B, hubs []*config.Hub, steps int) (commits []time.Duration) {
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	var leading sync.Mutex
	for _, cfg := range hubs {
		hubLedger, seen := must(ledger.Open(cfg.Dir, rules.Default())), must(witness.Open(cfg.Witness))
		lead := func(ctx context.Context) error {
			leading.Lock()
			defer leading.Unlock()
			if commits = append(commits, commitUpTo(ctx, hubLedger, steps)...); hubLedger.Latest() != nil && hubLedger.Latest().Epoch == lt.Epoch+int64(steps)-1 {
				stop()
			}
			return nil
		}
		running.Go(func() {
			err := hubLedger.Witness(seen.NoteReach)
			if len(hubs) == 1 {
				err = errors.Join(err, lead(ctx))
			} else {
				network := must(peers.Listen(cfg))
				node := consensus.New(consensus.Options{
					Dir: cfg.Dir, Network: network, Ledger: hubLedger, Witness: seen,
					OnClocks: func(string, consensus.Clocks) {}, Clocks: func() consensus.Clocks { return consensus.Clocks{} },
				})
				err = errors.Join(err, node.Run(ctx, lead), network.Close())
			}
			if err := errors.Join(err, hubLedger.Close(), seen.Close()); err != nil {
				b.Error(err)
			}
		})
	}
	running.Wait()
	stop()
	return commits
}

// commitUpTo goes on from the ledger's head until it has so many steps, or the hub stops leading.
func commitUpTo(ctx context.Context, hubLedger *ledger.Ledger, steps int) (commits []time.Duration) {
	done, _, _ := hubLedger.Head()
	e, random := lt.Large(hubLedger, 1000), rand.New(rand.NewPCG(done, 0))
	for ; int(done) < steps && ctx.Err() == nil; done++ {
		e.Step.Index, e.Step.Epoch, e.Step.Revision = done+1, lt.Epoch+int64(done), 1
		e.Ranking.Epoch, e.Ranking.Revision = e.Step.Epoch, 1
		for i := range e.Step.Producers[1:] {
			p := &e.Step.Producers[i+1]
			p.Earlier = append([]uint64{p.Cut}, p.Earlier[:len(p.Earlier)-1]...)
			p.Cut += random.Uint64N(1 + uint64(i%800))
			p.LearnCut, e.Ranking.Producers[i+1].Cut = p.Cut-random.Uint64N(8), p.Cut
		}
		start := time.Now()
		if hubLedger.Commit(e) != nil {
			break
		}
		commits = append(commits, time.Since(start))
	}
	return commits
}

func megabytes(path string) (total float64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			total += float64(must(entry.Info()).Size()) / 1e6
		}
		return err
	})
	return total
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
