package feature

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// babble returns seeded reports that mix the lexicon, the gazetteer, made-up
// words and noise.
func babble(r *rules.Rules, n int) []*report.Report {
	dice := rand.New(rand.NewPCG(1, 2))
	l := r.Lexicon
	pools := [][]string{l.Damage, l.Lack, l.Near, l.Links, l.Stop, l.Stop, l.Plain, {",", ".", "9", "5th", "🔥", "&amp;", "\xff", "l'eau"}, nil, nil, nil}
	for _, k := range l.Kinds {
		pools[8] = append(append(pools[8], k.Words...), k.Things...)
	}
	for _, f := range l.Facilities {
		pools[9] = append(pools[9], f.Name)
	}
	for _, p := range r.Places {
		pools[10] = append(pools[10], p.Name)
	}
	word := func() string {
		pool := pools[dice.IntN(len(pools))]
		w := pool[dice.IntN(len(pool))]
		switch at := dice.IntN(len(w)); dice.IntN(12) {
		case 0:
			return w[:at] + w[at+1:]
		case 1:
			return strings.ToUpper(w[:1]) + w[1:]
		case 2:
			return madeUp(dice.IntN(2000))
		}
		return w
	}
	reports := make([]*report.Report, n)
	for i := range reports {
		var words []string
		for range 1 + dice.IntN(14) {
			words = append(words, word())
		}
		reports[i] = &report.Report{Text: strings.Join(words, " ")}
		if dice.IntN(3) == 0 {
			reports[i].Tags = []string{word(), "#" + word() + word()}
		}
		if dice.IntN(3) > 0 {
			pinned(reports[i], shelter.Move(dice.Int64N(1<<dice.IntN(15)), dice.Int64N(100)), dice.Float64()*1000)
		}
	}
	return reports
}

// madeUp returns the nth of many different names.
func madeUp(n int) string {
	syllables := strings.Fields("ka lor mi nus ta vel zo ber dun fi gra hol")
	name := "Z"
	for n += len(syllables); n > 0; n /= len(syllables) {
		name += syllables[n%len(syllables)]
	}
	return name
}

func checkRoundTrip(t *testing.T, sender, receiver *Extractor, r *report.Report, site *geo.Point) {
	t.Helper()
	f := sender.Extract(r, site)
	f.PleaChance = 0 // It does not travel.
	var w wire.Writer
	sender.Encode(&w, &f, site)
	in := wire.NewReader(w)
	got := receiver.Decode(in, site)
	if err := in.End(); err != nil {
		t.Fatalf("%+v: %v", r, err)
	}
	if diff := cmp.Diff(f, got); diff != "" {
		t.Fatalf("%+v (-sent +received):\n%s", r, diff)
	}
	var kept wire.Writer
	sender.Keep(&kept, &f, site)
	if diff := cmp.Diff(f, sender.Kept(nil, kept, site)); diff != "" {
		t.Fatalf("%+v (-read +kept):\n%s", r, diff)
	}
}

func TestACloudletAndTheHubReadAlike(t *testing.T) {
	r := gulfRules()
	r.Rulings = []rules.Ruling{{Seq: 1, By: "ops", Action: rules.AddAlias, Name: "Marisol", Aliases: []string{madeUp(7)}}}
	sent, err := rules.FromEntries(r.Entries())
	if err != nil {
		t.Fatal(err)
	}
	hub, cloudlet := NewExtractor(r), NewExtractor(sent)
	for i, rep := range babble(r, 5000) {
		site := []*geo.Point{&shelter, nil}[i%2]
		if diff := cmp.Diff(hub.Extract(rep, site), cloudlet.Extract(rep, site)); diff != "" {
			t.Fatalf("%+v (-hub +cloudlet):\n%s", rep, diff)
		}
		checkRoundTrip(t, cloudlet, hub, rep, site)
	}
}

// With one slot in each cache, nearly every look-up evicts another's entry.
func TestResultsDoNotDependOnTheCaches(t *testing.T) {
	r := gulfRules()
	roomy, cramped := NewExtractor(r), NewExtractor(r)
	cramped.words, cramped.splits, cramped.phrases = cramped.words[:1], cramped.splits[:1], cramped.phrases[:1]
	reports := babble(r, 4000)
	var workers sync.WaitGroup
	for worker := range 4 {
		workers.Go(func() {
			for _, rep := range reports[worker*1000:][:1000] {
				if diff := cmp.Diff(roomy.Extract(rep, &shelter), cramped.Extract(rep, &shelter)); diff != "" {
					t.Errorf("%+v (-roomy +cramped):\n%s", rep, diff)
					return
				}
			}
		})
	}
	workers.Wait()
}

func TestPhotoOnly(t *testing.T) {
	e := NewExtractor(gulfRules())
	for line, want := range map[string]bool{"": true, " \n| ": true, "🙏": false, "hello": false, "|sos": false} {
		r := pinned(say(line), pelicanBridge, 20)
		if f := e.Extract(r, &shelter); f.PhotoOnly != want || f.Source != Pin {
			t.Errorf("%q: %+v, want PhotoOnly %t and a pin", line, f, want)
		}
		checkRoundTrip(t, e, e, r, &shelter)
	}
}

func TestDecodeRefusesWhatExtractCannotGive(t *testing.T) {
	e := NewExtractor(gulfRules())
	phrase := func(text string) string {
		w := wire.Writer("\x10\x00\x00")
		e.encodePhrase(&w, &Phrase{Text: text})
		return string(w)
	}
	if in := wire.NewReader([]byte(phrase("zork"))); len(e.Decode(in, nil).Phrases) != 1 {
		t.Fatalf("a good phrase: %v", in.Err())
	}
	for name, data := range map[string]string{
		"a phrase too long":        phrase(strings.Repeat("zork ", 14)),
		"an unknown symbol":        "\x10\x00\x00\x06\xff",
		"nothing":                  "",
		"an unknown kind":          "\x00\x3f\x00",
		"more kinds, but no first": "\x08\x00\x01\x01\x00",
		"an unknown precision":     "\x01\x00\x00\x7f\x00\x00",
		"a place off the earth":    "\x01\x00\x00\x00\x80\x80\x80\x10\x00",
		"a site that is unknown":   "\x03\x00\x00\x00",
		"too many phrases":         "\x50\x00\x00\x01\x01\x01\x01\x01",
		"an unlisted place":        "\x10\x00\x00\x7f",
		"an endless phrase":        "\x10\x00\x00\xfe\xff\xff\xff\x0f",
		"a phrase cut short":       phrase("zork")[:5],
		"a phrase with no name":    phrase("the"),
		"a phrase with an escape":  phrase("zork\x1b"),
		"a phrase not in UTF-8":    phrase("zork\xff"),
	} {
		in := wire.NewReader([]byte(data))
		if f := e.Decode(in, nil); in.Err() == nil || !cmp.Equal(f, Features{}) {
			t.Errorf("%s: decoded as %+v, error %v", name, f, in.Err())
		}
	}
}

func TestANameTakesAboutHalfItsLength(t *testing.T) {
	e := NewExtractor(rules.Default())
	for text, want := range map[string]int{"Zorvath Bridge": 7, "ZORVATH BRIDGE": 7, "puente de zorvath": 9, "Pelican Causeway": 4, "Peñón": 10} {
		packed, c := e.dictionary.pack(text)
		if got := string(e.dictionary.unpack(nil, packed, c)); got != text || len(packed) != want {
			t.Errorf("%q takes %d bytes, want %d, and comes back as %q", text, len(packed), want, got)
		}
	}
}

func FuzzExtract(f *testing.F) {
	for _, r := range babble(gulfRules(), 50) {
		f.Add(r.Text, strings.Join(r.Tags, ""), 29.3, -89.9, 30.0)
	}
	f.Add(strings.Repeat("Zork", 5000), "#"+strings.Repeat("a", 39), -90.0, 180.0, -1.0)
	f.Add("한국 İstanbul ǅ e\u0301 1️⃣ ß", "#Peli\u0301canobridge's", 0.0, 0.0, 0.0)
	for _, ways := range addresses {
		f.Add(strings.Join(ways, ". "), ways[0], 0.0, 0.0, 0.0)
	}
	for name, ways := range foreignNames {
		f.Add(strings.Join(ways, ". "), name, 0.0, 0.0, 0.0)
	}
	f.Add("right here, 29.45123, -89.60456 or G8JV+F9", "geo:29.5,-89.6", 25.2, 55.3, 0.0)
	r := gulfRules()
	r.Places = append(r.Places, foreignRules().Places...)
	sender, receiver := NewExtractor(r), NewExtractor(r)
	f.Fuzz(func(t *testing.T, text, tag string, lat, lon, accuracy float64) {
		r := &report.Report{Text: text, Tags: []string{tag}, Location: &report.Location{Lat: lat, Lon: lon, AccuracyM: accuracy}}
		checkRoundTrip(t, sender, receiver, r, &shelter)
		checkRoundTrip(t, sender, receiver, &report.Report{Text: tag, Place: text}, nil)
		checkRoundTrip(t, sender, receiver, &report.Report{Text: "fire", Danger: len(tag)%2 == 0, Landmark: &report.Landmark{Name: text, Lat: lat, Lon: lon}}, &shelter)
		sender.Phrase(text)
	})
}

func FuzzDecode(f *testing.F) {
	e := NewExtractor(gulfRules())
	for _, r := range babble(gulfRules(), 50) {
		var w wire.Writer
		features := e.Extract(r, &shelter)
		e.Encode(&w, &features, &shelter)
		f.Add([]byte(w))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first := e.Decode(wire.NewReader(data), &shelter)
		var w wire.Writer
		e.Encode(&w, &first, &shelter)
		if diff := cmp.Diff(first, e.Decode(wire.NewReader(w), &shelter)); diff != "" {
			t.Fatalf("%q changes when sent again:\n%s", data, diff)
		}
	})
}

// largeGazetteer has n places with two names each.
func largeGazetteer(n int) *rules.Rules {
	r := gulfRules()
	for i := range n {
		sort := r.Lexicon.Facilities[i%len(r.Lexicon.Facilities)].Name
		r.Places = append(r.Places, rules.Place{Name: madeUp(i/2) + " " + sort, Aliases: []string{"old " + madeUp(i)}, At: shelter.Move(int64(i), 0)})
	}
	return r
}

func BenchmarkNewExtractor(b *testing.B) {
	for _, places := range []int{0, 1000, 50_000} {
		b.Run(fmt.Sprint(places, " places"), func(b *testing.B) {
			r := largeGazetteer(places)
			b.ReportAllocs()
			for b.Loop() {
				NewExtractor(r)
			}
		})
	}
}

// BenchmarkExtract also runs without the caches, to show what they save.
func BenchmarkExtract(b *testing.B) {
	r := largeGazetteer(1000)
	reports := babble(r, 10_000)
	for _, cached := range []bool{true, false} {
		b.Run(fmt.Sprint("cached=", cached), func(b *testing.B) {
			e := NewExtractor(r)
			if !cached {
				e.words, e.splits, e.phrases = e.words[:1], e.splits[:1], e.phrases[:1]
			}
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				for i := rand.IntN(len(reports)); pb.Next(); i++ {
					e.Extract(reports[i%len(reports)], &shelter)
				}
			})
		})
	}
}
