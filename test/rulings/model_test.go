package rulings

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// scenes are by their IDs, E-1 first. The last is split off from the first.
var scenes = []crowd{
	school,
	{name: "depot", people: 12, text: "Fire at Maple Depot", northM: 20_000, spreadM: 20, at: 1},
	market,
	{name: "library", people: 8, text: "Gas leak at Osprey Library", eastM: 15_000, spreadM: 20, at: 1},
	hotel,
}

const hotelScene, splitRuling = 4, 1

func sceneOf(reporter string) int {
	return slices.IndexFunc(scenes, func(c crowd) bool { return strings.HasPrefix(reporter, c.name) })
}

// model says which scenes are shown as one and which reports are closed, from the rulings alone.
type model struct {
	*story
	// named gives the scenes of each merge, and those that each closing's event had.
	named map[uint64][]int
}

func (m *model) inForce(epoch int64) []rules.Ruling {
	then := rules.Rules{Rulings: slices.DeleteFunc(slices.Clone(m.rules.Rulings), func(r rules.Ruling) bool { return r.FromEpoch > epoch })}
	return then.InForce()
}

// groups gives each scene the lowest that is shown with it.
func (m *model) groups(epoch int64) []int {
	groups, inForce := []int{0, 1, 2, 3, 0}, m.inForce(epoch)
	if slices.ContainsFunc(inForce, func(r rules.Ruling) bool { return r.Seq == splitRuling }) {
		groups[hotelScene] = hotelScene
	}
	for _, r := range inForce {
		if r.Action != rules.Merge {
			continue
		}
		a, b := groups[m.named[r.Seq][0]], groups[m.named[r.Seq][1]]
		for scene, group := range groups {
			if group == max(a, b) {
				groups[scene] = min(a, b)
			}
		}
	}
	return groups
}

func (m *model) close(action rules.Action, scene int) {
	groups, seq := m.groups(m.epoch), m.rule(action, fmt.Sprint("E-", scene+1))
	for other, group := range groups {
		if group == groups[scene] {
			m.named[seq] = append(m.named[seq], other)
		}
	}
}

// check requires that no closed report counts, that every report of a scene that no ruling
// closes does, and that two count for one event just if their scenes are shown as one.
func (m *model) check(b board) {
	epoch := b.Ranking.Epoch
	groups, ranked, eventOf := m.groups(epoch), b.rows(), map[int]string{}
	for i, w := range b.Windows {
		log, events := m.logs[b.Ranking.Producers[i].ID], map[uint64]string{}
		for _, member := range w.Members(b.Scheme) {
			if id := b.Scheme.Events[member.Event].ID.String(); ranked[id] > 0 {
				events[member.Seq] = id
			}
		}
		for seq := tally.Start(w.Cuts) + 1; seq <= w.Cuts.Cut; seq++ {
			report := log[seq-1]
			scene, ruled, closed := sceneOf(report.Reporter), false, false
			for _, r := range m.inForce(epoch) {
				if r.Action.Closes() && slices.Contains(m.named[r.Seq], scene) {
					ruled, closed = true, closed || report.at.Before(r.At)
				}
			}
			id, counts := events[seq]
			if counts && closed || !counts && !ruled {
				m.t.Fatalf("epoch %d: the report of %s counts for %q, and closed is %v: %v", epoch, report.Reporter, id, closed, b)
			}
			if before, known := eventOf[groups[scene]]; counts && known && before != id {
				m.t.Fatalf("epoch %d: the scenes of %s are under %s and %s: %v", epoch, report.Reporter, before, id, b)
			} else if counts {
				eventOf[groups[scene]] = id
			}
		}
	}
	if ids := slices.Sorted(maps.Values(eventOf)); len(slices.Compact(ids)) != len(eventOf) || len(ranked) != len(eventOf) {
		m.t.Fatalf("epoch %d: the groups %v are under %v: %v", epoch, groups, eventOf, b)
	}
	for group, id := range eventOf {
		if scene := slices.IndexFunc(scenes, func(c crowd) bool { return id == fmt.Sprint("E-", sceneOf(c.name)+1) }); scene < 0 || groups[scene] != group {
			m.t.Fatalf("epoch %d: scene %d is under %s: %v", epoch, group, id, b)
		}
	}
}

func TestRandomRulingsCloseAndPartWhatTheyNamed(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &model{newStory(t, rapid.SampledFrom([]int{2, 4, rules.WindowAll}).Draw(t, "window")), map[uint64][]int{}}
		m.tell(scenes...).next()
		m.splitOff("E-1", "Alder Hotel")
		m.next().want(rows{"E-1": 30, "E-2": 12, "E-3": 10, "E-4": 8, "E-5": 20})
		var missed []int64
		anyScene, butHotel := rapid.IntRange(0, hotelScene), rapid.IntRange(0, hotelScene-1)
		t.Repeat(map[string]func(*rapid.T){
			"new people": func(t *rapid.T) {
				c := scenes[anyScene.Draw(t, "scene")]
				m.tell(c.named(fmt.Sprint(c.name, m.now.UnixMilli()), rapid.IntRange(4, 40).Draw(t, "people")))
			},
			"the same people": func(*rapid.T) { m.tell(scenes...) },
			"close": func(t *rapid.T) {
				m.close(rapid.SampledFrom([]rules.Action{rules.Resolve, rules.MarkFalse}).Draw(t, "action"), anyScene.Draw(t, "scene"))
			},
			"merge": func(t *rapid.T) {
				pair := rapid.SliceOfNDistinct(butHotel, 2, 2, rapid.ID).Draw(t, "scenes")
				m.named[m.rule(rules.Merge, fmt.Sprint("E-", pair[0]+1), fmt.Sprint("E-", pair[1]+1))] = pair
			},
			"undo": func(t *rapid.T) { m.undo(rapid.SampledFrom(m.inForce(m.epoch)).Draw(t, "ruling").Seq) },
			"cut":  func(t *rapid.T) { m.cut["p1"] = rapid.Bool().Draw(t, "cut") },
			"miss": func(*rapid.T) { missed = append(missed, m.miss()) },
			"rank": func(*rapid.T) {
				m.check(m.next())
				for ; len(missed) > 0; missed = missed[:len(missed)-1] {
					m.check(m.rank(missed[len(missed)-1]))
				}
			},
		})
		m.check(m.next())
	})
}
