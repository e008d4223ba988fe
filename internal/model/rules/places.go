package rules

import (
	"fmt"
	"io"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/geo"
	"crest/internal/model/reportfile"
)

var placeColumns = table.Schema{
	Fields: []table.Field{
		{Name: "name", Synonyms: "placename place landmark nombre lugar nom lieu locality town city"},
		{Name: "aliases", Synonyms: "alias othernames alternatenames alternativenames nicknames aka"},
		table.Lat,
		table.Lon,
	},
	Needs:  [][]string{{"name"}, {"lat"}, {"lon"}},
	Remedy: "give the file the header name,aliases,lat,lon",
}

// ReadPlaces reads a gazetteer in any form that package table takes. It has
// the columns name, lat, lon and, if there are any, aliases, which are separated
// by "|". A bad row refuses the file, since a gazetteer is replaced whole.
func ReadPlaces(r io.Reader) ([]Place, error) {
	file, err := table.NewReader(r, placeColumns)
	if err != nil {
		return nil, err
	}
	var places []Place
	for row := range file.Rows() {
		place, err := parsePlace(row)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", row.At, err)
		}
		places = append(places, place)
	}
	return places, file.Err()
}

func parsePlace(row table.Row) (Place, error) {
	if row.Err != nil {
		return Place{}, row.Err
	}
	name, aliases, latCell, lonCell := row.Cells[0], row.Cells[1], row.Cells[2], row.Cells[3]
	lat, latOK := reportfile.Degrees(latCell.Text)
	lon, lonOK := reportfile.Degrees(lonCell.Text)
	if !latOK || !lonOK {
		return Place{}, fmt.Errorf("%.40q, %.40q is not a position: give lat and lon in degrees, such as 29.31, -89.92", latCell.Text, lonCell.Text)
	}
	if !geo.OnEarth(lat, lon) {
		return Place{}, offMap(lat, lon)
	}
	place := Place{Name: singleSpaced(name.Text), At: geo.FromDegrees(lat, lon)}
	for _, alias := range append(aliases.List, strings.Split(aliases.Text, "|")...) {
		if alias = singleSpaced(alias); !table.Missing(alias) {
			place.Aliases = append(place.Aliases, alias)
		}
	}
	return place, place.validate()
}

// singleSpaced also replaces the no-break spaces of names copied from the web.
func singleSpaced(name string) string { return strings.Join(strings.Fields(name), " ") }
