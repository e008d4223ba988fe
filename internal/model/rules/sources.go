package rules

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"time"

	"crest/internal/model/district"
	"crest/internal/model/fleet"
	"crest/internal/model/geo"
)

// Sources are the files and flags that the first rules are made from.
type Sources struct {
	// RulesFile replaces the built-in rules file. It and PlacesFile may be empty.
	RulesFile, PlacesFile string
	// Fleet gives the sites, and may be nil. A producer at 0, 0 has no site.
	Fleet *fleet.Fleet
	Epoch time.Duration
	// Window is a number of epochs, or "all".
	Window string
	K      int
	// DistrictsFile is GeoJSON, and may be empty.
	DistrictsFile string
	DistrictK     int
}

// Assemble reads the sources and returns valid rules.
func (s Sources) Assemble() (*Rules, error) {
	r, err := readRulesFile(s.RulesFile)
	if err != nil {
		return nil, err
	}
	if s.Epoch%time.Millisecond != 0 {
		return nil, fmt.Errorf("the epoch is %v: use a whole number of milliseconds", s.Epoch)
	}
	r.Settings.EpochMs, r.Settings.K = s.Epoch.Milliseconds(), s.K
	if r.Settings.Window, err = parseWindow(s.Window); err != nil {
		return nil, err
	}
	if r.Places, err = readPlacesFile(s.PlacesFile); err != nil {
		return nil, err
	}
	if r.Sites, err = sitesOf(s.Fleet); err != nil {
		return nil, err
	}
	if s.Fleet != nil {
		r.HubKbps = int64(math.Ceil(s.Fleet.HubKbps()))
	}
	if err := CheckReach(r.Places, r.Sites); err != nil {
		return nil, fmt.Errorf("%s: %w", s.PlacesFile, err)
	}
	if s.DistrictsFile != "" {
		if r.Districts, err = district.Read(s.DistrictsFile); err != nil {
			return nil, err
		}
		if err := CheckDistricts(r.Districts, r.Sites); err != nil {
			return nil, fmt.Errorf("%s: %w", s.DistrictsFile, err)
		}
		r.DistrictK = s.DistrictK
	}
	if err := r.Validate(); err != nil {
		return nil, err
	}
	return r, nil
}

func parseWindow(text string) (int, error) {
	if text == "all" {
		return WindowAll, nil
	}
	window, err := strconv.Atoi(text)
	if err != nil || window < 1 {
		return 0, badWindow(text)
	}
	return window, nil
}

func readRulesFile(path string) (*Rules, error) {
	if path == "" {
		return Default(), nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the rules file: %w", err)
	}
	settings, lexicon, err := ParseFile(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Rules{Settings: settings, Lexicon: lexicon}, nil
}

func readPlacesFile(path string) ([]Place, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the places: %w", err)
	}
	defer file.Close()
	places, err := ReadPlaces(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return places, nil
}

func sitesOf(f *fleet.Fleet) (map[string]geo.Point, error) {
	if f == nil {
		return nil, nil
	}
	sites := map[string]geo.Point{}
	for _, p := range f.Producers {
		if !geo.OnEarth(p.Lat, p.Lon) {
			return nil, fmt.Errorf("producer %q: %w", p.ID, offMap(p.Lat, p.Lon))
		}
		if p.Lat != 0 || p.Lon != 0 {
			sites[p.ID] = geo.FromDegrees(p.Lat, p.Lon)
		}
	}
	return sites, nil
}
