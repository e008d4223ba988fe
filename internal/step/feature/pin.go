package feature

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/report"
)

// precisions are the values that PrecisionM takes, so that it travels in a byte.
var precisions = []int32{
	5, 10, 15, 20, 25, 30, 40, 50, 65, 80, 100, 125, 150, 200, 250, 300, 400, 500, 650, 800,
	1000, 1250, 1500, 2000, 2500, 3000, 4000, 5000, 6500, 8000, 10_000, 15_000, 25_000, 50_000, 100_000,
	125_000, 150_000, 200_000, 300_000, 500_000, 1_000_000, 2_000_000, 5_000_000, 20_000_000,
}

// defaultAccuracyM is assumed of a phone that states none.
const defaultAccuracyM = 50

// precisionCode returns the index of the first precision that is at least metres.
func precisionCode(metres int32) int {
	code, _ := slices.BinarySearch(precisions, metres)
	return min(code, len(precisions)-1)
}

func quantise(metres int32) int32 { return precisions[precisionCode(metres)] }

// accuracyM returns the likely error of a pin that lies at a point.
func accuracyM(pin *report.Location, at geo.Point) int32 {
	if pin.AccuracyM > 0 {
		return max(1, int32(min(pin.AccuracyM, float64(precisions[len(precisions)-1]))))
	}
	return max(defaultAccuracyM, roundingM(at))
}

// Rounded reports whether f's pin is coarse only because it has few decimals.
// Such a pin may have been blurred, or typed in by someone who meant that point.
func (f *Features) Rounded() bool { return f.Source == Pin && f.PrecisionM == roundingM(f.Place) }

// RoughM returns how far from f's coarse pin its event may be. Round coordinates
// may be those of the next cell.
func (f *Features) RoughM() int64 {
	if f.Rounded() {
		return int64(f.PrecisionM) * 16 / 5
	}
	return int64(f.PrecisionM) * 3 / 2
}

// Exact returns f with its place taken at face value, as a good pin.
func (f Features) Exact() Features {
	f.Source, f.PrecisionM = Pin, defaultAccuracyM
	return f
}

// roundingM returns the error implied by coordinates that have few decimals.
func roundingM(p geo.Point) int32 {
	for step := int32(geo.UnitsPerDegree); step >= geo.UnitsPerDegree/100; step /= 10 {
		if p.Lat%step == 0 && p.Lon%step == 0 {
			return step / 2
		}
	}
	return 0
}

// Unpinned returns f as if it had no pin: at the listed place that it names, or else nowhere.
func (f Features) Unpinned() Features {
	f.Source, f.Place, f.PrecisionM, f.Meant, f.InTown, f.Wording = Nowhere, geo.Point{}, 0, false, false, Unworded
	if i := slices.IndexFunc(f.Phrases, func(p *Phrase) bool { return p.ExtentM > 0 }); i >= 0 {
		f.place(Gazetteer, spot{at: f.Phrases[i].At, precisionM: f.Phrases[i].ExtentM})
	}
	return f
}

// Belied reports whether f has a device's pin, and names a listed place that is not there.
// One such report may mean a namesake. Several on one exact point show that to be a default.
func (f *Features) Belied() bool {
	named := f.Unpinned()
	return f.Source == Pin && !f.Meant && named.Source == Gazetteer && f.Place.Distance(named.Place) > int64(coarser*(named.PrecisionM+f.PrecisionM))
}
