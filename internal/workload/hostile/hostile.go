// Package hostile makes workloads in the shapes that are hardest on the proof of
// a ranking: no threshold to prune by, nothing but ties, or weight that is spread
// evenly at some scale. The seed sets the scale, and how unevenly and how far from
// home people report, so many seeds are a search for the worst input.
package hostile

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/report"
	"crest/internal/workload"
)

// Options describe a workload. The same options give the same reports.
type Options struct {
	Shape                     string
	Seed                      uint64
	Cloudlets, ReportsPerHour int
	Start                     time.Time
	// Epoch is the length that the workload will be ranked with.
	Duration, Epoch, RoundTrip time.Duration
	Loss                       float64
}

// Shapes lists the shapes by name.
func Shapes() []string { return slices.Sorted(maps.Keys(shapes)) }

// Line is a report, and the real event that it tells of, if any.
type Line struct {
	workload.Line
	Truth string `json:"truth"`
}

// World is a fleet in a city, and what its people report.
type World struct {
	Fleet *fleet.Fleet

	o     Options
	shape shape
	// sites and pull follow the fleet. pull adds up the cloudlets' shares of those who roam.
	sites []spot
	pull  []float64
	// roaming is the share of reports that reach any cloudlet, and not the nearest.
	roaming float64
}

// spot is kilometres east and north of the city's corner.
type spot struct{ x, y float64 }

const cityKm = 30

func (s spot) location() *report.Location {
	const lat, lon, kmPerDegree = 29.6, -95.5, 111.2
	round := func(degrees float64) float64 { return math.Round(degrees*1e5) / 1e5 }
	return &report.Location{Lat: round(lat + s.y/kmPerDegree), Lon: round(lon + s.x/kmPerDegree/math.Cos(lat*math.Pi/180)), AccuracyM: 15}
}

// New draws a world.
func New(o Options) (*World, error) {
	makeShape, known := shapes[o.Shape]
	switch {
	case !known:
		return nil, fmt.Errorf("unknown hostile shape %q: use one of %s", o.Shape, strings.Join(Shapes(), ", "))
	case o.Cloudlets < 1 || o.ReportsPerHour < 1 || o.Duration <= 0 || o.Epoch <= 0:
		return nil, errors.New("the workload would be empty: give cloudlets, reports an hour, an epoch and a duration above 0")
	}
	d := dice{rand.New(rand.NewPCG(o.Seed, 1))}
	w := &World{Fleet: &fleet.Fleet{}, o: o, shape: makeShape(d), roaming: []float64{1, 0, 0.3}[o.Seed%3]}
	unevenness, total := 0.6*d.Float64(), 0.0
	for i := range o.Cloudlets {
		site := d.within(spot{}, cityKm)
		total += math.Pow(float64(i+1), -unevenness)
		w.sites, w.pull = append(w.sites, site), append(w.pull, total)
		w.Fleet.Producers = append(w.Fleet.Producers, fleet.Producer{
			ID: fmt.Sprintf("p%03d", i), Lat: site.location().Lat, Lon: site.location().Lon,
			Kbps: float64(int(64) << (i % 4)), RTTMs: float64(o.RoundTrip.Milliseconds()), Loss: o.Loss,
		})
	}
	return w, nil
}

// Lines yields the reports in order of arrival.
func (w *World) Lines() iter.Seq[Line] {
	return func(yield func(Line) bool) {
		d := dice{rand.New(rand.NewPCG(w.o.Seed, 2))}
		total := int(float64(w.o.ReportsPerHour) * w.o.Duration.Hours())
		for n := range total {
			since := time.Duration((float64(n) + 0.5) / float64(total) * float64(w.o.Duration))
			at := w.o.Start.Add(since).Truncate(time.Millisecond)
			m := moment{n: n, epoch: int(since / w.o.Epoch), through: float64(at.UnixNano()%int64(w.o.Epoch)) / float64(w.o.Epoch)}
			t := w.shape(d, m)
			line := Line{Truth: t.truth}
			line.Report = report.Report{ID: fmt.Sprint(n), Reporter: fmt.Sprintf("d%08x", d.Uint32()), Text: t.text}
			if !t.unpinned {
				line.Location = t.at.location()
			}
			line.Producer, line.Received = w.Fleet.Producers[w.hearer(d, t.at)].ID, at
			if !yield(line) {
				return
			}
		}
	}
}

// hearer returns the cloudlet that gets a report from a spot.
func (w *World) hearer(d dice, at spot) (nearest int) {
	if d.Float64() < w.roaming {
		return d.among(w.pull)
	}
	least := math.Inf(1)
	for i, site := range w.sites {
		if far := (site.x-at.x)*(site.x-at.x) + (site.y-at.y)*(site.y-at.y); far < least {
			nearest, least = i, far
		}
	}
	return nearest
}

// Write makes the workload folder dir.
func (w *World) Write(dir string) error {
	fleetJSON, err := json.Marshal(w.Fleet)
	if err = errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, workload.ReportsFile))
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	encoder := json.NewEncoder(out)
	for line := range w.Lines() {
		if err = encoder.Encode(line); err != nil {
			break
		}
	}
	return errors.Join(err, out.Flush(), file.Close(), os.WriteFile(filepath.Join(dir, workload.FleetFile), fleetJSON, 0o644))
}
