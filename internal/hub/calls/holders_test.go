package calls

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// Decisions come before or after their messages, replies are lost, and the hubs are restored.
func TestEachHolderHearsEveryDecisionAndThatItsCallWasSeen(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		x, watch := newDraftIndex(db), homeward.Watch{Cloudlet: rapid.SampledFrom([]string{"p1", "carrier"}).Draw(t, "holder")}
		var entries []*call.Entry
		var restored time.Time
		var made uint64
		heard := map[uint64]bool{}
		take := func(e *call.Entry) {
			e.Restored, entries = restored, append(entries, e)
			x.take(e)
		}
		origin := func() report.OriginID {
			return report.OriginID{Producer: "p1", Boot: 1, Counter: rapid.Uint64Range(1, 5).Draw(t, "message")}
		}
		ask := func() (more bool) {
			decisions, now := x.unheard([]homeward.Watch{watch}, 200)
			for _, d := range decisions {
				heard[d.Key], watch = true, now[0]
			}
			return len(decisions) > 0
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				o := origin()
				by := rapid.SampledFrom([]string{"p1", "carrier"}).Draw(t, "by")
				take(entryOf(scene.Message{Producer: by, Call: call.Call{Seq: o.Counter, Origin: o, Key: call.KeyOf(o), Received: noon}}))
			},
			"decide": func(*rapid.T) {
				made++
				d := &call.Decision{Effect: call.Effect{Key: made, Order: milliOf(noon) + made}}
				d.Add(call.Cover{State: call.Closed}, call.Ref{Key: call.KeyOf(origin())})
				take(&call.Entry{Format: call.Format, Decision: d, Again: true})
			},
			"ask":        func(*rapid.T) { ask() },
			"lose reply": func(*rapid.T) { x.unheard([]homeward.Watch{watch}, 200) },
			"restore": func(t *rapid.T) {
				x, entries, restored = newDraftIndex(db), entries[:rapid.IntRange(0, len(entries)).Draw(t, "kept")], timeOfMark(milliOf(restored)+1)
				for _, e := range entries {
					x.take(e)
				}
				take(&call.Entry{Format: call.Format})
			},
		})
		for ask() {
		}
		held, seen, wantSeen := map[uint64]bool{}, map[uint64]bool{}, map[uint64]bool{}
		for _, e := range entries {
			for _, d := range e.Deliveries {
				held[d.Calls[0].Key] = held[d.Calls[0].Key] || slices.Contains([]string{"p1", d.Producer}, watch.Cloudlet)
			}
		}
		for _, e := range entries {
			if d := e.Decision; d != nil && held[d.Covers[0].Seen[0].Key] {
				if wantSeen[d.Covers[0].Seen[0].Key] = true; !heard[d.Key] {
					t.Fatalf("decision %d was never heard", d.Key)
				}
			}
		}
		for _, reply := range x.nextPost(watch.Cloudlet, call.Held{}, 1<<20, noon).Replies {
			seen[call.KeyOf(reply.To[0])] = true
		}
		if !maps.Equal(seen, wantSeen) {
			t.Fatalf("it hears that %v were seen, and %v were", seen, wantSeen)
		}
	})
}

func TestAnAnswerSaysWhetherItWasTexted(t *testing.T) {
	d := newDesk(t)
	d.deliver(d.from("sms-1", 0, func(c *call.Call) { c.Origin = report.OriginID{Producer: "home", Boot: 1, Counter: 1} }))
	answer := check(d.book.CallEntry(check(d.rule(1, call.Decision{Answer: &call.Answer{Text: "a boat comes"}})).Undo)).Decision.Key
	must(d.NoteTexted([]uint64{answer}, noon))
	must(d.viewWhole(t.Context(), func(x index) error {
		if post := check(call.DecodePost(x.nextPost("home", call.Held{}, 999, noon).Encode())); !slices.Equal(post.Texted, []uint64{answer}) {
			t.Errorf("the post is %+v", post)
		}
		return nil
	}))
}
