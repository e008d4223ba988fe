package rival

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/base/wire"
)

const someEvents = 500

func anySums(t *rapid.T, label string) sums {
	keys := rapid.OneOf(rapid.Uint64Range(0, someEvents-1), rapid.Uint64Range(firstGuard, 2*firstGuard-1))
	return rapid.MapOf(keys, rapid.Uint64Range(1, highestSum)).Draw(t, label)
}

func TestPackedSumsComeBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		named, others := anySums(t, "named"), anySums(t, "others")
		known := maps.Clone(named)
		known.add(others)
		var p packer
		p.sums(named)
		p.among(known.keys(), others)

		u := unpack(p.Data)
		if got := u.sums(someEvents); !maps.Equal(got, named) {
			t.Fatalf("named sums came back as %v", got)
		}
		if got := u.among(known.keys()); !maps.Equal(got, others) || u.Err() != nil {
			t.Fatalf("sums among known keys came back as %v, %v", got, u.Err())
		}
	})
}

// plainSums is the obvious encoding: varint gaps, then varint scores.
func plainSums(s sums) (w wire.Writer) {
	var last key
	for _, k := range s.keys() {
		w.Uint(k - last)
		last = k
	}
	for _, k := range s.keys() {
		w.Uint(s[k])
	}
	return w
}

func TestPackingBeatsCompressedVarints(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 1)), sums{}
	for range 400 {
		s[random.Uint64N(someEvents)] += 1 + random.Uint64N(6)
		s[firstGuard+key(random.Uint32()&^1)] = 1 + uint64(random.ExpFloat64())
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		t.Fatal(err)
	}
	var p packer
	p.sums(s)
	if compressed := compressor.EncodeAll(plainSums(s), nil); len(p.Data) >= len(compressed) {
		t.Errorf("packing takes %d bytes, and zstd %d", len(p.Data), len(compressed))
	}
}

func FuzzUnpack(f *testing.F) {
	var p packer
	p.sums(sums{3: 7, firstGuard + 12345: 2})
	f.Add(p.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		u := unpack(data)
		for k := range u.sums(someEvents) {
			if k >= someEvents && k < firstGuard {
				t.Fatalf("event %d is not in the scheme", k)
			}
		}
		u.among([]key{1, 2, 3})
	})
}
