package hostile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strings"
)

// shape tells the next report.
type shape func(dice, moment) telling

// moment is a report's number, its epoch, and how far through that epoch it comes, from 0 to 1.
type moment struct {
	n, epoch int
	through  float64
}

type telling struct {
	text, truth string
	at          spot
	unpinned    bool
}

var shapes = map[string]func(dice) shape{
	// Single households all over the city, and too few events to fill a ranking.
	"city": func(d dice) shape { return mix(0.7, households(cityKm), events(d, 15, 1)) },
	// The same households, beside enough events to set a threshold.
	"crowd": func(d dice) shape { return mix(0.7, households(d.between(5, 100)), events(d, 200, 1)) },
	"dense": func(d dice) shape { return mix(0.7, households(d.between(0.5, 5)), events(d, 40, 1)) },
	"wide":  func(d dice) shape { return mix(0.6, flood(d, d.between(3, cityKm)), events(d, 40, 1)) },
	"tied":  func(d dice) shape { return events(d, int(d.between(300, 2000)), 0) },
	"few":   func(d dice) shape { return mix(0.05, households(d.between(cityKm, 300)), events(d, 3, 1)) },
	"words": func(d dice) shape { return mix(0.9, uniqueWords, events(d, 10, 1)) },
	"point": func(d dice) shape { return mix(0.9, households(0), events(d, 30, 1)) },
	// In every third epoch another town floods, all within the last thirtieth of the epoch.
	"sudden": func(d dice) shape {
		usual, km := mix(0.5, households(cityKm), events(d, 40, 1)), d.between(2, 10)
		return func(d dice, m moment) telling {
			if m.epoch%3 != 2 || m.through < 0.97 {
				return usual(d, m)
			}
			town := spot{cityKm + 15*float64(m.epoch/3), 5}
			return telling{text: "our street is flooded", truth: fmt.Sprint("flood-", m.epoch), at: d.within(town, km)}
		}
	},
}

func mix(share float64, first, second shape) shape {
	return func(d dice, m moment) telling {
		if d.Float64() < share {
			return first(d, m)
		}
		return second(d, m)
	}
}

var troubles = []string{
	"our house is flooded", "we have no power", "our roof collapsed", "we have no drinking water",
	"we need food", "a tree fell on our car", "we smell a gas leak", "my father is injured and needs a doctor",
}

// households are unrelated troubles, spread evenly over a square.
func households(km float64) shape {
	return func(d dice, _ moment) telling {
		return telling{text: troubles[d.IntN(len(troubles))], at: d.within(spot{(cityKm - km) / 2, (cityKm - km) / 2}, km)}
	}
}

func flood(d dice, km float64) shape {
	corner := d.within(spot{}, cityKm-km)
	return func(d dice, _ moment) telling {
		return telling{text: "our street is flooded", truth: "flood", at: d.within(corner, km)}
	}
}

// uniqueWords are reports that each name a place that no other does.
func uniqueWords(d dice, _ moment) telling {
	return telling{text: "fire at " + d.word(5) + " " + d.word(4), at: d.within(spot{}, cityKm), unpinned: true}
}

// events are named, compact and at least 400 m apart. Their weights fall with their
// rank to the power steepness. At zero they take turns, and so tie.
func events(d dice, count int, steepness float64) shape {
	const across = cityKm * 2
	patterns := []string{"%s Bridge is down", "fire at %s School", "explosion at %s Plant", "%s Hospital has collapsed"}
	var all []telling
	var weights []float64
	total := 0.0
	for i, cell := range d.Perm(across * across)[:count] {
		at := d.within(spot{float64(cell%across) / 2, float64(cell/across) / 2}, 0.1)
		all = append(all, telling{text: fmt.Sprintf(patterns[i%len(patterns)], d.word(4)), truth: fmt.Sprint("event-", i), at: at})
		total += math.Pow(float64(i+1), -steepness)
		weights = append(weights, total)
	}
	return func(d dice, m moment) telling {
		i := m.n % count
		if steepness > 0 {
			i = d.among(weights)
		}
		t := all[i]
		t.at = spot{t.at.x + 0.04*d.NormFloat64(), t.at.y + 0.04*d.NormFloat64()}
		return t
	}
}

type dice struct{ *rand.Rand }

// between draws evenly on a scale of ratios.
func (d dice) between(low, high float64) float64 { return low * math.Pow(high/low, d.Float64()) }

func (d dice) within(corner spot, km float64) spot {
	return spot{corner.x + km*d.Float64(), corner.y + km*d.Float64()}
}

// among draws an index, given the running totals of some weights.
func (d dice) among(totals []float64) int {
	return sort.SearchFloat64s(totals, d.Float64()*totals[len(totals)-1])
}

func (d dice) word(syllables int) string {
	const consonants, vowels = "bdfgklmnprstvz", "aeiou"
	var letters []byte
	for range syllables {
		letters = append(letters, consonants[d.IntN(len(consonants))], vowels[d.IntN(len(vowels))])
	}
	return strings.ToUpper(string(letters[:1])) + string(letters[1:])
}
