package sense

import (
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestTheHighestOfEachLaneIsKept(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var best, sum, want uint64
		for lane := range 4 {
			a, b := rapid.Int64Range(0, 1<<15-1).Draw(t, "best"), rapid.Int64Range(-1<<15, 1<<15-1).Draw(t, "sum")
			best, sum, want = best+uint64(a)<<(laneBits*lane), sum+uint64(b)<<(laneBits*lane), want+uint64(max(a, b))<<(laneBits*lane)
		}
		if got := highest(best, sum); got != want {
			t.Fatalf("got %x, want %x", got, want)
		}
	})
}

func TestAPackedLayerMultipliesAsAPlainOneDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := Layer{0, 1 + rapid.IntRange(0, 9).Draw(t, "inputs"), 4}
		dense := rapid.SliceOfN(rapid.Int16Range(-4000, 4000), l.End(), l.End()).Draw(t, "weights")
		in := rapid.SliceOfN(rapid.Int32Range(-2000, 2000), l.Rows-1, l.Rows-1).Draw(t, "in")
		var got [4]int32
		pack(dense, l).apply(in, got[:], DenseBits)
		for c := range got {
			want := int32(Row(dense, l, len(in))[c])<<activityBits + 1<<(DenseBits-1)
			for r, activity := range in {
				want += activity * int32(Row(dense, l, r)[c])
			}
			if got[c] != want>>DenseBits {
				t.Fatalf("column %d is %d, want %d", c, got[c], want>>DenseBits)
			}
		}
	})
}

func TestANetworkThatIsCutShortIsRefused(t *testing.T) {
	for _, size := range []int{0, 2*DenseLen - 1, len(builtinNetwork) - 1} {
		if _, err := DecodeNetwork(builtinNetwork[:size]); err == nil {
			t.Errorf("its first %d bytes were taken", size)
		}
	}
}

func FuzzReadTwice(f *testing.F) {
	f.Add("the fire is out, but we have no water")
	f.Add("")
	m, used := Builtin(), new(Text)
	f.Fuzz(func(t *testing.T, words string) {
		fresh := textOf(m, words)
		used.Reset()
		used.Tokens = append(used.Tokens, fresh.Tokens...)
		if v := m.ReadTwice(fresh); v != m.ReadTwice(used) || v.Danger && !v.Trouble || v.Trouble && v.Dispute {
			t.Errorf("%q is read as %+v", words, v)
		}
	})
}
