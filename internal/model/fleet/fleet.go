// Package fleet describes the cloudlets of a deployment, as fleet.json lists them.
package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"crest/internal/base/jsonfile"
)

// Fleet is the content of fleet.json.
type Fleet struct {
	Producers  []Producer      `json:"producers"`
	Uplinks    []Terminal      `json:"uplinks,omitempty"`
	HubLine    *HubLine        `json:"hub_line,omitempty"`
	Neighbours []Neighbourhood `json:"neighbours,omitempty"`
	// Ignored names the producers' fields that mean nothing to crest, and may be mistyped.
	Ignored []string `json:"-"`
}

// Read reads and validates a fleet.json, or a table of cloudlets if the file has the ending of one.
func Read(path string) (*Fleet, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the fleet: %w", err)
	}
	if !slices.Contains([]string{".csv", ".tsv", ".txt", ".xlsx"}, strings.ToLower(filepath.Ext(path))) || bytes.HasPrefix(bytes.TrimSpace(jsonfile.Trim(data)), []byte("{")) {
		return parse(path, data)
	}
	f, err := parseSheet(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

func parse(path string, data []byte) (*Fleet, error) {
	var written struct {
		Producers []struct {
			Producer
			Lat *float64 `json:"lat"`
			Lon *float64 `json:"lon"`
			// A program that works a budget out may write 12000.0 or 1.2e4.
			BudgetBytes float64 `json:"budget_bytes"`
			DailyBytes  float64 `json:"daily_bytes"`
		} `json:"producers"`
		Uplinks []struct {
			Terminal
			BudgetBytes float64 `json:"budget_bytes"`
		} `json:"uplinks"`
		HubLine    *HubLine        `json:"hub_line"`
		Neighbours []Neighbourhood `json:"neighbours"`
	}
	if err := jsonfile.Decode(path, data, &written); err != nil {
		return nil, fmt.Errorf(`%w; a fleet looks like {"producers": [{"id": "p1", "lat": 29.3, "lon": -89.9, "kbps": 128}]}`, err)
	}
	f := &Fleet{HubLine: written.HubLine, Neighbours: written.Neighbours, Ignored: ignoredFields(data)}
	for _, w := range written.Uplinks {
		w.Terminal.BudgetBytes = wholeBytes(w.BudgetBytes)
		f.Uplinks = append(f.Uplinks, w.Terminal)
	}
	for i, w := range written.Producers {
		if err := w.SetSite(w.Lat, w.Lon); err != nil {
			return nil, fmt.Errorf("%s: producer %d (%q): %w", path, i+1, w.ID, err)
		}
		w.Producer.BudgetBytes, w.Producer.DailyBytes = wholeBytes(w.BudgetBytes), wholeBytes(w.DailyBytes)
		f.Producers = append(f.Producers, w.Producer)
	}
	if err := f.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

// wholeBytes rounds a limit down, but never to the zero that stands for none.
func wholeBytes(limit float64) int64 {
	const most = 1 << 53
	if limit > 0 {
		return int64(min(max(limit, 1), most))
	}
	return int64(math.Floor(max(limit, -most)))
}

func ignoredFields(data []byte) []string {
	var raw struct{ Producers []map[string]json.RawMessage }
	_ = json.Unmarshal(jsonfile.Trim(data), &raw) // it has been decoded once already
	known, ignored := jsonfile.Fields(reflect.TypeFor[Producer]()), map[string]bool{}
	for _, fields := range raw.Producers {
		for name := range fields {
			if known[strings.ToLower(name)] == nil {
				ignored[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(ignored))
}

func (f *Fleet) validate() error {
	if len(f.Producers) == 0 {
		return errors.New(`no cloudlets; list at least one under "producers"`)
	}
	// IDs that differ only in case would share a folder on some file systems.
	first := make(map[string]int, len(f.Producers))
	for i, p := range f.Producers {
		if err := p.Validate(); err != nil {
			return fmt.Errorf("producer %d (%q): %w", i+1, p.ID, err)
		}
		id := strings.ToLower(p.ID)
		if j, seen := first[id]; seen {
			return fmt.Errorf("producer %d (%q): duplicate of the id of producer %d; give each its own, differing in more than case", i+1, p.ID, j+1)
		}
		first[id] = i
	}
	return cmp.Or(f.validateLines(), f.validateNeighbours(), f.validatePosts())
}
