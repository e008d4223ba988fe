package torture

import (
	"context"
	"fmt"
	"path/filepath"

	"crest/internal/lab/history"
)

// districtK is so short that a district leaves events out, and so long that it shows some that the whole does not.
const districtK = 3

// districts parts the grid into a large district, a small one and a tiny one, and puts the cloudlets in a fourth.
func districts() []history.District {
	// corner lies between the scenes.
	corner := func(row, column float64) history.Location {
		first := scenes()[0].Location
		return history.Location{Lat: first.Lat + (row-0.5)*gridDegrees, Lon: first.Lon + (column-0.5)*gridDegrees}
	}
	return []history.District{
		{ID: "camp", SouthWest: corner(-4, 0), NorthEast: corner(0, 200), Sites: true},
		{ID: "north", SouthWest: corner(4, 0), NorthEast: corner(gridSide+1, gridSide)},
		{ID: "south", SouthWest: corner(0, 2), NorthEast: corner(4, gridSide)},
		{ID: "spit", SouthWest: corner(0, 0), NorthEast: corner(4, 2)},
	}
}

// writeDistricts writes the file of the torture's districts into a folder, and returns the flags that give them to `crest init`.
func writeDistricts(dir string) (flags []string, err error) {
	var features []any
	for _, d := range districts() {
		w, s, e, n := d.SouthWest.Lon, d.SouthWest.Lat, d.NorthEast.Lon, d.NorthEast.Lat
		features = append(features, map[string]any{
			"type": "Feature", "properties": map[string]string{"id": d.ID, "name": d.ID},
			"geometry": map[string]any{"type": "Polygon", "coordinates": [][][2]float64{{{w, s}, {e, s}, {e, n}, {w, n}, {w, s}}}},
		})
	}
	path := filepath.Join(dir, "districts.geojson")
	return []string{"--districts", path, "--district-k", fmt.Sprint(districtK)}, writeJSON(path, map[string]any{"type": "FeatureCollection", "features": features})
}

// readDistricts adds to a ranking those of its districts. It takes them from the hub's last reading of it, unless again is set.
func (r *reader) readDistricts(ctx context.Context, ranking *history.Ranking, again bool) error {
	r.mu.Lock()
	before := r.read[ranking.Edition]
	r.mu.Unlock()
	if !again && before != nil && before.PublishedAt.Equal(ranking.PublishedAt) {
		ranking.Districts = before.Districts
		return nil
	}
	for _, d := range r.record.Districts {
		var own history.Ranking
		if err := r.get(ctx, fmt.Sprintf("/v1/districts/%s/rankings/%d?revision=%d", d.ID, ranking.Epoch, ranking.Revision), &own); err != nil {
			return err
		}
		ranking.Districts = append(ranking.Districts, own)
	}
	return nil
}
