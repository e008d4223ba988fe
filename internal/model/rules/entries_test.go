package rules

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/model/geo"
)

func checkEntries(t *testing.T, r *Rules) {
	t.Helper()
	got, err := FromEntries(r.Entries())
	if err != nil {
		t.Fatal(err)
	}
	essence := func(r *Rules) []any {
		return []any{r.Entries(), r.Settings, placesOf(r), r.Muted(), r.MaxWeight(), r.Site("p1")}
	}
	if diff := cmp.Diff(essence(r), essence(got)); diff != "" {
		t.Fatalf("(-sent +received):\n%s", diff)
	}
}

func sampleRules() *Rules {
	r := Default()
	r.Places = []Place{{"Pelican Bridge", []string{"the old swing"}, geo.FromDegrees(29.31, -89.92)}}
	r.Sites = map[string]geo.Point{"p1": geo.FromDegrees(29.3, -90)}
	r.Lexicon.Kinds[2].Weight = 4
	return r
}

func TestAChangeIsOneSmallEntry(t *testing.T) {
	before := sampleRules().Entries()
	rule := func(ruling Ruling) func(*Rules) {
		return func(r *Rules) { *r = *withRulings(*r, ruling) }
	}
	for name, c := range map[string]struct {
		change  func(*Rules)
		entries int
	}{
		"a kind's word": {func(r *Rules) { r.Lexicon.Kinds[0].Words = append(r.Lexicon.Kinds[0].Words, "kaput") }, 1},
		"a stop word":   {func(r *Rules) { r.Lexicon.Stop = slices.Insert(r.Lexicon.Stop, 0, "erm") }, 1},
		"a translation": {func(r *Rules) { r.Lexicon.Facilities[0].Words = append(r.Lexicon.Facilities[0].Words, "Brücke") }, 1},
		"a kind":        {func(r *Rules) { r.Lexicon.Kinds = append(r.Lexicon.Kinds, Kind{Name: "ash", Label: "Ash", Weight: 1}) }, 1},
		"a place":       {rule(Ruling{Action: AddPlace, Name: "Camp", Lat: new(29.0), Lon: new(-90.0)}), 1},
		"an alias":      {rule(Ruling{Action: AddAlias, Name: "Pelican Bridge", Aliases: []string{"Big Rusty"}}), 1},
		"a mute":        {rule(Ruling{Action: Mute, Reporter: "d1"}), 1},
		"a merge":       {rule(Ruling{Action: Merge, Events: []string{"E-1", "E-2"}}), 0},
		"a new order":   {func(r *Rules) { slices.Reverse(r.Lexicon.Plain); slices.Reverse(r.Lexicon.Facilities) }, 0},
	} {
		r := sampleRules()
		c.change(r)
		checkEntries(t, r)
		after := r.Entries()
		added := slices.DeleteFunc(slices.Clone(after), func(entry string) bool {
			_, known := slices.BinarySearch(before, entry)
			return known
		})
		if len(added) != c.entries || len(after) != len(before)+c.entries || len(strings.Join(added, "")) > 40 {
			t.Errorf("%s: %d entries became %d by adding %q, want %d more", name, len(before), len(after), added, c.entries)
		}
	}
}

func TestFromEntriesRefusals(t *testing.T) {
	small := &Rules{Settings: defaultSettings, Lexicon: Lexicon{Kinds: []Kind{{Name: "a", Label: "A", Weight: 1}}}}
	for name, extra := range map[string]string{
		"an empty entry":       "",
		"an unknown entry":     "\x7f",
		"second settings":      string(settingsEntry(Settings{EpochMs: 1000, K: 1, SceneM: 1})),
		"a gap in the kinds":   "\x01\x02\x01b\x01\x01B",
		"a word of no kind":    "\x02\x01\x01b\x01x",
		"an unknown list":      "\x04\x63\x01x",
		"bytes after the last": "\x06\x01xy",
		"half a position":      "\x08Pier\x00\x80\x00",
		"a place off the map":  "\x08Pier\x00\xff\xff\xff\xff\x80\x00\x00\x00",
	} {
		if _, err := FromEntries(append(small.Entries(), extra)); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	_, err := FromEntries(nil)
	wantError(t, "no entries", err, "epoch")
}

func FuzzFromEntries(f *testing.F) {
	r := sampleRules()
	r.Lexicon = Lexicon{Kinds: []Kind{{Name: "a", Label: "A", Weight: 1, Words: []string{"b"}}}, Facilities: r.Lexicon.Facilities[:1], Stop: []string{"c"}}
	entries := r.Entries()
	for _, entry := range entries {
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, extra string) {
		if got, err := FromEntries(append(slices.Clone(entries), extra)); err == nil {
			checkEntries(t, got)
		}
	})
}
