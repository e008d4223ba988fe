package report

import (
	"math/rand/v2"
	"testing"
)

// The ids of imported rows depend on Plain, so its shortcuts must change nothing.
func TestPlainIsWhatItsPatternGives(t *testing.T) {
	random, pieces := rand.New(rand.NewPCG(1, 1)), []string{"0", "00", "7", "+", "'", ".", ".0", ",", ", ", " ", "a", "\n", "٣"}
	for range 100_000 {
		text := ""
		for range random.IntN(7) {
			text += pieces[random.IntN(len(pieces))]
		}
		if got, want := Plain(text), number.ReplaceAllString(number.ReplaceAllString(text, "$1$2$3"), "$1$2$3"); got != want {
			t.Fatalf("%q gives %q, and not %q", text, got, want)
		}
	}
}
