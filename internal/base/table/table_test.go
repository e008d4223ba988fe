package table

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"

	"github.com/google/go-cmp/cmp"
	"github.com/xuri/excelize/v2"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

var testSchema = Schema{
	Fields:     []Field{{Name: "id", Synonyms: "number"}, {Name: "text", Synonyms: "senalizacion notes"}, Lat},
	Qualifiers: []string{"case"},
	Needs:      [][]string{{"text"}},
	Remedy:     "add a header",
}

// readAll gives a good row as "id/text/lat", and a bad one as "line N: reason".
func readAll(r io.Reader, schema Schema) ([]string, error) {
	reader, err := NewReader(r, schema)
	if err != nil {
		return nil, err
	}
	var rows []string
	for row := range reader.Rows() {
		if row.Err != nil {
			rows = append(rows, fmt.Sprintf("%v: %v", row.At, row.Err))
			continue
		}
		var cells []string
		for _, cell := range row.Cells {
			cells = append(cells, cell.Text+strings.Join(cell.List, "+"))
		}
		rows = append(rows, strings.Join(cells, "/"))
	}
	return rows, reader.Err()
}

const plain = "id,text,lat\n1,\"Peñón, gone\",2.5\n2,dry,\n"

const (
	two     = `{"id": 1, "text": "Peñón, gone", "lat": 2.5}, {"id": 2, "text": "dry"}`
	point   = `{"type": "Feature", "id": 1, "geometry": {"type": "Point", "coordinates": [7, 2.5]}, "properties": {"text": "Peñón, gone"}}`
	nowhere = `{"type": "Feature", "geometry": null, "properties": {"id": 2, "text": "dry"}}`
)

// book returns an xlsx file with the sheets in the order of their names.
func book(sheets map[string][][]any) string {
	file := excelize.NewFile()
	for _, name := range slices.Sorted(maps.Keys(sheets)) {
		_, _ = file.NewSheet(name)
		for i, row := range sheets[name] {
			_ = file.SetSheetRow(name, fmt.Sprint("A", i+1), &row)
		}
	}
	data, _ := file.WriteToBuffer()
	return data.String()
}

func TestTheLayoutNamesWhatIsUsedAndIgnored(t *testing.T) {
	for file, want := range map[string]string{
		"id,number,text,colour\n1,2,a,red":                                               `id "id" text "text" Ignored columns: "number", "colour"`,
		strings.Repeat(`{"text": "a"}`+"\n", 5000) + `{"text": "b", "late": {"x1": 1}}`:  `text "text" Ignored columns: "late.x1"`,
		`{"id": 9, "text": "export", "calls": [{"notes": "a"}, {"notes": "b"}]}`:         `text "notes" Ignored beside the list: "id", "text"`,
		`{"rows": [{"id": 1, "text": "a"}], "users": [{"id": 1}]}`:                       `id "id" text "text" Ignored sheets or lists: "users"`,
		book(map[string][][]any{"A": {{"id", "text"}, {1, "a"}}, "B": {{"total"}, {1}}}): `id "id" text "text" Ignored sheets or lists: "B"`,
	} {
		reader, err := NewReader(strings.NewReader(file), testSchema)
		if err != nil {
			t.Fatal(err)
		}
		last := 0
		for n := range Convert(reader, func(row Row) int { return row.At.N }) {
			if n <= last {
				t.Fatalf("row %d came after %d", n, last)
			}
			last = n
		}
		if got := strings.Join(strings.Fields(reader.Layout().Columns()), " "); got != want {
			t.Errorf("%.50q: %s; want %s", file, got, want)
		}
	}
}

func TestLargeRowsAreReadOrRefusedQuickly(t *testing.T) {
	outline := `[{"text": "a", "area": {"type": "LineString", "coordinates": [` + strings.Repeat("[1, 2], ", headBytes/4) + `[1, 3]]}}]`
	wide := strings.Repeat(",x1", 16_000) + "\n"
	for file, want := range map[string]string{
		outline: "/a/2.5",
		"text" + wide + strings.Repeat("a"+wide, 10):                                                 "/a/",
		`{"x": ` + strings.Repeat("[", 1<<20) + strings.Repeat("]", 1<<20) + "}\n" + `{"text": "a"}`: "line 1: not a complete JSON object",
	} {
		if got, err := readAll(strings.NewReader(file), testSchema); err != nil || len(got) == 0 || got[0] != want {
			t.Errorf("%.40s: %.80q, %v", file, got, err)
		}
	}
}

func TestAFileLongerThanItsHeadIsReadWhole(t *testing.T) {
	const rows = (2*headBytes + maxRowBytes) / len(point)
	for _, around := range [][2]string{{"[", "]"}, {`{"features": [`, `], "type": "FeatureCollection"}`}} {
		got, err := readAll(strings.NewReader(around[0]+strings.Repeat(point+",", rows)+nowhere+around[1]), testSchema)
		if err != nil || len(got) != rows+1 || got[rows] != "2/dry/" {
			t.Errorf("%s: %d rows, %v", around[0], len(got), err)
		}
	}
}

func spellings() map[string]string {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	return map[string]string{
		"plain":             plain,
		"byte-order mark":   "\uFEFF" + plain,
		"Unicode text":      wide,
		"CR":                strings.ReplaceAll(plain, "\n", "\r"),
		"CRLF":              strings.ReplaceAll(plain, "\n", "\r\n"),
		"no last ending":    strings.TrimSpace(plain),
		"semicolons":        "sep=;\nid;text;lat\n1;Peñón, gone;2.5\n2;dry;\n",
		"tabs":              "id\ttext\tlat\n1\tPeñón, gone\t2.5\n2\tdry\t\n",
		"bars":              "\"id\"|\"text\"|lat   \n  1|Peñón, gone|2.5\n  2|dry|\n",
		"titles":            "Notes\nCalls, \"week 2\n,,\n\n" + plain,
		"empty rows":        "id,text,lat\n\n1,\"Peñón, gone\",2.5\n,,\n \n2,dry,\n\n",
		"padding":           " id , text , lat\n 1 , \"Peñón, gone\" ,\u00a02.5\n2, dry ,\n",
		"synonyms":          "Latitude (deg),Case Number,Notes,SEÑALIZACIÓN\n2.5,1,x,\"Peñón, gone\"\n,2,y,dry\n",
		"closing commas":    "id,text,lat\n1,\"Peñón, gone\",2.5,\n2,dry,,\n",
		"two files in one":  "id,text,lat\n1,\"Peñón, gone\",2.5\n\uFEFFid,text,lat\n2,dry,\n",
		"JSON Lines":        `{"id": 1, "text": "Pe\u00f1ón, gone", "location": {"lat": 2.5}}` + "\r\n\n" + `{"x": [{"id": 9}], "ID": "2", "notes": ["dry"], "lat": null}`,
		"colons":            "id:text:lat\n1:Peñón, gone:2.5\n2:dry:\n",
		"a named separator": "sep=#\nid#text#lat\n1#Peñón, gone#2.5\n2#dry#\n",
		"HXL":               strings.Replace(plain, "\n", "\n#id,#description,#geo+lat\n", 1),
		"Markdown":          "| id | text | lat |\n|---|:--|---|\n| 1 | Peñón, gone | 2.5 |\n| 2 | dry | |\n",
		"groups":            "meta-id,a/b/text,_Where is it?_latitude\n1,\"Peñón, gone\",2.5\n2,dry,\n",
		"one line":          "[" + two + "]",
		"indented":          strings.NewReplacer("{", "{\n  ", `, "`, ",\n  \"").Replace("[\n" + two + "\n]"),
		"indented, no list": strings.NewReplacer("{", "{\n  ", "}, ", "\n}\n").Replace(two),
		"envelope":          `{"count": 2, "text": "export", "id": 9, "lat": 1, "number": 3, "links": [{"id": 1}], "payload": {"calls": [` + two + `]}}`,
		"pages":             `{"results": [` + strings.Replace(two, "}, ", "}]}\n{\"results\": [", 1) + "]}",
		"GeoJSON":           `{"type": "FeatureCollection", "features": [` + "\n" + point + ",\n" + nowhere + "\n]}",
		"GeoJSON sequence":  "\x1e" + point + "\n\x1e" + nowhere + "\n",
		"a polygon":         `[{"id": 1, "text": "Peñón, gone", "area": {"coordinates": [[[1, 2, 9], [1, 3, 9], [2, 3, 9]]], "type": "Polygon"}}, ` + nowhere + "]",
		"xlsx":              book(map[string][][]any{"Calls": {{"Week 2"}, {}, {"id", "text", "lat"}, {1, " Peñón, gone", 2.5}, {}, {2, "dry"}}}),
		"a sheet a day": book(map[string][][]any{"About": {{"Notes"}, {"Made by hand"}},
			"Day 1": {{"id", "text", "lat"}, {1, "Peñón, gone", 2.5}}, "Day 2": {{"lat", "text", "id"}, {nil, "dry", 2}}}),
		"JSON array": "[\n" + `{"id": 1, "text": "Peñón, gone", "lat": 2.5},` + "\n" + `{"id": 2, "text": "dry"}` + "\n]\n",
	}
}

func TestEverySpellingGivesTheSameRows(t *testing.T) {
	want := []string{"1/Peñón, gone/2.5", "2/dry/"}
	for name, file := range spellings() {
		for _, r := range []io.Reader{strings.NewReader(file), iotest.OneByteReader(strings.NewReader(file))} {
			if got, err := readAll(r, testSchema); err != nil || !cmp.Equal(got, want) {
				t.Errorf("%s: %q, %v", name, got, err)
			}
		}
	}
}

func TestABadRowCostsNoOther(t *testing.T) {
	for row, says := range map[string]string{
		"2,short":            "has 2 cells and the header 3",
		"2,one,too many,":    "has 4 cells",
		`2,"never closed,1`:  "is not closed",
		"2,Pe\xf1\xf3n,1":    "not UTF-8",
		"2,a\x00b,1":         "not UTF-8",
		longLine(4):          "longer than 4 MiB",
		longLine(9) + ",x,1": "longer than 4 MiB",
	} {
		for _, ending := range []string{"\n", "\r", "\r\n"} {
			file := strings.Join([]string{"id,text,lat", `1,"two`, `lines",1`, row, "3,c,1", `4,"d",1`, "5,e"}, ending)
			got, err := readAll(strings.NewReader(file), testSchema)
			if err != nil || len(got) != 5 {
				t.Fatalf("%.30q: %.80q, %v", row, got, err)
			}
			if !strings.HasPrefix(got[1], "line 4: ") || !strings.Contains(got[1], says) || !strings.HasPrefix(got[4], "line 7: ") {
				t.Errorf("%.30q: %q and %q; want lines 4 and 7, and %q", row, got[1], got[4], says)
			}
			if got[0] != "1/two\nlines/1" || got[2] != "3/c/1" || got[3] != "4/d/1" {
				t.Errorf("%.30q spoiled other rows: %q", row, got)
			}
		}
	}
}

func longLine(mib int) string { return strings.Repeat("x", mib<<20) }

// The reason that this package splits rows itself.
func TestAStrayQuoteCostsEncodingCSVTheRowsAfterIt(t *testing.T) {
	file := "id,text,lat\n" + strings.Repeat("1,a,1\n", 49) + "1,\"a,1\n" + strings.Repeat("1,a,1\n", 50)
	for _, lazy := range []bool{false, true} {
		standard, good := csv.NewReader(strings.NewReader(file)), -1
		standard.LazyQuotes = lazy
		for _, err := standard.Read(); !errors.Is(err, io.EOF); _, err = standard.Read() {
			if err == nil {
				good++
			}
		}
		if good != 49 {
			t.Errorf("encoding/csv kept %d rows; it may now do for this package", good)
		}
	}
	if rows, _ := readAll(strings.NewReader(file), testSchema); strings.Count(strings.Join(rows, " "), "1/a/1") != 99 {
		t.Errorf("want 99 good rows in %q", rows)
	}
}

func TestQuotesAndCommasInPlainTextStay(t *testing.T) {
	for file, want := range map[string]string{
		"id,text\n1,\"Help\" she said": `1/"Help" she said/`,
		"id,text\n1,a 6\" pipe":        `1/a 6" pipe/`,
		"text\nfire, smoke; help":      "/fire, smoke; help/",
	} {
		if got, err := readAll(strings.NewReader(file), testSchema); err != nil || !cmp.Equal(got, []string{want}) {
			t.Errorf("%q: %q, %v", file, got, err)
		}
	}
}

func TestAFileThatCannotBeReadSaysWhy(t *testing.T) {
	for file, says := range map[string]string{
		"":                              "is empty",
		",,\n\n":                        "is empty",
		"id,text,Descripci\xf3n\n1,a,b": "not UTF-8",
		"Calls\nfoo,bar\n1,2":           `no column for text among "foo, bar": add a header`,
		"t\x00e\x00x\x00t\x00\n\x00":    "not UTF-8",
		"PK\x03\x04\x14\x00\xff\xfe":    "not an xlsx workbook",
		"\xd0\xcf\x11\xe0\xa1":          "an xls workbook",
		"<?xml version=\"1.0\"?>\n<text>\na\n</text>":                   "XML",
		`{"a": {"text": "x"}, "b": {"text": "y"}}`:                      "not in a list",
		`{"text": {"0": "x", "1": "y"}}`:                                "no column for text",
		`[["text"], ["x"]]`:                                             "item 1: not a complete JSON object",
		`{"features": [{"type": "Feature", "properties": {"foo": 1}}]}`: `no column for text among "foo"`,
		`{"type": "FeatureCollection", "features": []}`:                 "no column for text",
		`[{"text": "a"}, {"text": "b"`:                                  "item 2: the JSON is damaged or cut off",
		`{"results": [{"text": "a"}]`:                                   "cut off",
		"1,a\n2,b\n3,c\n4,notes\n5,d":                                   "no header stands above them",
		`{"foo": 1}`:                                                    `no column for text among "foo"`,
	} {
		if _, err := readAll(strings.NewReader(file), testSchema); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q: %v; want %q", file, err, says)
		}
	}
}

func TestAFailedReadIsNotTheEndOfTheFile(t *testing.T) {
	file := "id,text\n" + strings.Repeat("1,whole\n", headBytes/4) + "2,cut sh"
	rows, err := readAll(io.MultiReader(strings.NewReader(file), iotest.ErrReader(io.ErrClosedPipe)), testSchema)
	if !errors.Is(err, io.ErrClosedPipe) || len(rows) != headBytes/4 {
		t.Errorf("%d rows, %v", len(rows), err)
	}
}

func TestChosenColumnsBeatSynonyms(t *testing.T) {
	const file = "id,text,Qué\n1,a,b\n"
	schema := testSchema
	schema.Chosen = map[string]string{"text": "qué", "id": ""}
	if got, err := readAll(strings.NewReader(file), schema); err != nil || !cmp.Equal(got, []string{"/b/"}) {
		t.Errorf("%q, %v", got, err)
	}
	schema.Chosen = map[string]string{"lat": "y"}
	if _, err := readAll(strings.NewReader(file), schema); err == nil || !strings.Contains(err.Error(), `no column "y"`) {
		t.Errorf("a column that is not there: %v", err)
	}
}

func TestWhatEncodingCSVWritesComesBack(t *testing.T) {
	cell := rapid.StringOfN(rapid.RuneFrom([]rune("aé ,;|\t\"\n")), 0, 8, -1)
	rapid.Check(t, func(t *rapid.T) {
		var file strings.Builder
		var want []string
		records := [][]string{{"id", "text", "lat"}}
		for i := range rapid.IntRange(1, 8).Draw(t, "rows") {
			text, lat := cell.Draw(t, "text"), cell.Draw(t, "lat")
			records = append(records, []string{fmt.Sprint(i), text, lat})
			want = append(want, fmt.Sprintf("%d/%s/%s", i, strings.TrimSpace(text), strings.TrimSpace(lat)))
		}
		w := csv.NewWriter(&file)
		w.Comma = rune(rapid.SampledFrom(separators).Draw(t, "separator")[0])
		w.UseCRLF = rapid.Bool().Draw(t, "CRLF")
		if err := w.WriteAll(records); err != nil {
			t.Fatal(err)
		}
		if got, err := readAll(strings.NewReader(file.String()), testSchema); err != nil || !cmp.Equal(got, want) {
			t.Fatalf("%q gave %q, %v", file.String(), got, err)
		}
	})
}

// Rows come in order, are text, and do not depend on how the bytes arrive.
func FuzzReader(f *testing.F) {
	for _, file := range spellings() {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file string) {
		reader, err := NewReader(strings.NewReader(file), testSchema)
		if err != nil {
			return
		}
		last := 0
		for row := range reader.Rows() {
			if row.At.N <= last && !strings.HasPrefix(row.At.Unit, "sheet") || (row.Err == nil) != (len(row.Cells) == len(testSchema.Fields)) {
				t.Fatalf("after line %d: %+v", last, row)
			}
			last = row.At.N
			for _, cell := range row.Cells {
				if !utf8.ValidString(cell.Text) {
					t.Fatalf("%q is not UTF-8", cell.Text)
				}
			}
		}
		whole, _ := readAll(strings.NewReader(file), testSchema)
		if dripped, _ := readAll(iotest.OneByteReader(strings.NewReader(file)), testSchema); !cmp.Equal(whole, dripped) {
			t.Errorf("%q, but a byte at a time %q", whole, dripped)
		}
	})
}

func TestAFileOfEverNewNamesIsRefused(t *testing.T) {
	for _, shape := range [][3]string{
		{`{"text": "a"`, `, "k%d": 1`, `}`},
		{`[{"text": "a", "l": [{}`, `, {"k%d": 1}`, `]}]`},
		{`[{"text": "a"`, `, "k%d": {"type": "Point", "coordinates": [1, 2]}`, `}]`},
		{`{"l": []`, `, "l%d": [{"text": "a"}]`, `}`},
		{"", `{"text": "a", "k%d": 1}` + "\n", ""},
		{"text", ",k%d", "\na"},
	} {
		var file strings.Builder
		for i := range 3 * maxColumns {
			fmt.Fprintf(&file, shape[1], i)
		}
		if rows, err := readAll(strings.NewReader(shape[0]+file.String()+shape[2]), testSchema); !errors.Is(err, errTooManyNames) || len(rows) > maxColumns {
			t.Errorf("%q gave %d rows and %v", shape, len(rows), err)
		}
	}
}
