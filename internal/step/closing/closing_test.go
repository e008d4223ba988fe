package closing

import (
	"encoding/json"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// The model keeps, for each part, how many rankings in a row have had it, and whether it is back.
func TestEachPartComesBackByItselfAndEveryTurnIsAnnounced(t *testing.T) {
	type model struct {
		streak int
		isBack bool
	}
	rapid.Check(t, func(t *rapid.T) {
		var course Course
		parts, models := []catalog.ID{1}, map[catalog.ID]model{}
		for epoch := int64(1); epoch < 120; {
			if len(parts) < 4 && rapid.Bool().Draw(t, "splits") {
				from, part := rapid.SampledFrom(parts).Draw(t, "from"), catalog.ID(len(parts)+1)
				course, models[part], parts = course.Split(from, part), models[from], append(parts, part)
			}
			ranked := rapid.SliceOfN(rapid.Bool(), len(parts), len(parts)).Draw(t, "ranked")
			complete := rapid.IntRange(0, 5).Draw(t, "complete") == 3
			for range rapid.SampledFrom([]int{1, 2, ProvingEpochs, ProvingEpochs + 1}).Draw(t, "epochs") {
				for i, part := range parts {
					m, want := models[part], ranking.NoOutcome
					switch {
					case m.isBack:
					case ranked[i]:
						if m.streak++; m.streak == 1 {
							want = ranking.Lapses
						}
						m.isBack = complete || m.streak > ProvingEpochs
					case m.streak > 0:
						m.streak, want = 0, ranking.HoldsAgain
					}
					var got ranking.Outcome
					course, got = course.Next(part, parts, Sight{Epoch: epoch, Ranked: ranked[i], Complete: complete})
					if models[part] = m; got != want {
						t.Fatalf("epoch %d announces %v of part %d, want %v", epoch, got, part, want)
					}
				}
				stored, _ := json.Marshal(course)
				if course = (Course{}); json.Unmarshal(stored, &course) != nil {
					t.Fatalf("it cannot read %s", stored)
				}
				allBack := true
				for _, part := range parts {
					m, state := models[part], course.Of(part)
					if allBack = allBack && m.isBack; state.BackBy(epoch) != m.isBack || (state == Return{}) != (m.streak == 0) {
						t.Fatalf("epoch %d: part %d is %+v, want %+v", epoch, part, state, m)
					}
				}
				if course.BackBy(epoch) != allBack {
					t.Fatalf("epoch %d: the whole is %+v, and its parts %+v", epoch, course, models)
				}
				epoch++
			}
		}
	})
}

func TestARevisionOfThePastCanProveAReturnAndNeverEndsATrial(t *testing.T) {
	for name, c := range map[string]struct {
		was   Return
		sight Sight
		want  Return
		says  ranking.Outcome
	}{
		"it lacks the event":          {Return{ShownIn: 3}, Sight{Epoch: 5, Complete: true}, Return{ShownIn: 3}, ranking.NoOutcome},
		"it is complete, and has it":  {Return{ShownIn: 7}, Sight{Epoch: 5, Ranked: true, Complete: true}, Return{ReturnedIn: 5}, ranking.NoOutcome},
		"it only repeats a trial":     {Return{}, Sight{Epoch: 5, Ranked: true, Repeats: true}, Return{}, ranking.NoOutcome},
		"it repeats, and is complete": {Return{}, Sight{Epoch: 5, Ranked: true, Repeats: true, Complete: true}, Return{ReturnedIn: 5}, ranking.Lapses},
	} {
		c.sight.Past = true
		if got, says := c.was.next(c.sight); got != c.want || says != c.says {
			t.Errorf("%s: got %+v, announcing %v", name, got, says)
		}
	}
}
