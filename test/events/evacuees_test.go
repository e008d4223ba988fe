package events

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
)

func TestEachBuildingOfAnEvacuatedTownKeepsItsRow(t *testing.T) {
	sorts := []string{"School", "Nursing Home", "Apartments", "Lodge", "Church", "Nursing Home"}
	troubles := []string{"people are trapped at ", "building collapsed at "}
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 7)
			s.random = rand.New(rand.NewPCG(seed, 53))
			pick := func(from ...int) int { return from[s.random.IntN(len(from))] }
			chance := func(percent int) bool { return s.random.IntN(100) < percent }
			town := []string{"Egret Hollow", "Marisol"}[seed%2]
			if seed%4 < 2 {
				s.rules().Places = append(s.rules().Places, listed(town, at(3500, 2000)))
			}
			for _, id := range s.ids {
				s.rules().Sites[id] = *within(20_000, at(-60_000, 0))(s.random)
			}
			place := func(i int) geo.Point { return at(int64(i%3*3500), int64(i/3*4500)) }
			buildings, naming, addingTown := pick(2, 4, 6), pick(40, 70), pick(20, 40, 80)
			named, sent := make([]uint64, buildings), make([]uint64, buildings)
			for i := range buildings {
				stayed := pick(3, 6, 15)
				for range pick(300, 600) {
					text := troubles[i%2] + "the " + strings.ToLower(sorts[i])
					if sent[i]++; chance(naming) {
						text = troubles[i%2] + landmark(i) + " " + sorts[i]
						named[i]++
					}
					if chance(addingTown) {
						text += " in " + town
					}
					switch {
					case chance(stayed):
						s.say(1, text, within(30, place(i)))
					case chance(70):
						s.say(1, text, within(30, s.rules().Sites[s.ids[(s.people+1)%len(s.ids)]]))
					default:
						s.say(1, text, unpinned)
					}
				}
			}
			r := s.after(2)
			countedOfSort, sentOfSort := map[string]uint64{}, map[string]uint64{}
			for i := range buildings {
				row := slices.IndexFunc(r.Events, func(e ranking.Event) bool { return strings.Contains(e.Title, landmark(i)) })
				most := named[i] // "the nursing home" may be either of them
				for j := range buildings {
					if sorts[j] == sorts[i] {
						most += sent[j] - named[j]
					}
				}
				if row < 0 || r.Events[row].Reporters < named[i] || r.Events[row].Reporters > most {
					t.Fatalf("%d of %d name %s, but %s", named[i], sent[i], landmark(i), brief(r))
				}
				s.wantAt(r.Events[row], 200, place(i))
				countedOfSort[sorts[i]] += r.Events[row].Reporters
				sentOfSort[sorts[i]] += sent[i]
			}
			for sort, counted := range countedOfSort {
				if counted > sentOfSort[sort] {
					t.Errorf("%d tell of a %s, but %s", sentOfSort[sort], sort, brief(r))
				}
			}
		})
	}
}
