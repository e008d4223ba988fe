package position

import (
	"math"

	"crest/internal/model/geo"
)

// The WGS 84 ellipsoid, and the projection's scale on a zone's middle meridian.
const (
	radiusM    = 6_378_137.0
	flattening = 1 / 298.257223563
	scale      = 0.9996

	// e2 and ep2 are the squares of the first and second eccentricity, and n3 the third flattening.
	e2  = flattening * (2 - flattening)
	ep2 = e2 / (1 - e2)
	n3  = flattening / (2 - flattening)
)

// fromUTM inverts the transverse Mercator projection by the series in Snyder's
// "Map Projections: A Working Manual", within a metre. north is negative in the south.
//
// Some processors fuse a product with the sum that follows, and round once instead of twice.
// So every product that is added to goes through mul, and package math's sines are not used.
func fromUTM(zone, east, north int64) geo.Point {
	mu := float64(north) / (scale * radiusM * (1 - e2/4 - 3*e2*e2/64 - 5*e2*e2*e2/256))
	foot := mu
	for i, k := range [...]float64{3*n3/2 - 27*n3*n3*n3/32, 21 * n3 * n3 / 16, 151 * n3 * n3 * n3 / 96} {
		sin, _ := sincos(mul(float64(2*i+2), mu))
		foot += mul(k, sin)
	}
	sin, cos := sincos(foot)
	tan := sin / cos
	t, c, w := mul(tan, tan), mul(ep2*cos, cos), 1-mul(e2*sin, sin)
	d := float64(east-5*squareM) * math.Sqrt(w) / (radiusM * scale)
	lat := foot - mul(tan*w/(1-e2), polynomial(d*d, 0, 0.5,
		-(polynomial(c, 5-9*ep2, 10, -4)+mul(3, t))/24,
		(polynomial(t, 61-252*ep2, 90, 45)+polynomial(c, 0, 298, -3))/720))
	lon := d * polynomial(d*d, 1,
		-(1+mul(2, t)+c)/6,
		(polynomial(t, 5+8*ep2, 28, 24)+polynomial(c, 0, -2, -3))/120) / cos
	p := geo.FromDegrees(lat*(180/math.Pi), mul(lon, 180/math.Pi)+float64(6*zone-183))
	return p.Move(0, 0) // across the date line
}

// mul rounds its product, which the language then forbids fusing.
func mul(a, b float64) float64 { return float64(a * b) }

// polynomial takes its coefficients from the constant up.
func polynomial(x float64, coefficients ...float64) (sum float64) {
	for i := len(coefficients) - 1; i >= 0; i-- {
		sum = mul(sum, x) + coefficients[i]
	}
	return sum
}

// sincos sums Taylor's series, which is exact enough up to 10 radians.
func sincos(x float64) (sin, cos float64) {
	for n, term := 1, 1.0; n < 50; n += 2 {
		cos += term
		term = term * x / float64(n)
		sin += term
		term = -term * x / float64(n+1)
	}
	return sin, cos
}
