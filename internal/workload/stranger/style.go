package stranger

import (
	"maps"
	"slices"
)

// span is a range of values. A seed draws one, so that two seeds of a style
// differ as two careful authors would.
type span [2]float64

// style is one author's idea of a disaster. Plain numbers are shares, from 0 to 1.
type style struct {
	kinds []kind
	// syllables makes up names, instead of drawing them from a short list.
	syllables bool
	// bulletins words reports as world.bulletin does, and puts prefixes on names.
	bulletins bool
	// listed is the share of landmarks in the gazetteer.
	listed float64

	// The map has a town for every perTown cloudlets.
	perTown     int
	townRadiusM span
	// An event is heard of at up to reach nearby cloudlets, or everywhere if reach is 0.
	reach int
	zipf  span
	// Of the events, twins lie beside another of their kind, stacked share a spot
	// with one of another kind, and wide is the share of floods that cover a district.
	twins, stacked, wide float64
	twinM                span
	// namesakes is the share of events that have the kind and name of one in another town.
	namesakes float64
	// mentions is the share of a twin's texts that name the other twin too, or only the other.
	mentions float64
	// fled is the share of reports that come from any shelter of the region, with its pin or none.
	fled float64

	noiseM span
	// Of the reports, those that state accuracy_m, and those with a coarse pin,
	// with none, and with the shelter's.
	accurate, coarse, unpinned, sheltered float64
	shelterJitterM                        float64

	// Of the reports, those with text, with the kind's tag and with a hashtag.
	worded, tagged, hashtagged float64
	// Of the texts, those that name the event, and those in Spanish, in lower case, with a typo.
	named, spanish, lowered, typos float64
	// nicknamed is the share of names that are the cloudlet's own for the event.
	// An event has a few nicknames, or one for each cloudlet if private is set.
	nicknamed float64
	private   bool
	// If many is set, it has so many nicknames, each rarer than the last, at every cloudlet.
	many int
	// loose is the share of texts that do not say what the trouble is.
	loose float64

	// Of the reports, those about nothing, about one household, and from a repeat reporter.
	chatter, households, repeats float64
}

var styles = map[string]style{
	"template": {
		kinds: stormKinds, listed: 0.6,
		perTown: 25, townRadiusM: span{2000, 4000}, reach: 40, zipf: span{0.9, 1.1},
		twins: 0.12, stacked: 0.06, wide: 0.3, twinM: span{300, 600},
		noiseM: span{25, 70}, accurate: 1, coarse: 0.05, unpinned: 0.2, sheltered: 0.13, shelterJitterM: 25,
		worded: 1, tagged: 0.7, hashtagged: 0.2, named: 0.9, spanish: 0.25, lowered: 0.1, typos: 0.08, nicknamed: 0.3,
		chatter: 0.08, households: 0.12, repeats: 0.1,
	},
	"nicknames": {
		kinds: stormKinds, syllables: true, listed: 0.3,
		perTown: 400, townRadiusM: span{4000, 7000}, reach: 25, zipf: span{0.8, 1.1},
		twins: 0.15, stacked: 0.05, twinM: span{400, 600},
		noiseM: span{60, 120}, unpinned: 0.18, sheltered: 0.15, shelterJitterM: 40,
		worded: 1, tagged: 0.4, hashtagged: 0.5, named: 0.85, spanish: 0.3, lowered: 1, typos: 0.1, nicknamed: 0.7, private: true,
		chatter: 0.12, households: 0.1, repeats: 0.2,
	},
	"tags": {
		kinds: oddKinds, syllables: true,
		perTown: 50, townRadiusM: span{3000, 6000}, zipf: span{0.7, 1.2},
		twins: 0.1, stacked: 0.08, twinM: span{250, 500},
		noiseM: span{20, 50}, accurate: 0.5, coarse: 0.03, unpinned: 0.25, sheltered: 0.05,
		worded: 0.25, tagged: 1, hashtagged: 0.9, named: 0.5, lowered: 0.5, nicknamed: 0.5,
		chatter: 0.05, households: 0.05, repeats: 0.05,
	},
	"nameless": {
		kinds: stormKinds, listed: 0.4,
		perTown: 8, townRadiusM: span{1500, 3000}, reach: 4, zipf: span{0.8, 1},
		twins: 0.05, stacked: 0.1, wide: 0.6, twinM: span{500, 600},
		noiseM: span{70, 150}, accurate: 0.8, coarse: 0.08, unpinned: 0.1, sheltered: 0.08, shelterJitterM: 10,
		worded: 1, tagged: 0.5, hashtagged: 0.03, named: 0.35, spanish: 0.15, lowered: 0.3, typos: 0.15, nicknamed: 0.2,
		chatter: 0.15, households: 0.15, repeats: 0.3,
	},
	"evacuated": {
		kinds: stormKinds, syllables: true, listed: 0.4,
		perTown: 15, townRadiusM: span{2000, 4000}, reach: 20, zipf: span{0.8, 1.1}, fled: 0.9,
		twins: 0.05, stacked: 0.05, wide: 0.2, twinM: span{400, 800},
		noiseM: span{25, 70}, accurate: 0.8, coarse: 0.05, unpinned: 0.1, sheltered: 0.05, shelterJitterM: 30,
		worded: 1, tagged: 0.3, hashtagged: 0.2, named: 0.95, spanish: 0.25, lowered: 0.3, typos: 0.08, nicknamed: 0.6, many: 30, loose: 0.2,
		chatter: 0.12, households: 0.05, repeats: 0.1,
	},
	"namesakes": {
		kinds: stormKinds, syllables: true, listed: 0.5,
		perTown: 20, townRadiusM: span{2000, 3500}, reach: 25, zipf: span{0.7, 1}, namesakes: 0.4, mentions: 0.3,
		twins: 0.3, wide: 0.1, twinM: span{700, 900},
		noiseM: span{25, 70}, accurate: 0.8, coarse: 0.05, unpinned: 0.2, sheltered: 0.15, shelterJitterM: 30,
		worded: 1, tagged: 0.5, hashtagged: 0.15, named: 0.92, spanish: 0.25, lowered: 0.2, typos: 0.08, nicknamed: 0.2,
		chatter: 0.1, households: 0.1, repeats: 0.1,
	},
	"bulletin": {
		kinds: bulletinKinds, syllables: true, bulletins: true, listed: 0.5,
		perTown: 30, townRadiusM: span{2500, 5000}, reach: 60, zipf: span{0.8, 1.1},
		twins: 0.12, stacked: 0.08, wide: 0.4, twinM: span{300, 700}, namesakes: 0.08,
		noiseM: span{30, 80}, accurate: 0.7, coarse: 0.08, unpinned: 0.15, sheltered: 0.15,
		tagged: 0.6, hashtagged: 0.25, named: 0.92, spanish: 0.3, lowered: 0.25, typos: 0.15,
		chatter: 0.1, households: 0.1, repeats: 0.1,
	},
	"reserve": {
		kinds: quakeKinds, listed: 0.45,
		perTown: 12, townRadiusM: span{1500, 5000}, reach: 15, zipf: span{0.8, 1.3},
		twins: 0.1, stacked: 0.1, wide: 0.4, twinM: span{250, 600},
		noiseM: span{30, 100}, accurate: 0.6, coarse: 0.06, unpinned: 0.17, sheltered: 0.16, shelterJitterM: 60,
		worded: 0.9, tagged: 0.55, hashtagged: 0.35, named: 0.8, spanish: 0.45, lowered: 0.5, typos: 0.12, nicknamed: 0.5,
		chatter: 0.1, households: 0.2, repeats: 0.15,
	},
}

// Styles returns the names that Options.Style may take.
func Styles() []string { return slices.Sorted(maps.Keys(styles)) }
