package sense

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

// Hubs and cloudlets must read alike on any processor, even where a sum overflows.
func TestThisProcessorGivesThePlainNumbers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dice, n := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.IntRange(1, 4).Draw(t, "blocks")
		shift := rapid.IntRange(0, 9).Draw(t, "shift")
		number := func() int16 { return saturated(int32(dice.NormFloat64()*30_000)) >> shift }
		blocks := func() []block {
			some := make([]block, n)
			for i := range n * Block {
				some[i/Block][i%Block] = number()
			}
			return some
		}
		a, b, c, weights := blocks(), blocks(), blocks(), make([]pairs, 1+dice.IntN(n*Block/2))
		for i := range len(weights) * Block {
			weights[i/Block][i%Block] = [2]int16{number(), number()}
		}
		for name, forms := range map[string][2]func(out []block){
			"add":         {func(out []block) { add(out, b) }, func(out []block) { plainAdd(out, b) }},
			"keepHighest": {func(out []block) { keepHighest(out, b) }, func(out []block) { plainKeepHighest(out, b) }},
			"blend":       {func(out []block) { blend(&out[0], &a[0], &b[0], &c[0]) }, func(out []block) { plainBlend(&out[0], &a[0], &b[0], &c[0]) }},
			"weigh":       {func(out []block) { weigh(&out[0], b, weights) }, func(out []block) { plainWeigh(&out[0], b, weights) }},
		} {
			got, want := slices.Clone(a), slices.Clone(a)
			forms[0](got)
			if forms[1](want); !slices.Equal(got, want) {
				t.Fatalf("%s gives %v, not %v", name, got, want)
			}
		}
	})
}

func TestRowsOfWordingAddUpAsPlainNumbers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := Model{wording: rapid.SliceOfN(rapid.Byte(), 3*Worded, 3*Worded).Draw(t, "table")}
		rows := slices.Repeat(rapid.SliceOf(rapid.SampledFrom([]Feature{0, 1, 2})).Draw(t, "rows"), rapid.IntRange(1, 600).Draw(t, "repeats"))
		var want [Worded]int32
		for _, row := range rows {
			for o := range want {
				want[o] += int32(int8(m.wording[int(row)*Worded+o]))
			}
		}
		if got := m.sumWording(rows); got != want {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
