package events

import (
	"fmt"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
)

// placing gives a report its position, in one of the ways that a sender can.
type placing func(*report.Report, string, geo.Point)

var placings = map[string]placing{
	"landmark": func(r *report.Report, name string, p geo.Point) {
		lat, lon := p.Degrees()
		r.Landmark = &report.Landmark{Name: name, Lat: lat, Lon: lon}
	},
	"pin":        func(r *report.Report, _ string, p geo.Point) { r.Location = fix(p, 10) },
	"coarse pin": func(r *report.Report, _ string, p geo.Point) { r.Location = fix(p, 600) },
	"photo":      func(r *report.Report, _ string, p geo.Point) { r.PhotoLocation = fix(p, 10) },
}

func fix(p geo.Point, accuracyM float64) *report.Location {
	lat, lon := p.Degrees()
	return &report.Location{Lat: lat, Lon: lon, AccuracyM: accuracyM}
}

func collapse(reporter string, corrects uint64) report.Report {
	return report.Report{Reporter: reporter, Text: "Building collapsed", Place: "31 Birch Street", Corrects: corrects}
}

func (p placing) at(name string, where geo.Point, r report.Report) report.Report {
	p(&r, name, where)
	return r
}

func TestAnEventFollowsItsOnlyReportsCorrectedPosition(t *testing.T) {
	right := at(7000, 0)
	for first, wrongly := range placings {
		// The longer wait takes the first report out of the window.
		for _, wait := range []int{1, 8} {
			start := func(t *testing.T) *scene {
				s := newScene(t, 1)
				s.save("p0", wrongly.at("Heron Market", origin, collapse("a", 0)))
				s.wantAt(s.want(s.rank(), "building", 1)[0], 200, origin)
				s.after(wait - 1)
				return s
			}
			for second, rightly := range placings {
				t.Run(fmt.Sprint(first, " to ", second, " after ", wait), func(t *testing.T) {
					s := start(t)
					s.save("p0", rightly.at("Pelican School", right, collapse("a", 1)))
					for range 3 {
						s.wantAt(s.want(s.rank(), "building", 1)[0], 200, right)
					}
				})
			}
			t.Run(fmt.Sprint(first, " to none after ", wait), func(t *testing.T) {
				s := start(t)
				s.save("p0", collapse("a", 1))
				for range 3 {
					if e := s.want(s.rank(), "building", 1)[0]; e.Location != nil {
						t.Fatalf("it is still at %+v", e.Location)
					}
				}
			})
		}
	}
}

func TestAnEventLeavesThePinOfAWithdrawnReport(t *testing.T) {
	s := newScene(t, 1)
	wrong := s.save("p0", placings["pin"].at("", origin, collapse("a", 0)))
	s.save("p0", collapse("b", 0))
	s.wantAt(s.want(s.rank(), "building", 2)[0], 200, origin)
	s.again([]receipt{wrong}, withdraw)
	if e := s.want(s.rank(), "building", 1)[0]; e.Location != nil {
		t.Errorf("it is still at %+v", e.Location)
	}
}

func TestAnEventKeepsAPositionThatNobodyTookBack(t *testing.T) {
	for name, place := range placings {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 1)
			s.save("p0", place.at("Heron Market", origin, collapse("a", 0)))
			s.rank()
			s.save("p0", place.at("Heron Market", origin, collapse("a", 1)))
			s.after(4)
			other := s.save("p0", collapse("b", 0))
			s.after(2)
			s.save("p0", collapse("b", other.seq))
			// The last of these have only the reports that give no position.
			for range 6 {
				s.wantAt(ofKind(s.rank(), "building")[0], 200, origin)
			}
		})
	}
}

func TestAWithdrawalLeavesThePositionThatOthersGave(t *testing.T) {
	for _, witnesses := range []int{2, 5} {
		for _, late := range []int{1, 3, 8} {
			t.Run(fmt.Sprint(witnesses, " then one after ", late), func(t *testing.T) {
				s := newScene(t, 1)
				for i := range witnesses {
					s.save("p0", placings["pin"].at("", origin, collapse(fmt.Sprint("witness", i), 0)))
				}
				var last receipt
				for epoch := range 18 {
					s.save("p0", collapse("unpinned", 0))
					switch epoch {
					case late:
						last = s.save("p0", placings["pin"].at("", origin, collapse("last", 0)))
					case late + 2:
						s.again([]receipt{last}, withdraw)
					}
					s.wantAt(ofKind(s.rank(), "building")[0], 200, origin)
				}
			})
		}
	}
}

func TestAnEventLeavesAPositionThatAllItsGiversTookBack(t *testing.T) {
	s := newScene(t, 1)
	var wrong []receipt
	for _, sender := range []string{"a", "b", "c"} {
		wrong = append(wrong, s.save("p0", placings["pin"].at("", origin, collapse(sender, 0))))
	}
	s.save("p0", collapse("d", 0))
	s.wantAt(s.want(s.rank(), "building", 4)[0], 200, origin)
	s.again(wrong, withdraw)
	if e := s.want(s.rank(), "building", 1)[0]; e.Location != nil {
		t.Errorf("it is still at %+v", e.Location)
	}
}
