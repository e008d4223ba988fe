package events

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// valley is a scene of listed towns, each with a cloudlet, whose streets have the same names.
type valley struct {
	*scene
	towns []town
}

type town struct {
	name, cloudlet string
	middle, site   geo.Point
}

var valleyStreets = strings.Fields("Alder Bayard Cotton Dupre Esplanade Fig Girod Hickory Iberville Julia Kerlerec Laurel Mandeville Nashville Orchid")

func newValley(t *rapid.T) *valley {
	v := &valley{}
	var places []rules.Place
	gapM := rapid.Int64Range(11_000, 45_000).Draw(t, "gap")
	for i, name := range []string{"Abita", "Lacombe", "Folsom"} {
		middle := at(gapM*int64(i), 0)
		v.towns, places = append(v.towns, town{name, fmt.Sprint("p", i), middle, middle.Move(-1100, 1400)}), append(places, listed(name, middle))
	}
	v.scene = newScene(t, len(v.towns), places...)
	v.random = rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 4))
	for _, town := range v.towns {
		v.rules().Sites[town.cloudlet] = town.site
	}
	return v
}

// tell has n new people write at a town's cloudlet. Each takes one of the texts, with a street for STREET and the town for TOWN.
func (v *valley) tell(in town, n int, texts string, where pins) {
	all := strings.Split(texts, "|")
	for range n {
		words := strings.NewReplacer("STREET", valleyStreets[v.random.IntN(len(valleyStreets))], "TOWN", in.name)
		v.sayAt(in.cloudlet, 1, words.Replace(all[v.random.IntN(len(all))]), where)
	}
}

// sometimes gives so many reports in a hundred their pin.
func sometimes(percent int, where pins) pins {
	return func(r *rand.Rand) *geo.Point {
		if r.IntN(100) < percent {
			return where(r)
		}
		return nil
	}
}

func reportersOf(rows []ranking.Event) (n int) {
	for _, e := range rows {
		n += int(e.Reporters)
	}
	return n
}
