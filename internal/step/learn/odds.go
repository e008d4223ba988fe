package learn

import "math/bits"

// odds is a natural logarithm in fixed point: of a density, or of how much
// likelier the evidence is under one account than under another.
type odds = int64

const (
	// nat is the odds of e to 1.
	nat   odds = 1 << 16
	never odds = -1 << 40
)

// mantissas holds the logarithms of 1 to 2 in 256 steps, times 2^32.
var mantissas = func() (table [257]int64) {
	for i := range int64(256) {
		table[i+1] = table[i] + 1<<33/(2*(256+i)+1) // the integral of 1/x over the step
	}
	return table
}()

// ln returns the natural logarithm of n, or zero if n is below 1.
func ln[T int | int64](n T) odds {
	if n <= 1 {
		return 0
	}
	power := bits.Len64(uint64(n)) - 1
	fraction := int64(uint64(n) << (64 - power) >> 48)
	below, above := mantissas[fraction>>8], mantissas[fraction>>8+1]
	return (int64(power)*mantissas[256] + below + (above-below)*(fraction&255)>>8) >> 16
}

// lnRatio returns the logarithm of a/b.
func lnRatio[T int | int64](a, b T) odds { return ln(a) - ln(b) }

// lnGamma returns the logarithm of the gamma function at halves/2, by Stirling's formula.
func lnGamma(halves int) odds {
	const lnRoot2Pi = 60223
	x := int64(halves)
	return (x-1)*lnRatio(x, 2)/2 - x*nat/2 + lnRoot2Pi + nat/(6*x)
}

// lnFactorial returns the logarithm of n!.
func lnFactorial(n int) odds { return lnGamma(2*n + 2) }

// lnOnePlus holds ln(1 + e^-x), for x in sixteenths of a nat.
var lnOnePlus = func() (table [128]odds) {
	const one, step = 1 << 16, 61565 // e^(-1/16)
	for i, power := 0, int64(one); i < len(table); i, power = i+1, power*step/one {
		table[i] = lnRatio(one+power, one)
	}
	return table
}()

// lnSum returns the logarithm of a sum, given those of its terms.
func lnSum(a, b odds) odds {
	if i := 16 * (max(a, b) - min(a, b)) / nat; i < int64(len(lnOnePlus)) {
		return max(a, b) + lnOnePlus[i]
	}
	return max(a, b)
}
