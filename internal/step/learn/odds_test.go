package learn

import (
	"math"
	"testing"
)

func TestOddsFollowTheRealLogarithm(t *testing.T) {
	for n := int64(1); n < 1<<60; n += n/7 + 1 {
		if got, want := float64(ln(n))/float64(nat), math.Log(float64(n)); math.Abs(got-want) > 0.0001 {
			t.Fatalf("ln(%d) = %.4f, want %.4f", n, got, want)
		}
	}
	for halves := 1; halves < 20_000; halves += halves/7 + 1 {
		want, _ := math.Lgamma(float64(halves) / 2)
		if got := float64(lnGamma(halves)) / float64(nat); math.Abs(got-want) > 0.02+want/100_000 {
			t.Fatalf("lnGamma(%d) = %.4f, want %.4f", halves, got, want)
		}
	}
}
