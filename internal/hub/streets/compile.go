package streets

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"crest/internal/base/table"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/reportfile"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// The positions of the fields in a row. Those from numberField to afterField are an address's parts, in order.
const (
	numberField = iota
	beforeField
	leadingSortField
	streetField
	sortField
	afterField
	wholeField
	townField
	postcodeField
	latField
	lonField
)

// columns has the names of OpenAddresses, of the National Address Database and NG911, and of Esri's layers for counties.
var columns = table.Schema{
	Fields: []table.Field{
		numberField:      {Name: "number", Synonyms: "addnumber addressnumber addrnum addnum housenumber housenum houseno hsenum addrhousenumber streetnumber stnum stnumber"},
		beforeField:      {Name: "predir", Synonyms: "stpredir stnpredir predirection predirectional prefixdirection prefixdir streetpredir prd"},
		leadingSortField: {Name: "pretype", Synonyms: "stpretyp stnpretyp prefixtype"},
		streetField:      {Name: "street", Synonyms: "fullname fullstreet fullstreetname stnamfull stname streetname roadname addrstreet"},
		sortField:        {Name: "postype", Synonyms: "stpostyp stnpostyp streettype sttype posttype suffixtype streetsuffix stsuffix roadtype"},
		afterField:       {Name: "postdir", Synonyms: "stposdir stnposdir postdirection postdirectional suffixdirection sufdir"},
		wholeField:       {Name: "address", Synonyms: "fulladdr fulladdress siteaddr siteaddress situsaddress situsaddr streetaddress"},
		townField:        {Name: "city", Synonyms: "postcity postalcity postcomm municipality incmuni town community placename addrcity situscity"},
		postcodeField:    {Name: "postcode", Synonyms: "zip zipcode zip5 postalcode addrpostcode situszip"},
		latField:         table.Lat,
		lonField:         table.Lon,
	},
	Needs:      [][]string{{"street", "address"}, {"number", "address"}, {"lat"}, {"lon"}},
	Remedy:     "give the file the header number,street,city,lat,lon or address,city,lat,lon",
	ChoosePart: "save the one with the addresses as a file of its own",
}

// Compiler makes a book of files of addresses.
type Compiler struct {
	reader  *feature.Extractor
	records []record
	// streets and towns remember how a cloudlet would read each.
	streets map[string]feature.House
	towns   map[string]string
	// listed holds the towns that have their own record.
	listed map[uint32]bool
}

// NewCompiler returns one that has no addresses.
func NewCompiler() *Compiler {
	return &Compiler{reader: feature.NewExtractor(rules.Default()), streets: map[string]feature.House{}, towns: map[string]string{}, listed: map[uint32]bool{}}
}

// Summary tells what became of a file's rows.
type Summary struct {
	Taken, Skipped int
	// FirstSkipped says which row that was, and why.
	FirstSkipped error
}

// Add takes a file in any form that package table reads. Real ones have rows without a number or a position, which
// are skipped. If most are, the columns or the projection must be wrong, and the file is refused.
func (c *Compiler) Add(file io.Reader) (s Summary, _ error) {
	rows, err := table.NewReader(file, columns)
	if err != nil {
		return s, err
	}
	for row := range rows.Rows() {
		if err := c.addRow(row); err == nil {
			s.Taken++
		} else if s.Skipped++; s.FirstSkipped == nil {
			s.FirstSkipped = fmt.Errorf("%v: %w", row.At, err)
		}
	}
	if s.Taken <= s.Skipped {
		return s, cmp.Or(rows.Err(), errors.Join(fmt.Errorf("only %d of %d rows can be used", s.Taken, s.Taken+s.Skipped), s.FirstSkipped))
	}
	return s, rows.Err()
}

// numbered parts an address into its number, that number's fraction or letter, and its street, without a flat or a town.
var numbered = regexp.MustCompile(`^0*([1-9]\d*(?:-\d+)??)(?:\.0+|(` + fraction + `|` + letter + `))? ([^,#]+)`)

func (c *Compiler) addRow(row table.Row) error {
	if row.Err != nil {
		return row.Err
	}
	lat, latOK := reportfile.Degrees(reportfile.Signed(row.Cells[latField]))
	lon, lonOK := reportfile.Degrees(reportfile.Signed(row.Cells[lonField]))
	if !latOK || !lonOK || !geo.OnEarth(lat, lon) || lat == 0 && lon == 0 {
		return fmt.Errorf("%.40q, %.40q is not a position in degrees: export the layer in WGS 84 (EPSG:4326)", row.Cells[latField].Text, row.Cells[lonField].Text)
	}
	written := addressIn(row.Cells)
	parts := numbered.FindStringSubmatch(written)
	if parts == nil {
		return fmt.Errorf("%.60q does not begin with a house's number", written)
	}
	house := c.readStreet(parts[3])
	if house.Number == "" {
		return fmt.Errorf("%.60q would not be read as an address", written)
	}
	house = c.complete(house, row)
	towns := []string{""}
	if town := row.Cells[townField]; town.Filled() {
		towns = slices.Compact([]string{table.Words(town.Text), cmp.Or(c.readTown(town), table.Words(town.Text))})
	}
	if code := postcode.FindString(row.Cells[postcodeField].Text); code != "" {
		towns = append(towns, code)
		c.list(somePostcode)
	}
	for _, town := range towns {
		for _, house.Number = range listedNumbers(parts[1], cmp.Or(parts[2], fractionIn(row))) {
			r := recordOf(house, town)
			r.at = geo.FromDegrees(lat, lon)
			c.records = append(c.records, r)
		}
		c.list(town)
	}
	return nil
}

func (c *Compiler) list(town string) {
	if key := uint32(hash(town)); key != 0 && !c.listed[key] {
		c.records, c.listed[key] = append(c.records, record{house: townKey(key)}), true
	}
}

// complete takes a direction or a sort that a house lacks from any column, whatever its name. A part that is taken by mistake only makes fewer calls fit.
func (c *Compiler) complete(house feature.House, row table.Row) feature.House {
	for _, cell := range row.All {
		if len(cell.Text) > len("northwest") || !oneWord.MatchString(cell.Text) || cell.Column == row.Cells[streetField].Column {
			continue
		}
		if part := c.readStreet("Main " + cell.Text); part.Street == "main" {
			house.Sort = cmp.Or(house.Sort, part.Sort)
		}
		house.Direction = cmp.Or(house.Direction, c.readStreet(cell.Text+" Main St").Direction)
	}
	return house
}

var oneWord = regexp.MustCompile(`^[A-Za-z]+\.?$`)

// addressIn joins an address's parts, or else returns the whole one. A column for the street may repeat the parts beside it.
func addressIn(cells []table.Cell) string {
	if !cells[numberField].Filled() || !cells[streetField].Filled() {
		return strings.Join(strings.Fields(cells[wholeField].Text), " ")
	}
	words, street := []string{}, strings.Fields(cells[streetField].Text)
	isFull := strings.Contains(cells[streetField].Words(), "full")
	for field := numberField; field <= afterField; field++ {
		text := cells[field].Text
		repeats := field != numberField && field != streetField && (isFull || len(street) > 1 && strings.EqualFold(text, street[len(street)-1]))
		if cells[field].Filled() && !repeats {
			words = append(words, strings.Fields(text)...)
		}
	}
	whole, _, _ := strings.Cut(cells[wholeField].Text, ",")
	if all := strings.Fields(whole); len(all) > len(words) && all[0] == words[0] {
		words = all // It has a part whose column is not known.
	}
	return strings.Join(words, " ")
}

func (c *Compiler) readStreet(street string) feature.House {
	house, known := c.streets[street]
	if !known {
		if phrases := c.read("100 " + street); len(phrases) > 0 && feature.IsHouse(phrases[0].Names[0]) {
			house = feature.HouseOf(phrases[0].Names[0])
		}
		c.streets[strings.Clone(street)] = house
	}
	return house
}

func (c *Compiler) readTown(town table.Cell) string {
	key, known := c.towns[town.Text]
	if !known && town.Filled() {
		if phrases := c.read("100 Main St, " + town.Text); len(phrases) > 1 {
			key = phrases[1].Names[0]
		}
		c.towns[strings.Clone(town.Text)] = key
	}
	return key
}

// read gives a place the capitals that files lack, and reads it as a cloudlet does.
func (c *Compiler) read(place string) []*feature.Phrase {
	return c.reader.Extract(&report.Report{Text: "Help", Place: cases.Title(language.Und).String(place)}, nil).Phrases
}

// Write writes the book.
func (c *Compiler) Write(to io.Writer) error {
	slices.SortFunc(c.records, record.compare)
	c.records = slices.Compact(c.records)
	w := bufio.NewWriter(to)
	_, _ = w.WriteString(magic) // Flush returns any failure.
	for _, r := range c.records {
		_, _ = w.Write(r.appendTo(w.AvailableBuffer()))
	}
	return w.Flush()
}
