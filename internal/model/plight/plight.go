// Package plight says how grave a life-safety call is, and why.
//
// The points are a judgement, and no medical standard. They only order the calls: none is hidden for a low score.
package plight

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"time"
)

// Signs is a set of things that make a call grave.
type Signs uint8

// The signs, the gravest first.
const (
	// Dying is for someone who is not breathing, is unconscious, or bleeds heavily.
	Dying Signs = 1 << iota
	// Fire is for fire, smoke or gas that reaches people.
	Fire
	// Water is for water that rises, or for people in it.
	Water
	Trapped
	// Hurt is for someone who is injured or ill, or needs medicine.
	Hurt
	// Frail is for someone who is a child, old, disabled or pregnant.
	Frail
	// NoDrill marks a drill's message that is real: its sender says so, or had not been told of the drill. No reader of texts gives it.
	NoDrill

	// AllSigns are those that tell of the people.
	AllSigns = NoDrill - 1
)

// The most that a Plight holds.
const (
	MostPeople  = 99_999
	MostWaterCm = 5000
)

// Plight is what is known of the people in a call. A number is 0 if it is unknown.
type Plight struct {
	Signs   Signs `json:"signs,omitempty"`
	People  int32 `json:"people,omitempty"`
	WaterCm int32 `json:"water_cm,omitempty"`
}

// With returns the graver of two accounts of one scene, in each respect.
func (p Plight) With(other Plight) Plight {
	return Plight{p.Signs | other.Signs, max(p.People, other.People), max(p.WaterCm, other.WaterCm)}
}

var signs = [...]struct {
	points int
	reason string
}{{90, "may be dying"}, {35, "fire, smoke or gas"}, {30, "in water"}, {25, "trapped"}, {20, "hurt or ill"}, {10, "young, old or frail"}}

const (
	// Each doubling of the people adds pointsPerDoubling, up to countedPeople.
	pointsPerDoubling = 12
	countedPeople     = 128
	// Water adds a point for each cmPerPoint, up to overheadCm. From wadingCm on, it is the sign Water too.
	cmPerPoint, wadingCm, overheadCm = 10, 50, 200
	// noDrillPoints put a real call before any actor's, however long that has waited.
	noDrillPoints = 300
)

func (p Plight) signs() Signs {
	if p.WaterCm >= wadingCm {
		return p.Signs | Water
	}
	return p.Signs
}

// Urgency is at most 255, but for NoDrill. The gravest sign counts in full, and each other one half.
func (p Plight) Urgency() (points int) {
	if p.Signs&NoDrill != 0 {
		points = noDrillPoints
	}
	share := 1
	for i, sign := range signs {
		if p.signs()&(1<<i) != 0 {
			points, share = points+sign.points/share, 2
		}
	}
	people := min(max(p.People, 1), countedPeople)
	return points + int(pointsPerDoubling*math.Log2(float64(people))) + int(min(p.WaterCm, overheadCm))/cmPerPoint
}

// IsGraverThan goes by the gravest sign, and then by Urgency. So one person who is not breathing comes before many who are trapped.
func (p Plight) IsGraverThan(other Plight) bool {
	return cmp.Or(bits.TrailingZeros8(uint8(other.signs()))-bits.TrailingZeros8(uint8(p.signs())), p.Urgency()-other.Urgency()) > 0
}

// Reasons gives what Urgency counts, in a commander's words.
func (p Plight) Reasons() []string {
	reasons := []string{}
	for i, sign := range signs {
		if p.signs()&(1<<i) != 0 {
			reasons = append(reasons, sign.reason)
		}
	}
	if p.People > 1 {
		reasons = append(reasons, fmt.Sprintf("%d people", p.People))
	}
	if p.WaterCm > 0 {
		reasons = append(reasons, fmt.Sprintf("water about %d cm deep", p.WaterCm))
	}
	return reasons
}

// ForWait returns the points that a wait adds: 6 after 10 minutes, 16 after an hour, and 30 from about five hours on.
// Without that end, a day's unanswered remarks would stand above every new plea.
func ForWait(wait time.Duration) int {
	const perDoubling, most, first = 6, 30, 10 * time.Minute
	return min(int(perDoubling*math.Log2(1+float64(max(wait, 0))/float64(first))), most)
}
