package index

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

// The model is the log: a list of keys, each of whose value is its place.
func TestAnIndexAgreesWithItsLogOrSaysThatItIsDamaged(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(rt, "seed"), 1))
		var log []uint64
		var seals []uint32
		var x *Index
		o := Options{Dir: filepath.Join(t.TempDir(), "index"), HasRoom: func(bytes int) bool { return bytes < 30_000 }}
		o.Seal = func(place int64) uint32 { return append(slices.Clip(seals), 0)[min(int(place)-1, len(seals))] }
		open := func() {
			var from int64
			for x, from = Open(o); int(from) < len(log); from++ {
				x.Add(log[from], uint64(from))
			}
		}
		open()
		defer func() { x.Close() }()
		someKey, damaged := func() uint64 { return random.Uint64N(1 << (4 * random.IntN(4))) }, false
		for range 15 {
			switch random.IntN(6) {
			case 0: // The log may be put back, and go another way.
				x.Close()
				keep := len(log) - random.IntN(2)*random.IntN(len(log)+1)
				for i := keep; i < len(log); i++ {
					log[i], seals[i] = someKey(), random.Uint32()|1
				}
				open()
			case 1:
				x.Wait()
				if files, _ := filepath.Glob(o.Dir + "/*"); len(files) > 0 {
					file := files[random.IntN(len(files))]
					data, _ := os.ReadFile(file)
					data[random.IntN(len(data))]++
					damaged = os.WriteFile(file, data, 0o600) == nil
				}
			default:
				for range 1 + random.IntN(800) {
					log, seals = append(log, someKey()), append(seals, random.Uint32()|1)
					x.Add(log[len(log)-1], uint64(len(log)-1))
				}
				x.Checkpoint(int64(len(log)))
			}
			for range 10 {
				key := someKey()
				var want []uint64
				for place := range log {
					if log[place] == key {
						want = append(want, uint64(place))
					}
				}
				if got, err := x.Find(key); damaged && errors.Is(err, ErrDamaged) && x.Damaged() {
					x.Close()
					open()
				} else if err != nil || !slices.Equal(got, want) {
					rt.Fatalf("key %d has %d values, and should have %d: %v", key, len(got), len(want), err)
				}
			}
		}
	})
}

func TestAStartReadsLittleOfTheLogAndALookupFewRuns(t *testing.T) {
	o := Options{Dir: t.TempDir(), Seal: func(int64) uint32 { return 1 }, HasRoom: func(int) bool { return true }}
	x, _ := Open(o)
	for place := range int64(7*RunPairs + 5) {
		if x.Add(uint64(place)*0x9e3779b97f4a7c15, 0); x.Due() {
			x.Wait()
			x.Checkpoint(place + 1)
		}
	}
	x.Close()
	x, from := Open(o)
	defer x.Close()
	if files, _ := os.ReadDir(o.Dir); from != 7*RunPairs || len(files) > 3 {
		t.Errorf("%d files cover the log up to %d", len(files), from)
	}
}
