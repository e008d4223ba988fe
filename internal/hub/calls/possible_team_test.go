package calls

import (
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

func TestTheTeamOfAPleaWithoutAPlaceIsNotThatOfItsSendersNextCall(t *testing.T) {
	for _, says := range []call.Word{call.Danger, call.FollowUp} {
		d, maker := openSceneDesk(t.TempDir()), &desk{}
		hers := maker.says("ana", says, "I feel dizzy", "")
		if says == call.FollowUp {
			hers.Kind, hers.PleaChance = call.DoubtfulKind, 5
		}
		check(d.journal.AddCalls(entryOf(scene.Message{Producer: "p1", Call: hers})))
		must(d.Decide(t.Context(), call.Decision{ID: "C-p1-1", State: call.Acknowledged, Owner: new("Nurse line"), By: "ops"}, noon))
		check(d.journal.AddCalls(entryOf(scene.Message{Producer: "p1", Call: maker.says("ana", call.Danger, "My father is trapped", "#32 elm")})))
		unowned := check(d.Scenes(SceneQuery{Show: Unowned, Now: noon, Limit: 9})).Scenes
		if len(unowned) != 1 || unowned[0].ID() != "S-p1-2" || len(unowned[0].Nearby) != 1 || !unowned[0].Nearby[0].Has("Nurse line") {
			t.Errorf("after a %v, the scenes that nobody has are %+v", says, unowned)
		}
		must(d.Close())
	}
}
