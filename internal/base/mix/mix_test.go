package mix

import (
	"math"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

type value struct {
	Sort     uint8
	N        uint64
	Context  uint8
	Learning bool
}

func (v value) code(c *Coder, n uint64) uint64 {
	c.Learning = v.Learning
	context := Context(v.Context % 3)
	switch v.Sort % 3 {
	case 0:
		if c.Bool(n%2 == 1, 0, context, context.With(1)) {
			return 1
		}
		return 0
	case 1:
		return uint64(c.Byte(byte(n), 1, context))
	}
	return c.Number(n, 2, context)
}

func TestWhatIsWrittenIsRead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values, w := rapid.SliceOf(rapid.Make[value]()).Draw(t, "values"), NewWriter(100)
		for i, v := range values {
			values[i].N = v.code(w, v.N)
		}
		r := NewReader(100, w.Finish())
		for i, v := range values {
			var shared uint64
			if v.Learning {
				shared = v.N
			}
			if got := v.code(r, shared); got != v.N || r.Overread() {
				t.Fatalf("value %d is %d, not %d; overread: %t", i, got, v.N, r.Overread())
			}
		}
	})
}

func TestSkewedBitsTakeLittleMoreThanTheirEntropy(t *testing.T) {
	const bits, odds = 100_000, 0.05
	w, random := NewWriter(100), rand.New(rand.NewPCG(1, 2))
	for range bits {
		w.Bool(random.Float64() < odds, 0, 0)
	}
	least := -bits * (odds*math.Log2(odds) + (1-odds)*math.Log2(1-odds)) / 8
	if got := len(w.Finish()); float64(got) > 1.1*least {
		t.Errorf("they took %d bytes, and the least is %.0f", got, least)
	}
}

func TestAReaderNoticesTheEnd(t *testing.T) {
	r, read := NewReader(100, []byte("short")), 0
	for ; !r.Overread(); read++ {
		r.Byte(0, 0, Context(read))
	}
	if read > 8 {
		t.Errorf("five bytes gave %d", read)
	}
}
