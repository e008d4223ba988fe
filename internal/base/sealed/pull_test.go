package sealed

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func content(size int) ([]byte, File) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	f, _ := Measure(io.Discard, func(w io.Writer) error { _, err := w.Write(data); return err })
	return data, f
}

func TestAPullGoesOnWhereItStoppedAndKeepsNothingWrong(t *testing.T) {
	data, f := content(300_000)
	for _, lies := range []bool{false, true} {
		folder, asked, sent := At(t.TempDir()), 0, int64(0)
		source := NewSource(func(_ context.Context, p Part) ([]byte, error) {
			if asked++; asked%3 == 0 {
				return nil, errors.New("the line is cut")
			}
			if sent += p.Length; lies && asked == 1 {
				return make([]byte, p.Length), nil
			}
			return data[p.Offset:][:p.Length], nil
		})
		for folder.Pull(t.Context(), f, source) != nil {
			if folder.Has(f) {
				t.Fatal("a file is there before it is whole")
			}
		}
		if want := map[bool]int64{false: f.Size, true: 2 * f.Size}[lies]; folder.Check(f) != nil || sent != want {
			t.Errorf("%d bytes were sent for %d: %v", sent, f.Size, folder.Check(f))
		}
	}
}

func TestNoPartHoldsUpTheLineForLong(t *testing.T) {
	data, f := content(4 << 20)
	for _, bytesASecond := range []int64{125_000, 1_250_000} {
		synctest.Test(t, func(t *testing.T) {
			began, longest := time.Now(), time.Duration(0)
			err := At(t.TempDir()).Pull(t.Context(), f, NewSource(func(_ context.Context, p Part) ([]byte, error) {
				busy := time.Duration(p.Length * int64(time.Second) / bytesASecond)
				longest = max(longest, busy)
				time.Sleep(20*time.Millisecond + busy)
				return data[p.Offset:][:p.Length], nil
			}))
			used := float64(f.Size) / time.Since(began).Seconds() / float64(bytesASecond)
			if err != nil || longest > 300*time.Millisecond || used < 0.75 {
				t.Errorf("at %d bytes a second, a part took %v, and %.2f of the line was used: %v", bytesASecond, longest, used, err)
			}
		})
	}
}

func TestAListingNamesOnlyFilesInItsFolder(t *testing.T) {
	for _, name := range []string{"", ".", "..", "../a", "/a", "a/b"} {
		if (Listing{name: {}}).Check() == nil {
			t.Errorf("%q passes", name)
		}
	}
}
