package patch

import (
	"bytes"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func roundTrip(t interface{ Fatalf(string, ...any) }, write func(w io.Writer, old, next []byte) error, old, next []byte) (patch []byte) {
	var made, got bytes.Buffer
	if err := write(&made, old, next); err != nil {
		t.Fatalf("%v", err)
	}
	if err := Apply(&got, bytes.NewReader(old), bytes.NewReader(made.Bytes()), int64(len(next))); err != nil || !bytes.Equal(got.Bytes(), next) {
		t.Fatalf("it gives %d bytes of %d: %v", got.Len(), len(next), err)
	}
	return made.Bytes()
}

func noise(seed uint64, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data) // It never fails.
	return data
}

func TestAPatchGivesTheNewFileWhateverWasMovedOrChanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := noise(rapid.Uint64().Draw(t, "seed"), rapid.SampledFrom([]int{0, 1, 15, 300, 70_000}).Draw(t, "size"))
		var next []byte
		for range rapid.IntRange(0, 8).Draw(t, "pieces") {
			from := rapid.IntRange(0, len(old)).Draw(t, "from")
			piece := slices.Clone(old[from:rapid.IntRange(from, len(old)).Draw(t, "to")])
			for at, every := 0, rapid.IntRange(1, 90).Draw(t, "every"); at < len(piece); at += every {
				piece[at] += 3
			}
			next = slices.Concat(next, piece, rapid.SliceOfN(rapid.Byte(), 0, 40).Draw(t, "fresh"))
		}
		roundTrip(t, Make, old, next)
		roundTrip(t, MakeRelocating, old, next)
	})
}

func TestShiftedAddressesCostLittle(t *testing.T) {
	old := noise(1, 1<<20)
	next := slices.Concat(old[:1000], []byte("a new function"), old[1000:])
	for at := 2000; at < len(next); at += 40 {
		next[at] += 14
	}
	if size := len(roundTrip(t, Make, old, next)); size > len(old)/1000 {
		t.Errorf("the patch has %d bytes", size)
	}
}

func packed(steps []byte) io.Reader {
	encoder, _ := zstd.NewWriter(nil) // Only an option can fail.
	return bytes.NewReader(encoder.EncodeAll(steps, nil))
}

// A cloudlet of any release must read a patch from any later one.
func TestTheStepsKeepTheirMeaning(t *testing.T) {
	steps, _ := hex.DecodeString("13" + "0c" + "050e" + "0a2121" + "03" + "04")
	var got bytes.Buffer
	if err := Apply(&got, bytes.NewReader([]byte("old crest")), packed(steps), 7); err != nil || got.String() != "cre\x81!!o" {
		t.Errorf("it gives %q, %v", got.String(), err)
	}
}

func FuzzApply(f *testing.F) {
	f.Add([]byte{0x13, 0x0c, 0x05, 0x0e, 0x0a, 0x21, 0x21})
	f.Fuzz(func(t *testing.T, steps []byte) {
		for _, mark := range []string{"", relocating} {
			var got bytes.Buffer
			if _ = Apply(&got, bytes.NewReader(noise(1, 50)), io.MultiReader(strings.NewReader(mark), packed(steps)), 100); got.Len() > 100 {
				t.Errorf("it writes %d bytes", got.Len())
			}
		}
	})
}

// BenchmarkMake patches the file $OLD into the file $NEW, or else some noise.
func BenchmarkMake(b *testing.B) {
	old, _ := os.ReadFile(os.Getenv("OLD"))
	next, err := os.ReadFile(os.Getenv("NEW"))
	if err != nil {
		next = noise(1, 1<<20)
	}
	for name, write := range map[string]func(w io.Writer, old, next []byte) error{"plain": Make, "relocating": MakeRelocating} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(roundTrip(b, write, old, next))), "patch-bytes")
			}
		})
	}
}
