package table

import "regexp"

// Schema says which columns a caller wants.
type Schema struct {
	Fields []Field
	// Qualifiers are words that leave a name's meaning alone, as in "Incident Title".
	Qualifiers []string
	// Chosen gives the column for a field, by their names, in place of its
	// synonyms. An empty name means no column.
	Chosen map[string]string
	// Known holds names that the header is known to have, each with the name of its field or none. The row with the most of them is the header.
	Known map[string]string
	// Respell, unless nil, gives another spelling to try of a name that stands for no field.
	Respell func(name string) string
	// Whole leaves it to the caller to choose among a row's cells, and to refuse a file that lacks a field. See Row.All.
	Whole bool
	// Part, unless empty, is the only sheet or JSON list to read.
	Part string
	// Needs lists groups of fields. The file must have one field of each group.
	Needs [][]string
	// Remedy tells the user what to do about a missing column.
	Remedy string
	// ChoosePart tells the user how to choose a sheet or list.
	ChoosePart string
	// Repeats, unless nil, has a survey's repeated groups read.
	Repeats *Repeats
	// Matters, unless nil, reports whether some words may not be left unread. If they are
	// in a sheet, a list or a comment that gives no rows, the file is refused, unless Part is set.
	Matters func(words string) bool
	// IsOwn, unless nil, tells by its first names whether JSON is in the caller's own
	// format. Then nothing is needed, and only the names in Own are read, as its fields.
	IsOwn func(names []string) bool
	Own   map[string]string
}

// Field is a wanted column. It is looked for by its whole name, then by the last
// step of a path such as "group/name", and then by Like.
type Field struct {
	Name string
	// Synonyms are its other names, best first and separated by spaces. They
	// are in lower case, without accents or punctuation: "createdat".
	Synonyms string
	// Like, unless nil, matches further names that Unlike does not. Both see a
	// name's words in lower case, without accents, with a space between them.
	Like, Unlike *regexp.Regexp
	// Spread means that a row takes the best column that it has a value in, since
	// an export of several forms has a column for each.
	Spread bool
	// InLists means that the field may lie inside a JSON list of objects.
	InLists bool
}

var notOneCoordinate = regexp.MustCompile(`^truth|how long|\blat\w* (and |y )?(lon|lng)|\b(lon|lng)\w* (and |y )?lat`)

// The fields of a position.
var (
	Lat = Field{Name: "lat", Synonyms: "latitude latitud locationlat locationlatitude positionlat positionlatitude geometrylat geometryy y",
		Like: regexp.MustCompile(`\b(lat|latitude?)\b|^(point y|y coord\w*)$`), Unlike: notOneCoordinate, Spread: true, InLists: true}
	Lon = Field{Name: "lon", Synonyms: "longitude lng long longitud locationlon locationlng locationlongitude positionlon positionlng positionlongitude geometrylon geometryx x",
		Like: regexp.MustCompile(`\b(lon|lng|longitude?)\b|^long \d|\blong( dd| deg)?$|^(point x|x coord\w*)$`), Unlike: notOneCoordinate, Spread: true, InLists: true}
)

var degrees = regexp.MustCompile(`^-?\d{1,3}[.,]\d+$|\d ?°`)

// MayBeDegrees is a Schema.Matters for a file of positions, so that no sheet of them is left out.
func MayBeDegrees(cell string) bool { return degrees.MatchString(cell) }
