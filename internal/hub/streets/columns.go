package streets

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// The positions of the fields in a row. Those from leadField to trailField are a street's parts, in order.
const (
	numberField = iota
	partField
	leadField
	beforeField
	leadingSortField
	streetField
	sortField
	afterField
	trailField
	wholeField
	townField
	stateField
	postcodeField
	besideField
	latField
	lonField
)

// columns has the names of OpenAddresses, of the National Address Database and NG911, and of Esri's layers for counties.
var columns = table.Schema{
	Fields: []table.Field{
		numberField:      {Name: "number", Synonyms: "addnumber addressnumber addrnum addnum housenumber housenum houseno hsenum addrhousenumber streetnumber stnum stnumber"},
		partField:        {Name: "numbersuffix", Like: regexp.MustCompile(`(num|number|no|house|hse|addr) ?suf\w*$`)},
		leadField:        {Name: "premod", Like: regexp.MustCompile(`pre ?mod\w*$`)},
		beforeField:      {Name: "predir", Synonyms: "stpredir stnpredir predirection predirectional prefixdirection prefixdir streetpredir prd"},
		leadingSortField: {Name: "pretype", Synonyms: "stpretyp stnpretyp prefixtype"},
		streetField:      {Name: "street", Synonyms: "fullname fullstreet fullstreetname stnamfull stname streetname roadname addrstreet"},
		sortField:        {Name: "postype", Synonyms: "stpostyp stnpostyp streettype sttype posttype suffixtype streetsuffix stsuffix roadtype"},
		afterField:       {Name: "postdir", Synonyms: "stposdir stnposdir postdirection postdirectional suffixdirection sufdir"},
		trailField:       {Name: "postmod", Like: regexp.MustCompile(`post? ?mod\w*$`)},
		wholeField:       {Name: "address", Synonyms: "fulladdr fulladdress siteaddr siteaddress situsaddress situsaddr streetaddress"},
		townField: {Name: "city", Synonyms: "postcity postalcity postcomm municipality incmuni town community placename addrcity situscity",
			Like: regexp.MustCompile(`(city|town|muni|comm|community|village|locality|jurisdiction)( name)?$`), Unlike: ofTheOwner},
		stateField:    {Name: "state", Synonyms: "region addrstate situsstate stateabbr statecode"},
		postcodeField: {Name: "postcode", Synonyms: "zip zipcode zip5 postalcode addrpostcode situszip", Like: regexp.MustCompile(`\b(zip|post(al)? ?code)`), Unlike: ofTheOwner},
		// A flat or a county may look like a part of a street.
		besideField: {Name: "unit", Like: regexp.MustCompile(`\b(unit|apt|suite|floor|room|building|bldg|county|country|district|side|parity)`)},
		latField:    table.Lat,
		lonField:    table.Lon,
	},
	Needs:      [][]string{{"street", "address"}, {"number", "address"}, {"lat"}, {"lon"}},
	Remedy:     "give the file the header number,street,city,lat,lon or address,city,lat,lon",
	ChoosePart: "save the one with the addresses as a file of its own",
	Matters:    table.MayBeDegrees,
}

var (
	ofTheOwner = regexp.MustCompile(`\bown|mail`)
	// leads and trails match the name of a column that says on which side of the street's name its words go.
	leads  = regexp.MustCompile(`\bpre|pre(dir|typ|fix)`)
	trails = regexp.MustCompile(`\bpos|post|suf`)
	// thousands matches a number that a spreadsheet has grouped.
	thousands = regexp.MustCompile(`^(\d{1,3})[ ,.](\d{3})$`)
	// flat matches the end of an address from its flat on.
	flat = regexp.MustCompile(`(?i)( *#| (apt|apartment|unit|suite|ste|lot|room|bldg|trlr)\b\.? *#?(\w?\d\w*|\w)\b).*`)
	// numbered parts an address into its number, that number's fraction or letter, and its street.
	numbered = regexp.MustCompile(`^0*([1-9]\d*(?:-\d+)??)(?:\.0+|(` + fraction + `|` + letter + `))?(?: (.*))?$`)
)

// address is what a row of a file says.
type address struct {
	number, part    string
	street          []string
	towns           []string
	state, postcode string
}

// addressIn reads a row, whose address may be whole, in parts, or both. It has no number if the row has none.
func addressIn(row table.Row) (a address, _ error) {
	cells := row.Cells
	for _, town := range append([]table.Cell{cells[townField]}, cells[townField].Rivals...) {
		if name := withoutTownSort(townOf(tokensOf(town.Text))); town.Filled() && name != "unincorporated" && !slices.Contains(a.towns, name) {
			a.towns = append(a.towns, name)
		}
	}
	a.state, a.postcode = stateAtStart(cells[stateField].Text), postcode.FindString(cells[postcodeField].Text)
	whole := a.readWhole(cells[wholeField].Text)
	number := numbered.FindStringSubmatch(thousands.ReplaceAllString(strings.Join(strings.Fields(cells[numberField].Text), " "), "$1$2"))
	if number != nil && cells[streetField].Filled() {
		if a.street = joinParts(cells); a.number == number[1] && holds(whole, a.street) {
			a.street = whole
		} else if rest, err := restOfName(row); err != nil {
			return a, err
		} else if rest != nil {
			cells = slices.Clone(cells)
			cells[streetField].Text += " " + strings.Join(rest, " ")
			a.street = joinParts(cells)
		}
		a.number, a.part = number[1], cmp.Or(number[2], number[3], a.part)
	} else {
		a.street = whole
	}
	if cells[partField].Filled() {
		a.part = cmp.Or(a.part, " "+cells[partField].Text)
	}
	a.part, a.street = cmp.Or(a.part, partIn(row)), withStrayParts(a.street, row)
	return a, nil
}

// withoutTownSort gives "City of Dunlow" as its people write it.
func withoutTownSort(town string) string {
	for _, sort := range []string{"city of ", "town of ", "village of "} {
		town = strings.TrimPrefix(town, sort)
	}
	return town
}

// readWhole takes the number from a whole address, and whatever else the row's other cells lack. It returns the street.
func (a *address) readWhole(text string) []string {
	first, rest, _ := strings.Cut(withoutNumberSigns(strings.Join(strings.Fields(text), " ")), ",")
	parts := numbered.FindStringSubmatch(flat.ReplaceAllString(first, ""))
	if parts == nil {
		return nil
	}
	a.number, a.part, a.postcode = parts[1], parts[2], cmp.Or(a.postcode, postcode.FindString(rest))
	for part := range strings.SplitSeq(flat.ReplaceAllString(rest, ""), ",") {
		if town := townOf(tokensOf(stateAndPostcode.ReplaceAllString(part, "$1"))); a.towns == nil && town != "" && !isNumber(town) {
			a.towns = []string{town}
		}
	}
	words := tokensOf(parts[3])
	for i := len(words) - 1; i > 1; i-- { // The town may follow without a comma.
		for n := 1; n <= mostTownWords && i+n <= len(words); n++ {
			endsThere := i+n == len(words) || states[words[i+n]] == a.state && a.state != "" || postcode.MatchString(words[len(words)-1])
			if endsThere && slices.Contains(a.towns, townOf(words[i:i+n])) && isStreetEnd(words[i-1]) {
				return words[:i]
			}
		}
	}
	return words
}

func isStreetEnd(word string) bool { return isStreetWord(word) || isNumber(word) }

// joinParts joins a street's columns. That for the street itself may already have the parts beside it.
func joinParts(cells []table.Cell) (words []string) {
	own := tokensOf(flat.ReplaceAllString(withoutNumberSigns(cells[streetField].Text), ""))
	sort := tokensOf(cells[sortField].Text)
	isFull := strings.Contains(cells[streetField].Words(), "full") || len(sort) > 0 && len(own) > 1 && holds(own[1:], sort)
	for field := leadField; field <= trailField; field++ {
		part := tokensOf(cells[field].Text)
		switch {
		case field == streetField:
			words = append(words, own...)
		case !cells[field].Filled(), isFull && holds(own, part):
		case len(own) > len(part) && (field < streetField && slices.Equal(own[:len(part)], part) || field > streetField && slices.Equal(own[len(own)-len(part):], part)):
		default:
			words = append(words, part...)
		}
	}
	return words
}

// holds reports whether some words have all of the others, in any spelling.
func holds(words, others []string) bool {
	left := slices.Clone(words)
	for _, other := range others {
		i := slices.IndexFunc(left, func(word string) bool { return usual(word) == usual(other) })
		if i < 0 {
			return false
		}
		left = slices.Delete(left, i, i+1)
	}
	return true
}

// withStrayParts adds to a street each cell of an unknown column that has only the words of a street's parts, unless the street has them.
// The column's name, or else its place in the row, says on which side. A cell that is taken by mistake makes fewer calls fit.
func withStrayParts(street []string, row table.Row) []string {
	const mostBytes = 24
	var before, after []string
	nameColumn, passed := cmp.Or(row.Cells[streetField].Column, row.Cells[wholeField].Column), false
	for _, cell := range row.All {
		passed = passed || cell.Column == nameColumn
		if cell.Text == "" || len(cell.Text) > mostBytes || cell.Text[0] < 'A' || isOfAField(cell, row) {
			continue
		}
		words := tokensOf(cell.Text)
		isOther := func(word string) bool { return !isStreetWord(word) && keepers[word] == "" }
		if slices.ContainsFunc(words, isOther) || !slices.ContainsFunc(words, isStreetWord) && !streetOf(street).takesKeeper() || holds(street, words) {
			continue
		}
		goesAfter := passed && keepers[words[0]] == "" && affixes[words[0]] == ""
		if name := cell.Words(); leads.MatchString(name) || trails.MatchString(name) {
			goesAfter = !leads.MatchString(name)
		} else if sorts[words[0]] != "" {
			goesAfter = len(street) > 0 && !isNumber(street[len(street)-1])
		}
		if goesAfter {
			after = append(after, words...)
		} else {
			before = append(before, words...)
		}
	}
	if before == nil && after == nil {
		return street
	}
	// The directions stay outermost, whatever the order of the columns.
	inner := street
	if s := streetOf(street); s.before != "" && directions[street[0]] == s.before {
		before, inner = append([]string{street[0]}, before...), inner[1:]
	}
	if s := streetOf(street); s.after != "" && directions[street[len(street)-1]] == s.after {
		after, inner = append(after, street[len(street)-1]), inner[:len(inner)-1]
	}
	slices.SortStableFunc(before, func(a, b string) int { return distanceFromName(b) - distanceFromName(a) })
	slices.SortStableFunc(after, func(a, b string) int { return distanceFromName(a) - distanceFromName(b) })
	return slices.Concat(before, inner, after)
}

// takesKeeper reports whether a street is a numbered road that does not say whose.
func (s street) takesKeeper() bool { return s.keeper == "" && isNumber(s.name) }

// distanceFromName orders the parts on one side of a street's name.
func distanceFromName(word string) int {
	return slices.IndexFunc([]map[string]string{sorts, keepers, variants, directions}, func(kind map[string]string) bool { return kind[word] != "" })
}

func isOfAField(cell table.Cell, row table.Row) bool {
	same := func(other table.Cell) bool { return other.Column == cell.Column }
	return slices.ContainsFunc(row.Cells, same) || slices.ContainsFunc(row.Cells[besideField].Rivals, same) || slices.ContainsFunc(row.Cells[townField].Rivals, same)
}
