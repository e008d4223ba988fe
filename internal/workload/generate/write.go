package generate

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"crest/internal/workload"
)

// Write makes a workload folder, replacing any workload in dir.
func Write(dir string, o Options) error {
	w, err := New(o)
	if err != nil {
		return err
	}
	if err := w.WriteSetting(dir); err != nil {
		return err
	}
	return writeFile(filepath.Join(dir, workload.ReportsFile), func(reports io.Writer) error {
		path := filepath.Join(dir, workload.FactsFile)
		if o.Phase == "" {
			return errors.Join(os.RemoveAll(path), w.writeReports(reports, io.Discard))
		}
		return writeFile(path, func(facts io.Writer) error { return w.writeReports(reports, facts) })
	})
}

// WriteSetting writes every file of the folder but the reports, for a caller
// that streams those.
func (w *Workload) WriteSetting(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return errors.Join(
		writeFile(filepath.Join(dir, workload.FleetFile), indented(w.Fleet)),
		writeFile(filepath.Join(dir, workload.FaultsFile), indented(w.Faults)),
		writeFile(filepath.Join(dir, workload.PlacesFile), w.writePlaces),
		w.writeDistricts(filepath.Join(dir, workload.DistrictsFile)),
	)
}

func (w *Workload) writeDistricts(path string) error {
	if w.land.Districts == 0 {
		return os.RemoveAll(path)
	}
	return writeFile(path, func(out io.Writer) error { return json.NewEncoder(out).Encode(w.land.districts()) })
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func indented(value any) func(io.Writer) error {
	return func(out io.Writer) error {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", " ")
		return encoder.Encode(value)
	}
}

func (w *Workload) writeReports(out, facts io.Writer) error {
	type encoded struct {
		lines, facts bytes.Buffer
		err          error
	}
	encode := func(i int) *encoded {
		reports, e := w.land.slice(i), new(encoded)
		e.lines.Grow(320 * len(reports))
		encoder, factsEncoder := json.NewEncoder(&e.lines), json.NewEncoder(&e.facts)
		encoder.SetEscapeHTML(false)
		for n := 0; n < len(reports) && e.err == nil; n++ {
			e.err = encoder.Encode(&reports[n])
			if reports[n].Facts != nil {
				e.err = errors.Join(e.err, factsEncoder.Encode(reports[n].Facts))
			}
		}
		return e
	}
	for e := range inOrder(w.land.sliceCount(), encode) {
		if e.err != nil {
			return e.err
		}
		if _, err := e.lines.WriteTo(out); err != nil {
			return err
		}
		if _, err := e.facts.WriteTo(facts); err != nil {
			return err
		}
	}
	return nil
}

// writePlaces lists most towns and some landmarks, a little off their true
// positions, and never by a nickname.
func (w *Workload) writePlaces(out io.Writer) error {
	r := w.land
	d := newDice(keyGazetteer, r.Seed)
	rows := [][]string{{"name", "aliases", "lat", "lon"}}
	add := func(name, alias string, at xy) {
		lat, lon := r.degrees(at)
		rows = append(rows, []string{name, alias, strconv.FormatFloat(lat, 'f', -1, 64), strconv.FormatFloat(lon, 'f', -1, 64)})
	}
	for _, t := range r.towns.items {
		if !t.unlisted {
			add(t.name, "", t.centre)
		}
	}
	// The order of the landmarks would give away the order of the events.
	for _, i := range d.Perm(len(r.landmarks)) {
		switch p := r.landmarks[i]; {
		case p.listed == 2 && p.name[0] != p.name[1]:
			add(p.name[0], p.name[1], p.at.plus(d.scatter(25)))
		case p.listed > 0:
			add(p.name[0], "", p.at.plus(d.scatter(25)))
		}
	}
	return csv.NewWriter(out).WriteAll(rows)
}
