package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func readings(t *testing.T, args ...string) (all []reading) {
	t.Helper()
	for line := range strings.Lines(execute(t, readCommand(), args...)) {
		if line[0] != '{' { // the importer's account of the columns
			continue
		}
		all = append(all, reading{})
		if err := json.Unmarshal([]byte(line), &all[len(all)-1]); err != nil {
			t.Fatal(line, err)
		}
	}
	return all
}

func TestReadShowsWhatATextSays(t *testing.T) {
	places := writeTemp(t, "name,aliases,lat,lon\nHeron Flats,,29.37,-89.83\n")
	got := readings(t, "Heron Flats is flooded, we are trapped in the attic", "--places", places)
	if len(got) != 1 {
		t.Fatalf("got %+v", got)
	}
	r := got[0]
	if r.Stance != "happening" || !r.Danger || r.Kind != "flood" || !slices.Contains(r.Kinds, "rescue") ||
		r.Place == nil || r.Place.Source != "gazetteer" || !slices.Contains(r.Names, "Heron Flats") {
		t.Errorf("got %+v", r)
	}
}

func TestReadShowsEachRowOfAFile(t *testing.T) {
	var got []string
	for _, r := range readings(t, "--file", writeTemp(t, "id,text\na,the bridge is down\nb,the bridge is not down\nc,is the bridge down?\n")) {
		got = append(got, r.ID+" "+r.Stance)
	}
	if want := []string{"a happening", "b disputing", "c aside"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestReadWantsATextOrAFile(t *testing.T) {
	for _, args := range [][]string{{}, {"fire", "--file", "calls.csv"}} {
		if out := execute(t, readCommand(), args...); !strings.Contains(out, "give either a text") {
			t.Errorf("%q printed %q", args, out)
		}
	}
}
