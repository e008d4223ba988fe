package calls

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/scene"
)

func TestACallIsListedAsReopenedUntilACommanderHasReadIt(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		d, maker, now := openSceneDesk(t.TempDir()), &desk{}, noon.Add(4*time.Hour)
		defer func() { must(d.Close()) }()
		writes := func(word call.Word, text, house string) {
			message := maker.says("ana", word, text, house)
			now = now.Add(time.Minute)
			message.Language, message.Received = call.Familiar, now
			if word == call.Danger {
				message.Plight.Signs = plight.Dying
			}
			check(d.journal.AddCalls(entryOf(scene.Message{Producer: "p1", Call: message})))
		}
		decide := func(made call.Decision, looks bool) {
			made.ID, made.By, now = "C-p1-1", "ops", now.Add(time.Minute)
			if looks {
				made.Seen = check(d.Row(made.ID, 0, 0)).Version
			}
			must(d.Decide(t.Context(), made, now))
		}
		isListed := func() bool {
			return len(check(d.Scenes(SceneQuery{Show: Reopened, Now: now, Limit: 9})).Scenes) == 1
		}
		writes(call.Danger, "my father is dying", "12 elm")
		decide(call.Decision{Owner: new("Boat 3")}, true)
		decide(call.Decision{State: call.Closed}, true)
		writes(call.FollowUp, "the dog is with us", "")
		if !isListed() {
			rt.Fatal("a reopened call is not listed")
		}
		remarks := []call.Decision{{Ticket: new("CAD-17")}, {Note: "logged"}, {Ticket: new("CAD-18"), Note: "moved"}}
		for _, remark := range rapid.SliceOfN(rapid.SampledFrom(remarks), 1, 3).Draw(rt, "remarks") {
			if decide(remark, false); !isListed() {
				rt.Fatalf("%+v, made unread, has taken the call off the list", remark)
			}
		}
		if decide(call.Decision{State: call.Acknowledged}, true); isListed() {
			rt.Fatal("a call that was read and acknowledged is still listed")
		}
	})
}
