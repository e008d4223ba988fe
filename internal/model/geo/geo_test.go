package geo

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func haversine(p, q Point) float64 {
	const radius, radians = 6_371_000, math.Pi / 180
	lat1, lon1 := p.Degrees()
	lat2, lon2 := q.Degrees()
	square := func(x float64) float64 { return x * x }
	h := square(math.Sin((lat2-lat1)*radians/2)) + math.Cos(lat1*radians)*math.Cos(lat2*radians)*square(math.Sin((lon2-lon1)*radians/2))
	return 2 * radius * math.Asin(math.Sqrt(h))
}

func TestMoveAndDistanceAgreeWithTheGlobe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := FromDegrees(rapid.Float64Range(-65, 65).Draw(t, "lat"), rapid.SampledFrom([]float64{-180, -89.9, 0, 179.99}).Draw(t, "lon"))
		east, north := rapid.Int64Range(-200_000, 200_000).Draw(t, "east"), rapid.Int64Range(-200_000, 200_000).Draw(t, "north")
		q := p.Move(east, north)
		want := haversine(p, q)
		for name, got := range map[string]float64{"Distance": float64(p.Distance(q)), "Move": math.Hypot(float64(east), float64(north))} {
			if math.Abs(got-want) > want/100+4 {
				t.Fatalf("%s gives %.0f m, and the globe %.0f m", name, got, want)
			}
		}
		if !OnEarth(q.Degrees()) || p.Distance(q) != q.Distance(p) {
			t.Fatalf("%v is off the earth, or nearer one way than the other", q)
		}
	})
}
