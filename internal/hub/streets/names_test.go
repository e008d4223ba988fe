package streets

import (
	"bytes"
	"encoding/csv"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"crest/internal/model/geo"
)

var realFiles = flag.String("addresses", "testdata/hard-names.csv", "files with the columns address,city,lat,lon, as a pattern")

// Each house of a file calls in several wordings. It must be found in the file's book, and not in a book that
// has its number on each street whose name lacks one of its words.
func TestEachHouseOfAFileIsFoundAndNeverMistaken(t *testing.T) {
	paths, err := filepath.Glob(*realFiles)
	if err != nil || len(paths) == 0 {
		t.Fatal("no such files", err)
	}
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(bytes.NewReader(file)).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		book, dir := bookOf(t, t.TempDir(), string(file)), t.TempDir()
		var calls, unseen, unplaced int
		for _, row := range rows[1:] {
			lat, _ := strconv.ParseFloat(row[2], 64)
			lon, _ := strconv.ParseFloat(row[3], 64)
			house, decoys := geo.FromDegrees(lat, lon), bookOf(t, dir, decoysOf(row))
			for _, text := range wordingsOf(row[0], row[1]) {
				c := callOf(text)
				calls++
				switch at := located(t, book, c, &house); {
				case c.House == "":
					unseen++
					t.Logf("no address: %q", text)
				case at == geo.Point{}:
					unplaced++
					t.Logf("no position: %q, read as %q", text, c.Place)
				case at.Distance(house) > 2*precisionM:
					t.Errorf("%q, read as %q, is drawn %d m away", text, c.Place, at.Distance(house))
				}
				if located(t, decoys, c, &house) != (geo.Point{}) {
					t.Errorf("%q, read as %q, is drawn on a street with a shorter name", text, c.Place)
				}
			}
		}
		if t.Logf("%s: %d calls, %d with no address, %d more with no position", path, calls, unseen, unplaced); 10*(unseen+unplaced) > calls {
			t.Error("too few are drawn")
		}
	}
}

func decoysOf(row []string) string {
	words, rest := strings.Fields(row[0]), ","+strings.Join(row[1:], ",")+"\n"
	file := "address,city,lat,lon\n" + strings.Repeat("1 Nowhere Rd"+rest, len(words))
	for i := 1; i < len(words); i++ {
		decoy := strings.Join(slices.Concat(words[:i], words[i+1:]), " ")
		isPartOfTheNumber := i == 1 && strings.Contains(words[i], "/")
		if isTheSame := streetOf(tokensOf(decoy)[1:]) == streetOf(tokensOf(row[0])[1:]); !isPartOfTheNumber && !isTheSame { // as "US 12" is
			file += decoy + rest
		}
	}
	return file
}

var ordinal = regexp.MustCompile(`\d\pL\pL\b`)

func wordingsOf(address, town string) []string {
	written := address
	if address == strings.ToUpper(address) {
		written = ordinal.ReplaceAllStringFunc(cases.Title(language.English).String(address), strings.ToLower)
	}
	return []string{
		"My father is trapped at " + written + ", " + town + ". Please hurry",
		"we are stuck on the roof at " + strings.ToLower(address) + " please help",
		"HELP " + strings.ToUpper(address) + ", WATER RISING",
		written + " we need a boat",
	}
}

func TestANameThatGoesOnInAnUnknownColumnIsListedWholeOrNotAtAll(t *testing.T) {
	for columns, isListed := range map[string]bool{
		"number,street,c1,city\n120,Oak,Hollow Rd,Dunlow":                 true,
		"number,street,city,c1\n120,Oak,Dunlow,Hollow Rd":                 true,
		"number,street,status,city\n120,Oak Hollow Rd,Active,Dunlow":      true,
		"number,street,st_type,owner,city\n120,Oak Hollow,Rd,Diaz,Dunlow": true,
		"number,street,c1,c2,city\n120,Oak,Hollow,Rd,Dunlow":              false,
		"number,street,c1,st_type,city\n120,Oak,Hollow,Rd,Dunlow":         false,
		"number,street,c1,city\n120,Oak,Hollow,Dunlow":                    false,
		"number,c1,street,city\n120,Oak,Hollow Rd,Dunlow":                 false,
	} {
		file := strings.Replace(columns, "\n", ",lat,lon\n", 1) + ",29,-90\n"
		if _, err := NewCompiler().Add(strings.NewReader(file)); !isListed {
			if err == nil || !strings.Contains(err.Error(), "column c1") {
				t.Errorf("%q gives %v", columns, err)
			}
			continue
		}
		book := bookOf(t, t.TempDir(), file)
		for address, isDrawn := range map[string]bool{"120 Oak Hollow Rd": true, "120 Oak": false, "120 Oak Rd": false, "120 Hollow Rd": false} {
			if at := located(t, book, callOf("We are trapped at "+address), nil); (at != geo.Point{}) != isDrawn {
				t.Errorf("with %q, %s is at %v", columns, address, at)
			}
		}
	}
}
