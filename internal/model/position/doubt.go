package position

import (
	"math"

	"crest/internal/model/geo"
)

// ReachM is how far from a cloudlet the scene of one of its reports may be.
const ReachM = 300_000

// Doubt is why a pin cannot be the scene as it stands.
type Doubt uint8

// The doubts.
const (
	None Doubt = iota
	Far
	Swapped
	OffEarth
)

// String returns the warning for a receipt.
func (d Doubt) String() string {
	return [...]string{
		None:     "",
		Far:      "the position is too far away to be the scene, so it is not used; name the place, or give the position of the scene",
		Swapped:  "the position has its latitude and longitude swapped, or a wrong sign; it was corrected, and yields to a place that the report names",
		OffEarth: "the position is not on earth, so it is not used; give lat from -90 to 90 and lon from -180 to 180, or name the place",
	}[d]
}

// Mend returns the point that a pin means, and what is wrong with it as given. It
// undoes a swap or a wrong sign if only that brings the pin within reach of site,
// which may be nil. A pin that is Far is returned as it is.
func Mend(lat, lon float64, site *geo.Point) (geo.Point, Doubt) {
	if geo.OnEarth(lat, lon) && (site == nil || inReach(geo.FromDegrees(lat, lon), site)) {
		return geo.FromDegrees(lat, lon), None
	}
	// Some receivers count longitude east, up to 360.
	if geo.OnEarth(lat, lon-360) && lon > 180 && inReach(geo.FromDegrees(lat, lon-360), site) {
		return geo.FromDegrees(lat, lon-360), None
	}
	if site == nil && geo.OnEarth(lon, lat) {
		return geo.FromDegrees(lon, lat), Swapped
	}
	if site != nil {
		for _, p := range [...][2]float64{{lon, lat}, {lat, lon}} {
			lat, lon := math.Copysign(p[0], float64(site.Lat)), math.Copysign(p[1], float64(site.Lon))
			if geo.OnEarth(lat, lon) && site.Distance(geo.FromDegrees(lat, lon)) <= ReachM {
				return geo.FromDegrees(lat, lon), Swapped
			}
		}
	}
	if !geo.OnEarth(lat, lon) {
		return geo.Point{}, OffEarth
	}
	return geo.FromDegrees(lat, lon), Far
}

func inReach(p geo.Point, site *geo.Point) bool { return site != nil && site.Distance(p) <= ReachM }
