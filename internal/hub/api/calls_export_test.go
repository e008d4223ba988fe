package api_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestAClosedCallLeavesItsTeamsMap(t *testing.T) {
	h, drawn := newHub(t), takMap{}
	h.Call("p0", apitest.Attic(1))
	for want, decision := range []string{`{"owner": "Boat 3"}`, `{"state": "closed"}`} {
		h.do(http.MethodPost, "/v1/calls/C-p0-1", decision)
		if drawn.take(t, h.get("/v1/calls.cot?owner=Boat+3")); len(drawn) != 1-want {
			t.Errorf("after %s, the map has %v", decision, drawn)
		}
	}
}

// A map that follows `since` has the calls of the scenes that it has chosen, whichever call of a scene is assigned, closed or moved.
func TestSinceKeepsATrueCopyOfChosenScenes(t *testing.T) {
	for seed := range uint64(6) {
		h, dice := newHub(t), rand.New(rand.NewPCG(seed, 3))
		chosen := "/v1/calls.cot?" + []string{"show=unowned", "owner=Boat+3", "show=news"}[seed%3]
		drawn, version, keys := takMap{}, "0", map[int]uint64{}
		for seq := range uint64(30) {
			if phone := dice.IntN(5); dice.IntN(2) == 0 {
				plea := pleaAt(seq+1, fmt.Sprint("phone-", phone), 10+dice.IntN(2))
				plea.At, plea.PrecisionM, plea.Corrects, keys[phone] = apitest.Attic(1).At, 10, keys[phone], plea.Key
				h.Call("p0", plea)
			} else if rows := decode[struct{ Calls []struct{ ID string } }](t, h.get("/v1/calls")).Calls; len(rows) > 0 {
				h.do(http.MethodPost, "/v1/calls/"+rows[dice.IntN(len(rows))].ID, []string{`{"owner": "Boat 3"}`, `{"owner": ""}`, `{"state": "closed"}`}[dice.IntN(3)])
			}
			changes, whole := h.do(http.MethodGet, chosen+"&since="+version, ""), takMap{}
			drawn.take(t, changes.Body.String())
			version = changes.Header().Get("Crest-Calls-Version")
			if whole.take(t, h.get(chosen)); !maps.Equal(drawn, whole) {
				t.Fatalf("seed %d, step %d: the copy of %s has %v, and not %v", seed, seq, chosen, drawn, whole)
			}
		}
	}
}

func TestAFileOfPossiblePleasIsWholeOrSaysWhatItLacks(t *testing.T) {
	h, pleas, stubs := newHub(t), make([]call.Call, 2400), call.Stubs{}
	for i := range pleas {
		plea := pleaAt(uint64(i+1), fmt.Sprint("phone-", i), i)
		plea.Origin = report.OriginID{Producer: "p0", Boot: 1, Counter: plea.Seq}
		plea.Key, plea.Says, plea.Kind, plea.PleaChance = call.KeyOf(plea.Origin), call.FollowUp, call.DoubtfulKind, 5
		pleas[i], stubs = plea, append(stubs, call.Stub{Origin: plea.Origin, Sender: call.SenderKey(plea.Reporter), PleaChance: plea.PleaChance})
	}
	deliver := func(b call.Batch) {
		if _, err := h.ledger.AddCalls(&call.Entry{At: h.Now(), Deliveries: []call.Delivery{{Producer: "p0", Batch: b}}}); err != nil {
			t.Error(err)
		}
	}
	wantPart := func(held int) {
		t.Helper()
		reply, lacked := h.do(http.MethodGet, "/v1/calls.csv?kind=doubtful&wait=0&download", ""), fmt.Sprint(len(pleas)-held)
		lines, says := strings.Count(reply.Body.String(), "\n"), reply.Header()
		if reply.Code != http.StatusOK || lines != 1+held || says.Get("Crest-Unfetched") != lacked || !strings.Contains(says.Get("Content-Disposition"), "-lacks-"+lacked+".csv") {
			t.Fatalf("with %d texts, it gives %d, %d lines and %v", held, reply.Code, lines, says)
		}
	}
	deliver(call.Batch{Stubs: stubs})
	wantPart(0)
	deliver(call.Batch{Calls: pleas[:1500]})
	wantPart(1500)
	deliver(call.Batch{Calls: pleas[1500:]})
	if lines := strings.Count(h.get("/v1/calls.csv?kind=doubtful"), "\n"); lines != 1+len(pleas) {
		t.Errorf("the file has %d lines", lines)
	}
}
