package rules

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/model/reportfile"
)

// The positions of a gazetteer's fields in a row.
const (
	nameField = iota
	townField
	aliasesField
	latField
	lonField
)

// regionName matches the name of a column for the region that a place lies in.
var regionName = regexp.MustCompile(`^((name|nombre|nom) (of|del?|du) (the |la )?)?(sub ?)?(provinc\w+|region|district|distrito|depart\w+|municip\w+|commune|capital|adm(in)? ?\d?)( name)?$`)

// namesAPlace matches a column that can only hold a place's own name. "Coordinator Name" may be anybody's.
var namesAPlace = regexp.MustCompile(`^(name|place|landmark|nombre|lugar|nom|lieu)$|` +
	`^(properties|attributes|tags) name$|\b(place|landmark|feature|facility|site|location|building|poi|shelter|school|hospital|church|bridge|station|park|lugar|lieu|ascii|official|common|full|geo)s? ?name$|` +
	`^(name|nombre|nom) (of|del?|du) (the |la )?(place|landmark|facility|site|shelter|school|lugar|sitio|refugio|albergue|lieu)$`)

// geoNamesAliases is the column in which GeoNames parts names with commas.
const geoNamesAliases = "alternatenames"

const placesRemedy = "give the file the header name,aliases,lat,lon"

var placeColumns = table.Schema{
	Fields: []table.Field{
		nameField: {Name: "name", Synonyms: "placename featurename place landmark nombre lugar nom lieu", Like: regexp.MustCompile(`\bname$|^(name|nombre|nom) (of|del?|du)\b`),
			Unlike: regexp.MustCompile(`\b(contact|owner|manager|user|city|town|county|parish|state|country|street|alt|alternate|other)\b`)},
		townField: {Name: "town", Synonyms: "locality city cityname townname"},
		aliasesField: {Name: "aliases", Synonyms: "alias altname othernames alternatenames alternativenames nicknames aka",
			Like: regexp.MustCompile(`\b(alias(es)?|aka|nicknames?|(alt|alternate|alternative|other) names?) ?\d*$`)},
		latField: withSynonyms(table.Lat, "intptlat primlatdec"),
		lonField: withSynonyms(table.Lon, "intptlong intptlon primlongdec"),
	},
	Needs:      [][]string{{"name", "town"}, {"lat"}, {"lon"}},
	Remedy:     placesRemedy,
	ChoosePart: "give each sheet of places the same header, or save the one with the places as a file of its own",
	Matters:    table.MayBeDegrees,
}

// withSynonyms adds the names that the US Census Bureau's gazetteers and GNIS have for a coordinate.
func withSynonyms(f table.Field, names string) table.Field {
	f.Synonyms += " " + names
	return f
}

// censusSort matches what the Census Bureau adds to a place's name, as in "Abbeville city".
var censusSort = regexp.MustCompile(`( (city|town|village|borough|township|municipality|comunidad|zona urbana|CDP|and|\pL+ government|\(balance\)))+$`)

// aboutATown matches the other columns of a list of towns.
var aboutATown = regexp.MustCompile(`\b(country|state|province|region|county|parish|district|department|municipality|adm(in)?\d?|capital|population|density|elevation|zip|code|id|iso\d?|timezone)\b`)

// ReadPlaces reads a gazetteer in any form that package table takes. It has the columns name, lat,
// lon and, if there are any, aliases. A bad row refuses the file, since a gazetteer is replaced whole.
func ReadPlaces(r io.Reader) ([]Place, error) {
	file, err := table.NewReader(r, placeColumns)
	if err != nil {
		return nil, err
	}
	var places []Place
	var aliases [][]string
	byTown, unsureName := false, ""
	var commaInDoubt error
	for row := range file.Rows() {
		byTown = row.Err == nil && takeTownsName(row.Cells)
		if row.Err == nil && lacksPositionInGNIS(row.Cells) {
			continue
		}
		place, unsplit, err := parsePlace(row)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", row.At, err)
		}
		places, aliases = append(places, place), append(aliases, unsplit)
		if name := row.Cells[nameField]; !byTown && !namesAPlace.MatchString(table.NameWords(name.Column)) {
			unsureName = name.Column
		}
		if commaInDoubt == nil && strings.Contains(strings.Join(unsplit, ""), ",") && row.Cells[aliasesField].Words() != geoNamesAliases {
			commaInDoubt = fmt.Errorf("%v: %.80q may be one alias or several: part aliases with |, or end the cell with | if commas belong to the names; "+
				"in a column named %s, commas part them", row.At, strings.Join(unsplit, " "), geoNamesAliases)
		}
	}
	if err := file.Err(); err != nil {
		return nil, err
	}
	layout := file.Layout()
	unknown := slices.DeleteFunc(layout.Ignored, func(name string) bool { return aboutATown.MatchString(table.Words(name)) })
	if byTown && len(unknown) > 0 {
		return nil, fmt.Errorf("either the town's column or one of %.200q may hold the places' names: %s", unknown, placesRemedy)
	}
	if unsureName != "" && len(unknown) > 0 {
		return nil, fmt.Errorf("either %.80q or one of %.200q may hold the places' names: %s", unsureName, unknown, placesRemedy)
	}
	separator := aliasSeparator(slices.Concat(aliases...), ",")
	if separator == "," && commaInDoubt != nil {
		return nil, commaInDoubt
	}
	for i := range places {
		for _, cell := range aliases[i] {
			places[i].addAliases(strings.Split(cell, aliasSeparator([]string{cell}, separator)))
		}
		if err := places[i].validate(); err != nil {
			return nil, err
		}
	}
	return places, nil
}

// lacksPositionInGNIS knows the rows for which that gazetteer writes 0, 0 because nobody knows where they are.
func lacksPositionInGNIS(cells []table.Cell) bool {
	lat, isNumber := table.Number(cells[latField].Text)
	return cells[latField].Words() == "prim lat dec" && isNumber && lat == 0
}

// aliasSeparator returns the first of | ; and a line's end that any cell has, so that the others may be part of a name.
func aliasSeparator(cells []string, otherwise string) string {
	for _, separator := range []string{"|", ";", "\n"} {
		if slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, separator) }) {
			return separator
		}
	}
	return otherwise
}

// JoinAliases writes a cell that ReadPlaces reads as the same aliases.
func JoinAliases(aliases []string) string {
	if len(aliases) == 1 && strings.ContainsAny(aliases[0], ",;") {
		return aliases[0] + "|"
	}
	return strings.Join(aliases, "|")
}

// takeTownsName names a place for its town if no other column names it, or only one for its region.
func takeTownsName(cells []table.Cell) bool {
	if cells[townField].Column == "" {
		return false
	}
	offered := append([]table.Cell{cells[nameField]}, cells[nameField].Rivals...)
	names := slices.DeleteFunc(offered, func(c table.Cell) bool { return c.Column == "" || regionName.MatchString(c.Words()) })
	if len(names) == 0 {
		cells[nameField] = cells[townField]
		return true
	}
	cells[nameField] = names[0]
	cells[nameField].Rivals = names[1:]
	return false
}

// parsePlace leaves the aliases that share a cell to be split.
func parsePlace(row table.Row) (place Place, aliases []string, err error) {
	if row.Err != nil {
		return Place{}, nil, row.Err
	}
	cells := row.Cells
	for _, field := range []int{nameField, latField, lonField} {
		best := cells[field]
		if len(best.Rivals) > 0 && best.Ties(best.Rivals[0]) && best.Text != best.Rivals[0].Text {
			return Place{}, nil, fmt.Errorf("both %.80q and %.80q may hold the %s: %s", best.Column, best.Rivals[0].Column, placeColumns.Fields[field].Name, placesRemedy)
		}
	}
	lat, latOK := reportfile.Degrees(reportfile.Signed(cells[latField]))
	lon, lonOK := reportfile.Degrees(reportfile.Signed(cells[lonField]))
	switch {
	case !latOK || !lonOK:
		return Place{}, nil, fmt.Errorf("%.40q, %.40q is not a position: give lat and lon in degrees, such as 29.31, -89.92", cells[latField].Text, cells[lonField].Text)
	case !geo.OnEarth(lat, lon):
		return Place{}, nil, offMap(lat, lon)
	case lat == 0 && lon == 0:
		return Place{}, nil, errors.New("0, 0 is what a search for an address leaves when it fails: give the place's position, or remove the row")
	}
	place = Place{Name: singleSpaced(cells[nameField].Text), At: geo.FromDegrees(lat, lon)}
	if cells[latField].Words() == "intptlat" {
		place.Name = censusSort.ReplaceAllString(place.Name, "")
	}
	for _, cell := range append([]table.Cell{cells[aliasesField]}, cells[aliasesField].Rivals...) {
		place.addAliases(cell.List)
		aliases = append(aliases, cell.Text)
	}
	return place, aliases, place.validate()
}

func (p *Place) addAliases(aliases []string) {
	for _, alias := range aliases {
		if alias = singleSpaced(alias); !table.Missing(alias) {
			p.Aliases = append(p.Aliases, alias)
		}
	}
}

// singleSpaced also replaces the no-break spaces of names copied from the web.
func singleSpaced(name string) string { return strings.Join(strings.Fields(name), " ") }

// CheckReach refuses a gazetteer with a place that is out of every cloudlet's
// reach, and would be in reach but for a swap or a wrong sign.
func CheckReach(places []Place, sites map[string]geo.Point) error {
	all := slices.Collect(maps.Values(sites))
	for _, p := range places {
		inReach := func(site geo.Point) bool { return site.Distance(p.At) <= position.ReachM }
		if slices.ContainsFunc(all, inReach) {
			continue
		}
		lat, lon := p.At.Degrees()
		for _, site := range all {
			if _, doubt := position.Mend(lat, lon, &site); doubt == position.Swapped {
				return fmt.Errorf("place %.40q at %v, %v is far from every cloudlet, as if its lat and lon were swapped or had a wrong sign: correct the row, or remove it", p.Name, lat, lon)
			}
		}
	}
	return nil
}
