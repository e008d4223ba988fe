package rules

import (
	"math"
	"time"
)

// Every cloudlet gets each change of the catalog through the hub's one line, between the learning cut and the
// epoch's end. So a large fleet or a thin line needs a longer lead. journal/catalog-down.md has the figures.
const (
	usualFleet      = 400
	leadPerCloudlet = 20 * time.Millisecond
	mostFleetLead   = 40 * time.Second

	// RegionBytes is about what a first catalog takes without districts. Each place in a district's ranking adds placeBytes.
	RegionBytes, placeBytes = 5000, 15
	// usableBytesPerKbit allows for headers, acknowledgements and resends.
	usableBytesPerKbit = 105
	// With districts the line stands idle for this much longer, since Learn takes two more samples, and twice groups ten times the votes.
	districtsIdle = 55 * time.Second
	// A line that is not declared may have only thinKbps for each usualFleet. A first catalog then delays its ranking by about thinDelay.
	thinKbps, thinDelay = 512, 10 * time.Second
	// No lead would carry the catalog of over wideDistricts to every cloudlet. But so wide a fleet's are mostly quiet, and need none.
	// Its lead has wideLead more than usual, which is time to learn. journal/quiet-cloudlets.md has the figures.
	wideDistricts, wideLead = 100, 25 * time.Second
)

// Timing returns the settings with the lead that r's fleet needs. Only these give its learning cut.
func (r *Rules) Timing() Settings {
	s, shares := r.Settings, max(len(r.Sites)-usualFleet, 0)
	if r.Districts != nil {
		shares += len(r.Sites)
	}
	switch {
	case s.FleetLead != 0: // A frame has it already, and has neither districts nor a line.
	case len(r.Districts.All()) > wideDistricts:
		s.FleetLead = wideLead
	default:
		s.FleetLead = max(min(leadPerCloudlet*time.Duration(shares), mostFleetLead), r.timeForFirstCatalog())
	}
	return s
}

func (r *Rules) timeForFirstCatalog() time.Duration {
	bytes := int64(len(r.Sites)) * int64(RegionBytes+placeBytes*len(r.Districts.All())*r.DistrictK)
	timeAt := func(kbps int64) time.Duration {
		return min(time.Duration(bytes/usableBytesPerKbit/kbps)*time.Second, MaxEpoch)
	}
	carrying := max(timeAt(thinKbps*int64(max(len(r.Sites), usualFleet))/usualFleet)-thinDelay, 0)
	if r.HubKbps > 0 {
		carrying = max(timeAt(r.HubKbps), time.Millisecond) // so that its frame does not take it for undeclared
	}
	return carrying + min(r.idle()-usualLead, carrying)
}

// idle returns the part of the lead in which the hub's line has nothing of the catalog to carry.
func (r *Rules) idle() time.Duration {
	if r.Districts != nil {
		return usualLead + districtsIdle
	}
	return usualLead
}

// CatalogRoom returns how many bytes the hub's line takes to each of some cloudlets in the part of the lead that learning leaves.
func (r *Rules) CatalogRoom(cloudlets int) int64 {
	if r.HubKbps <= 0 || cloudlets == 0 {
		return math.MaxInt64
	}
	lead := r.Timing().Lead()
	left := lead - min(r.idle(), lead/2)
	return left.Milliseconds() * min(r.HubKbps, math.MaxInt32) * usableBytesPerKbit / 1000 / int64(cloudlets)
}
