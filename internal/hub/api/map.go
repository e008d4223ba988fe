package api

import (
	"math"
	"net/http"
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"

	"crest/internal/hub/redact"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// geography is what the board's map shows beside the events.
type geography struct {
	Cloudlets []site `json:"cloudlets"`
	Places    []site `json:"places"`
	// Names has those of the cloudlets that have one, by ID.
	Names   map[string]string `json:"names"`
	Basemap bool              `json:"basemap"`
	// Kinds are those that the rules know.
	Kinds []string `json:"kinds"`
}

type site struct {
	Name string  `json:"name"`
	Lat  float64 `json:"lat"`
	Lon  float64 `json:"lon"`
	// District is a cloudlet's, if the cluster has any.
	District string `json:"district,omitempty"`
}

func siteAt(name string, at geo.Point) site {
	lat, lon := at.Degrees()
	return site{Name: name, Lat: lat, Lon: lon}
}

// mapKey tells one geography from another: the rules hold the positions, and the fleet only grows.
type mapKey struct {
	rules    *rules.Rules
	names    uint64
	redacted bool
}

func (s *server) getMap(w http.ResponseWriter, r *http.Request) error {
	newest, _ := s.Ledger.NewestRules()
	names := xxhash.New()
	for _, member := range s.Ledger.Fleet() {
		_, _ = names.WriteString(member.Name + "\n") // it takes everything
	}
	key := mapKey{newest, names.Sum64(), redacted(r)}
	encode := sync.OnceValues(func() (*body, error) {
		data, err := encodeJSON(s.geography(key))
		return newBody(data), err
	})
	if kept, ok, _ := s.maps.PeekOrAdd(key, encode); ok {
		encode = kept
	}
	body, err := encode()
	if err != nil {
		return err
	}
	body.serve(w, r, jsonType)
	return nil
}

func (s *server) geography(key mapKey) geography {
	g := geography{Cloudlets: []site{}, Places: []site{}, Names: map[string]string{}, Basemap: s.Basemap != "", Kinds: kindNames(key.rules)}
	for _, member := range s.Ledger.Fleet() {
		if member.Name != "" {
			g.Names[member.ID] = member.Name
		}
		if member.Site != nil {
			cloudlet := siteAt(member.ID, *member.Site)
			cloudlet.District = key.rules.Districts.HomeOf(*member.Site)
			g.Cloudlets = append(g.Cloudlets, cloudlet)
		}
	}
	places := key.rules.Gazetteer()
	for _, n := range thinned(places) {
		shown := siteAt(places.Name(n), places.At(n))
		if key.redacted { // a commander may have added somebody's house
			shown = site{Name: redact.Text(shown.Name), Lat: redact.Degrees(shown.Lat), Lon: redact.Degrees(shown.Lon)}
		}
		g.Places = append(g.Places, shown)
	}
	return g
}

// mostPlaces is far more than a map has room to label.
const mostPlaces = 4000

// thinned keeps the first place of each cell, of the finest grid that leaves at most mostPlaces.
func thinned(g *rules.Gazetteer) []int {
	places := make([]int, g.Len())
	for n := range places {
		places[n] = n
	}
	for cell := 0.001; len(places) > mostPlaces; cell *= 2 {
		taken := map[[2]float64]bool{}
		kept := places[:0]
		for _, p := range places {
			lat, lon := g.At(p).Degrees()
			if key := [2]float64{math.Floor(lat / cell), math.Floor(lon / cell)}; !taken[key] {
				taken[key], kept = true, append(kept, p)
			}
		}
		places = kept
	}
	return places
}

// getBasemap serves the PMTiles file, of which a board asks for the ranges that it needs.
func (s *server) getBasemap(w http.ResponseWriter, r *http.Request) error {
	if s.Basemap == "" {
		return surelyNotFound(`this hub has no basemap; name a PMTiles file as "basemap" in its settings`)
	}
	file, err := os.Open(s.Basemap)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/vnd.pmtiles")
	http.ServeContent(w, r, "", info.ModTime(), file)
	return nil
}
