package rules

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"crest/internal/geo"
)

// ReadPlaces reads a gazetteer in CSV. The header names the columns name, lat,
// lon and, if there are any, aliases, which are separated by "|".
func ReadPlaces(r io.Reader) ([]Place, error) {
	table := csv.NewReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	header, err := table.Read()
	if err != nil {
		return nil, fmt.Errorf("read the header name,aliases,lat,lon: %w", err)
	}
	for i, column := range header {
		header[i] = strings.ToLower(strings.TrimSpace(column))
	}
	for _, column := range []string{"name", "lat", "lon"} {
		if !slices.Contains(header, column) {
			return nil, fmt.Errorf("there is no column %s: make the first line name,aliases,lat,lon", column)
		}
	}
	var places []Place
	for {
		row, err := table.Read()
		if errors.Is(err, io.EOF) {
			return places, nil
		}
		if err != nil {
			return nil, fmt.Errorf("%w: give each row the header's columns, and quote a name that has a comma", err)
		}
		place, err := parsePlace(func(column string) string {
			if i := slices.Index(header, column); i >= 0 {
				return strings.TrimSpace(row[i])
			}
			return ""
		})
		if err != nil {
			line, _ := table.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		places = append(places, place)
	}
}

func parsePlace(cell func(column string) string) (Place, error) {
	lat, latErr := strconv.ParseFloat(cell("lat"), 64)
	lon, lonErr := strconv.ParseFloat(cell("lon"), 64)
	if latErr != nil || lonErr != nil {
		return Place{}, fmt.Errorf("%.40q, %.40q is not a position: give lat and lon in decimal degrees, such as 29.31, -89.92", cell("lat"), cell("lon"))
	}
	if !geo.OnEarth(lat, lon) {
		return Place{}, offMap(lat, lon)
	}
	place := Place{Name: cell("name"), At: geo.FromDegrees(lat, lon)}
	for alias := range strings.SplitSeq(cell("aliases"), "|") {
		if alias = strings.TrimSpace(alias); alias != "" {
			place.Aliases = append(place.Aliases, alias)
		}
	}
	return place, place.validate()
}
