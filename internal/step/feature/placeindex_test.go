package feature

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/model/rules"
)

// Whichever places and aliases come from rulings, reports read as if the file held them all.
func TestRuledPlacesReadAsListedOnes(t *testing.T) {
	whole := gulfRules()
	whole.Places = append(whole.Places,
		rules.Place{Name: "Київ", At: shelter.Move(100, 900)}, rules.Place{Name: "東京駅", At: shelter.Move(900, 100)},
		rules.Place{Name: "Zlorka", Aliases: []string{"Zlorka Bridge"}, At: shelter.Move(500, 500)}, rules.Place{Name: "12 Elm Street", At: shelter.Move(50, 700)})
	reports := append(babble(whole, 2000), say("fire in Kyiv"), say("東京駅で火事"), say("flood at Zlroka"))
	listed := NewExtractor(whole)
	for seed := range uint64(8) {
		dice, r := rand.New(rand.NewPCG(seed, 3)), gulfRules()
		r.Places = nil
		for _, p := range whole.Places {
			if dice.IntN(2) == 0 && p.Aliases != nil {
				r.Rulings = append(r.Rulings, rules.Ruling{Action: rules.AddAlias, Name: p.Name, Aliases: p.Aliases})
				p.Aliases = nil
			}
			if lat, lon := p.At.Degrees(); dice.IntN(2) == 0 && p.Name != "Lincoln Elementary School" {
				r.Rulings = append(r.Rulings, rules.Ruling{Action: rules.AddPlace, Name: p.Name, Aliases: p.Aliases, Lat: &lat, Lon: &lon})
			} else {
				r.Places = append(r.Places, p)
			}
		}
		for i := range r.Rulings {
			r.Rulings[i].Seq = uint64(i + 1)
		}
		ruled := NewExtractor(r)
		for _, rep := range reports {
			if diff := cmp.Diff(listed.Extract(rep, &shelter), ruled.Extract(rep, &shelter)); diff != "" {
				t.Fatalf("seed %d, %+v (-listed +ruled):\n%s", seed, rep, diff)
			}
		}
	}
}

func TestARulingKeepsTheFilesIndex(t *testing.T) {
	before, after := gulfRules(), gulfRules()
	after.Rulings = []rules.Ruling{{Seq: 1, By: "ops", Action: rules.AddAlias, Name: "Marisol", Aliases: []string{"Mari"}}}
	var cloudlet []*Extractor
	for _, r := range []*rules.Rules{before, after} {
		sent, err := rules.FromEntries(slices.Clone(r.Entries()))
		if err != nil {
			t.Fatal(err)
		}
		held := sent.Vocabulary()
		defer runtime.KeepAlive(held) // as a cloudlet does
		cloudlet = append(cloudlet, ExtractorOf(held))
	}
	if cloudlet[0] == cloudlet[1] || cloudlet[0].gazetteer.file != cloudlet[1].gazetteer.file {
		t.Error("a cloudlet indexes the file again")
	}
	held := before.Vocabulary()
	defer runtime.KeepAlive(held)
	if ExtractorOf(held).gazetteer.file != ExtractorOf(after.Vocabulary()).gazetteer.file {
		t.Error("a hub indexes the file again")
	}
}
