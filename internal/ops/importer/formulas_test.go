package importer

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// storing returns a workbook with a value stored beside each formula, as a script that cannot calculate writes it.
func storing(t *testing.T, book, value string, asksToCalculate bool) string {
	in, err := zip.NewReader(strings.NewReader(book), int64(len(book)))
	must(t, err)
	var saved bytes.Buffer
	out := zip.NewWriter(&saved)
	for _, file := range in.File {
		data, err := fs.ReadFile(in, file.Name)
		must(t, err)
		text := strings.NewReplacer("</f>", "</f><v>"+value+"</v>", ` t="str"`, "").Replace(string(data))
		if asksToCalculate {
			text = regexp.MustCompile(`<calcPr `).ReplaceAllString(text, `<calcPr fullCalcOnLoad="1" `)
		}
		part, err := out.Create(file.Name)
		must(t, err)
		_, err = part.Write([]byte(text))
		must(t, err)
	}
	must(t, out.Close())
	return saved.String()
}

func TestAFormulaThatWasSavedUncalculatedIsWorkedOut(t *testing.T) {
	book := workbook(nil, sheet{"Calls", [][]any{
		{"Text", "Address", "Danger", "Cost"}, {"Road flooded", "=Lookup!A1", "=Lookup!B1", "=UNKNOWN(1)"}, {`="Trapped at "&B2`, "=B2", `=IF(1>2,"Yes","No")`},
	}}, sheet{"Lookup", [][]any{{"Pelican Bridge", "Yes"}}})
	want := []string{"| Road flooded | | Pelican Bridge | !", "| Trapped at Pelican Bridge | | Pelican Bridge |"}
	for name, file := range map[string]string{"no value": book, "zero": storing(t, book, "0", false), "zero, marked": storing(t, book, "0", true), "stale, marked": storing(t, book, "7", true)} {
		if got, log, err := preview(t, file, Options{}); err != nil || !slices.Equal(inBrief(got), want) {
			t.Errorf("%s gives %q: %s%v", name, inBrief(got), log, err)
		}
	}
}

func TestAFormulaThatCannotBeWorkedOutMakesItsRowBad(t *testing.T) {
	for _, formula := range []string{"=UNKNOWN(1)", "=[1]Other!A1", `=IF(NOW()>1,"Yes","No")`} {
		book := workbook(nil, sheet{"Calls", [][]any{{"Text", "Danger"}, {"Road flooded", formula}}})
		refuses(t, book, "cannot be worked out")
		refuses(t, storing(t, book, "0", false), "cannot be worked out")
	}
}

func TestARowWhoseFormulasWereSavedAsZeroIsKnown(t *testing.T) {
	s := newStation(t, "p0")
	saveFormerly(t, `{"id":"row-4cd660aaa2dc3a1e3f4a55ef","time":"2027-01-08T13:00:00Z","text":"Road is flooded","place":"0","relayed":true}`, s)
	book := workbook(nil, sheet{"Calls", [][]any{{"Time", "Text", "Address"}, {"2027-01-08 13:00", "Road is flooded", `="Pelican "&"Bridge"`}}})
	expect(t, storing(t, book, "0", true), Options{}, Counts{Repeated: 1}, s)
}
