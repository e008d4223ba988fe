// Package geo is map arithmetic in integers, so that every processor reaches
// the same decision about the same two points.
package geo

import "math"

const (
	// UnitsPerDegree is the resolution of a Point: one unit is about 1.1 m.
	UnitsPerDegree = 100_000

	metresPerDegree = 111_195
	halfTurn        = 180 * UnitsPerDegree
	cosOne          = 1 << 16
)

// Point is a position in units of 1/UnitsPerDegree degrees.
type Point struct {
	Lat int32 `json:"lat_e5"`
	Lon int32 `json:"lon_e5"`
}

// FromDegrees rounds a position to the nearest Point.
func FromDegrees(lat, lon float64) Point {
	return Point{int32(math.Round(lat * UnitsPerDegree)), int32(math.Round(lon * UnitsPerDegree))}
}

// OnEarth reports whether lat and lon, in degrees, are a position.
func OnEarth(lat, lon float64) bool {
	return lat >= -90 && lat <= 90 && lon >= -180 && lon <= 180
}

// Degrees returns p in degrees.
func (p Point) Degrees() (lat, lon float64) {
	return float64(p.Lat) / UnitsPerDegree, float64(p.Lon) / UnitsPerDegree
}

// Offset returns how many metres q lies east and north of p. It treats the
// earth as flat between them, which is within 1% up to several hundred km.
func (p Point) Offset(q Point) (east, north int64) {
	lon := wrap(int64(q.Lon) - int64(p.Lon))
	east = lon * cos((int64(p.Lat)+int64(q.Lat))/2) / cosOne * metresPerDegree / UnitsPerDegree
	north = (int64(q.Lat) - int64(p.Lat)) * metresPerDegree / UnitsPerDegree
	return east, north
}

// Move returns the point that lies the given metres east and north of p.
func (p Point) Move(east, north int64) Point {
	lat := min(max(int64(p.Lat)+north*UnitsPerDegree/metresPerDegree, -halfTurn/2), halfTurn/2)
	lon := east * UnitsPerDegree / metresPerDegree * cosOne / max(cos((int64(p.Lat)+lat)/2), 1)
	return Point{int32(lat), int32(wrap((int64(p.Lon) + lon) % (2 * halfTurn)))}
}

// DistanceSquared returns the square of the metres between p and q.
func (p Point) DistanceSquared(q Point) int64 {
	east, north := p.Offset(q)
	return east*east + north*north
}

// Distance returns the metres between p and q.
func (p Point) Distance(q Point) int64 {
	return Sqrt(p.DistanceSquared(q))
}

// Sqrt returns the square root of n, rounded down. IEEE 754 defines the result
// of a square root exactly, so it is the same on every processor.
func Sqrt(n int64) int64 {
	return int64(math.Sqrt(float64(n)))
}

func wrap(lon int64) int64 {
	switch {
	case lon > halfTurn:
		return lon - 2*halfTurn
	case lon < -halfTurn:
		return lon + 2*halfTurn
	}
	return lon
}

// cos returns cosOne times the cosine of a latitude. Every distance needs one, and a table saves its division.
func cos(lat int64) int64 {
	return int64(cosines[min(max(lat, -lat)/cosStep, int64(len(cosines)-1))])
}

// cosStep is the latitude between two cosines.
const cosStep = 1000

// cosines are by Bhaskara's rational approximation, whose error is below 0.002.
var cosines = func() (table [halfTurn/2/cosStep + 1]int32) {
	const half = halfTurn / cosStep
	for x := range int64(len(table)) {
		table[x] = int32(cosOne * (half*half - 4*x*x) / (half*half + x*x))
	}
	return table
}()
