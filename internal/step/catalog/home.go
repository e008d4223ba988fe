package catalog

import (
	"fmt"
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// NoHome stands for the district of an event that has none.
const NoHome = -1

// offshoreM is how far outside every district a point may lie and still belong to the nearest, as a pier or a boat does.
const offshoreM = 10_000

// HomeAt returns the index of the district that a point belongs to, or NoHome.
func HomeAt(r *rules.Rules, p geo.Point) int {
	if home, found := r.Districts.Nearest(p, offshoreM); found {
		return home
	}
	return NoHome
}

// HomeOf returns the district of an event: that of its centre. If it has no
// position, or lies outside them all, it is the one whose cloudlets hear most of it.
func HomeOf(r *rules.Rules, shape []Disc, witnesses map[string]int64) int {
	if r.Districts == nil {
		return NoHome
	}
	if len(shape) > 0 {
		if home := HomeAt(r, Outline(shape).Centre); home != NoHome {
			return home
		}
	}
	heard := make([]int64, len(r.Districts.All()))
	for witness, score := range witnesses {
		if site := siteOf(r, witness); site != nil {
			if home := HomeAt(r, *site); home != NoHome {
				heard[home] += score
			}
		}
	}
	if most := slices.Max(heard); most > 0 {
		return slices.Index(heard, most)
	}
	return NoHome
}

// Witness returns the key in Witnesses for the reports that a cloudlet counts, and that were taken at formerSite, unless that is nil.
func Witness(cloudlet string, formerSite *geo.Point) string {
	if formerSite == nil {
		return cloudlet
	}
	return fmt.Sprintf("%s%s%d %d", cloudlet, takenAt, formerSite.Lat, formerSite.Lon)
}

// takenAt is in no cloudlet's ID.
const takenAt = " at "

// CloudletOf returns the cloudlet that counts a witness's reports.
func CloudletOf(witness string) string {
	cloudlet, _, _ := strings.Cut(witness, takenAt)
	return cloudlet
}

func siteOf(r *rules.Rules, witness string) *geo.Point {
	cloudlet, place, elsewhere := strings.Cut(witness, takenAt)
	if !elsewhere {
		return r.Site(cloudlet)
	}
	var site geo.Point
	_, _ = fmt.Sscan(place, &site.Lat, &site.Lon) // Witness wrote it.
	return &site
}

// Home returns the district that an event's description gives.
func (by Describer) Home(id ID) int {
	own := by.overlay.seat(id)
	if own == nil || by.rules.Districts == nil {
		return NoHome
	}
	shape := own.Shape
	if len(shape) == 0 {
		e, _ := by.overlay.ruled(id)
		shape = e.Shape[:min(1, len(e.Shape))]
	}
	return HomeOf(by.rules, shape, own.heardBy())
}

// ForgetWitnesses is for an event that has faded. It waits for no cloudlet, but stays in its district.
func (e *Event) ForgetWitnesses() { e.Witnesses, e.LastHeard = nil, e.heardBy() }

func (e *Event) heardBy() map[string]int64 {
	if len(e.Witnesses) == 0 {
		return e.LastHeard
	}
	return e.Witnesses
}
