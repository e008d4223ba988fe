package position

import (
	"encoding/csv"
	"os"
	"testing"
)

func TestGridReferencesAgreeWithGeographicLib(t *testing.T) {
	file, err := os.Open("testdata/grid.csv")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader := csv.NewReader(file)
	reader.Comment = '#'
	lines, err := reader.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range lines {
		want, _ := Parse(line[0], nil)
		for _, reference := range line[1:] {
			if got, ok := Find(reference, &want.At); !ok || got.At.Distance(want.At) > 3 {
				t.Errorf("%s gives %v, %v; want %v", reference, got.At, ok, want.At)
			}
		}
	}
}
