package outage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
	"crest/internal/lab/remains"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

func (r *rig) formSaysDrill(cloudlet int) (says bool) {
	r.Helper()
	r.until("the form is served", func() bool {
		status, form := exchange(http.MethodGet, r.layout.Cloudlets[cloudlet].URL, http.Header{}, nil)
		says = bytes.Contains(form, []byte("This is an exercise"))
		return status == http.StatusOK
	})
	return says
}

func errorIf(isSo bool, wrong string) error {
	if isSo {
		return errors.New(wrong)
	}
	return nil
}

func (r *rig) refuses(cause string, args ...string) {
	r.Helper()
	out, err := exec.Command(program, append(args, "--dir", r.layout.Dir)...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), cause) {
		r.Fatalf("crest %v: %v: %s; want a refusal with %q", args, err, out, cause)
	}
}

func (r *rig) wantText(path, wanted string) {
	r.Helper()
	r.until(path+" has "+wanted, func() bool {
		_, body := r.request(http.MethodGet, path, "")
		return bytes.Contains(body, []byte(wanted))
	})
}

// awaitFollowing returns once every cloudlet works in the running operation.
func (r *rig) awaitFollowing() {
	r.Helper()
	r.until("every cloudlet follows", func() bool {
		all := get[struct{ Operations []operation.Listed }](r, "/v1/operations").Operations
		return len(all[len(all)-1].Unreached) == 0
	})
}

func TestFromADrillToAStorm(t *testing.T) {
	for _, hubs := range []int{1, 3} {
		t.Run(fmt.Sprint(hubs, " hubs"), func(t *testing.T) {
			r := start(t, plan{hubs: hubs})
			r.crest("token", "create", "Sector 4")
			r.crest("operation", "start", "spring", "--drill")
			r.awaitFollowing()
			if !r.formSaysDrill(far) {
				t.Fatal("the drill's form does not say so")
			}
			r.tell(near, market, 4)
			played := r.ranked(market)[0]
			r.wantCalls(map[string]call.State{r.call(household(0, attic)): call.Open})
			restore := r.backUp()

			heal := cut(r, far)
			r.call(household(1, attic))
			r.tell(far, market, 3)
			revive := func() {}
			if hubs > 1 {
				r.kill(r.nodes.Hubs[2])
				revive = r.nodes.Hubs[2].Revive
			}
			r.crest("operation", "start", "storm", "--wait", "0s")
			knownbug.Always(t, "away-form-says-exercise", errorIf(r.formSaysDrill(far), "the storm has begun, and a form says that no help is sent"))
			real := r.call(household(2, attic))
			r.tell(far, depot, 5)
			revive()
			heal()
			fetched := map[string]int{}
			wantStorm := func(calls ...string) {
				t.Helper()
				r.awaitFollowing()
				states := map[string]call.State{}
				for _, id := range calls {
					states[id] = call.Open
				}
				r.wantCallsWith(states, fetched)
				r.ranked(depot)
				if p := r.settled(); p.at(depot).Reporters != 5 || p.at(depot).ID == played || p.at(market).ID != "" {
					t.Fatalf("the storm's ranking is %+v", p.Events)
				}
				r.wantText("/v1/status", `"drill":false,"operation":"storm"`)
				r.wantText("/v1/status", `"backlog":{"epochs":0,"cloudlets":[]}`)
				r.wantText("/v1/rankings/latest.cap", "<status>Actual</status>")
				r.wantText("/v1/tokens", "Sector 4")
				if r.formSaysDrill(far) {
					t.Fatal("the storm's form says that it is an exercise")
				}
			}
			wantStorm(real)
			again := r.call(household(0, attic)) // The actor's phone uses the same id.
			wantStorm(real, again)
			correction := household(1, attic+", this is real")
			correction.Corrects = 2 // That actor's call in the drill.
			corrected := r.call(correction)
			fetched[corrected] = 1 // Its sender has said that it is real, so that call joins it.
			r.hub = hubs - 1
			wantStorm(real, again, corrected)
			r.wantText("/v1/operations/spring/rankings/latest.cap", "<status>Exercise</status>")
			r.wantText("/v1/operations/spring/calls", "trapped in the attic")

			storm := r.settled().at(depot).ID
			restore()
			wantStorm(real, again, corrected)
			if id := r.settled().at(depot).ID; id != storm {
				t.Errorf("after the restore, %s is %s", storm, id)
			}
			r.wantText("/v1/operations/spring/rankings/latest", played)
		})
	}
}

func TestARealOperationEndsOnlyWithItsCallsCarriedOver(t *testing.T) {
	r := start(t, plan{})
	r.tell(near, market, 4)
	r.request(http.MethodPost, "/v1/incidents/"+r.ranked(market)[0], `{"status": "assigned", "owner": "Engine 4", "by": "Sector 4"}`)
	r.wantText("/v1/incidents", "Engine 4")
	closed, open := r.call(household(0, attic)), r.call(household(1, attic))
	r.wantCalls(map[string]call.State{closed: call.Open, open: call.Open})
	r.decide(closed, call.Closed)
	r.request(http.MethodPost, "/v1/calls/"+open, `{"state": "acknowledged", "owner": "Boat 7", "by": "Sector 4"}`)
	r.settled()
	restore := r.backUp()
	heal := cut(r, far)
	unsent := r.call(household(2, attic))
	r.tell(far, depot, 5)
	r.without(far)

	r.refuses("--carry", "operation", "start", "second")
	r.refuses("close them", "operation", "start", "second", "--drill")
	r.refuses("choose a new name", "operation", "start", "Unnamed", "--carry")
	r.crest("operation", "start", "second", "--carry", "--wait", "0s")
	r.wantCalls(map[string]call.State{open: call.Acknowledged})
	r.wantText("/v1/calls/"+open, "Boat 7")
	if _, incidents := r.request(http.MethodGet, "/v1/incidents", ""); !bytes.Contains(incidents, []byte("Engine 4")) {
		t.Fatal("an assigned incident is only in the ended operation")
	}
	r.decide(open, call.Closed)
	r.without(far)
	r.refuses("may have pleas that wait at p2", "operation", "start", "third", "--drill")

	heal()
	r.wantCalls(map[string]call.State{open: call.Closed, unsent: call.Open})
	r.ranked(depot)
	if p := r.settled(); p.at(market).ID != "" {
		t.Fatalf("the second operation's ranking is %+v", p.Events)
	}
	r.wantText("/v1/operations/unnamed/calls?state=closed", closed)

	restore()
	r.wantText("/v1/calls/"+open, "Boat 7")
	r.wantCalls(map[string]call.State{open: call.Acknowledged, unsent: call.Open})
}

// unsure has more people write possible pleas at far than a cloudlet sends whole, and returns the IDs of their rows.
func (r *rig) unsure(first int) (ids []string) {
	r.Helper()
	reports := make([]report.Report, 90)
	for i := range reports {
		reports[i] = household(first+i, "I feel dizzy")
	}
	for _, line := range saveAtOnce(r, far, reports) {
		var receipt report.Receipt
		r.must(json.Unmarshal(line, &receipt))
		ids = append(ids, fmt.Sprintf("C-%s-%d", receipt.Producer, receipt.Seq))
	}
	slices.Sort(ids)
	return ids
}

// awaitUnfetched returns once the hubs know of so many possible pleas, and lack some of their texts.
func (r *rig) awaitUnfetched(all int) {
	r.Helper()
	r.until("the hubs count the possible pleas", func() bool {
		type sums struct{ Doubtful, Unfetched int }
		counts := get[struct{ Counts sums }](r, "/v1/calls").Counts
		return counts.Doubtful == all && counts.Unfetched > 0
	})
}

func (r *rig) wantPossiblePleas(ids []string) {
	r.Helper()
	r.until("every possible plea has a row", func() bool {
		var listed []string
		for _, row := range get[callsPage](r, "/v1/calls?kind=doubtful&limit=500&wait=1").Calls {
			listed = append(listed, row.ID)
		}
		slices.Sort(listed)
		return slices.Equal(listed, ids)
	})
}

func TestPossiblePleasOutlastARealOperation(t *testing.T) {
	r := start(t, plan{})
	ids := r.unsure(0)
	r.awaitUnfetched(len(ids))
	r.settled()
	r.crest("operation", "start", "spring", "--drill")
	r.crest("operation", "start", "storm")
	r.settled()
	r.crest("operation", "start", "third")
	r.crest("operation", "purge", "unnamed")
	r.wantPossiblePleas(ids)
}

func TestOnlyRealPossiblePleasOutlastADrill(t *testing.T) {
	r := start(t, plan{})
	heal := r.startADrillWithoutFar()
	real := r.unsure(0)
	heal()
	r.awaitFollowing()
	r.awaitUnfetched(len(real) + len(r.unsure(len(real))))
	r.crest("operation", "start", "storm")
	r.awaitUnfetched(len(real))
	r.wantPossiblePleas(real)
}

func TestADrillNeverSwallowsARealPlea(t *testing.T) {
	r := start(t, plan{epoch: "10s"})
	r.await("every cloudlet is counted", func(p published) bool { return p.Complete })
	heal := cut(r, far)
	plea := r.call(household(0, attic))
	r.refuses("may have pleas that wait at p2", "operation", "start", "spring", "--drill")
	heal()
	r.wantCalls(map[string]call.State{plea: call.Open})
}

// startADrillWithoutFar uses that hubs which have never counted a cloudlet leave it out of the roll call.
func (r *rig) startADrillWithoutFar() (heal func()) {
	r.Helper()
	heal = cut(r, far)
	r.without(far)
	r.kill(r.nodes.Hubs[0])
	r.crest("restore", "--empty")
	r.must(os.RemoveAll(filepath.Join(r.layout.Dir, "config", "hubs", "h0.witness", "trace")))
	r.nodes.Hubs[0].Revive()
	r.crest("operation", "start", "spring", "--drill", "--wait", "0s")
	return heal
}

func (r *rig) wantBeforeEveryActor() {
	r.Helper()
	const anActorsMost = 295
	for _, row := range get[callsPage](r, "/v1/calls").Calls {
		if row.Real != (row.Urgency > anActorsMost) {
			r.Errorf("%s has an urgency of %d, and is real: %v", row.ID, row.Urgency, row.Real)
		}
	}
}

// wantOnlyTheFirstCallReal reads a drill's two calls in each format, and as a webhook gets them.
func (r *rig) wantOnlyTheFirstCallReal() {
	r.Helper()
	for path, marks := range map[string][2]string{
		"/v1/calls": {`"real":true`, calls.NoExercise}, "/v1/scenes": {`"real":true`, calls.NoExercise}, "/v1/calls.csv": {",false\n", ",true\n"},
		"/v1/calls.geojson": {`"real":true`, `"exercise":true`}, "/v1/calls.cot": {calls.NoExercise, "opex"}, "/v1/calls.kml": {calls.NoExercise, "Exercise: Call"},
	} {
		if _, body := r.request(http.MethodGet, path, ""); bytes.Count(body, []byte(marks[0])) != 1 || bytes.Count(body, []byte(marks[1])) != 1 {
			r.Errorf("%s should have each of %q once: %s", path, marks, body)
		}
	}
	r.wantBeforeEveryActor()
	var exercise sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var push struct {
			Exercise bool
			Data     struct{ ID string }
		}
		if json.NewDecoder(request.Body).Decode(&push) == nil {
			exercise.Store(push.Data.ID, push.Exercise)
		}
	}))
	defer receiver.Close()
	r.crest("webhook", "add", receiver.URL)
	r.until("only the second scene is pushed as an exercise", func() bool {
		first, _ := exercise.Load("S-p2-1")
		second, _ := exercise.Load("S-p2-2")
		return first == false && second == true
	})
}

func TestAPleaIsRealUntilItsFormSaysOtherwise(t *testing.T) {
	for _, returnsInTheDrill := range []bool{true, false} {
		t.Run(fmt.Sprint("back in the drill: ", returnsInTheDrill), func(t *testing.T) {
			r := start(t, plan{})
			heal := r.startADrillWithoutFar()
			want := map[string]call.State{r.call(household(0, attic)): call.Open}
			if returnsInTheDrill {
				heal()
				r.awaitFollowing()
				r.wantCalls(want)
				r.call(household(1, attic))
				r.callsUntil("the actor has called", func(p callsPage) bool { return len(p.Calls) == 2 })
				r.wantOnlyTheFirstCallReal()
			}
			r.crest("operation", "start", "storm", "--wait", "0s")
			heal()
			r.awaitFollowing()
			r.settled()
			r.wantCalls(want)
		})
	}
}

func TestARealCallersLaterWordsOutlastADrill(t *testing.T) {
	r := start(t, plan{})
	heal := r.startADrillWithoutFar()
	plea := r.call(report.Report{Reporter: "ana", Text: attic})
	heal()
	r.awaitFollowing()
	r.call(report.Report{Reporter: "ana", Text: "We are at 12 Elm Street"})
	r.wantText("/v1/calls/"+plea, "12 Elm Street")
	played := r.call(household(0, attic))
	r.wantText("/v1/calls/"+played, attic)
	r.request(http.MethodPost, "/v1/calls/"+played, `{"state": "acknowledged", "owner": "Boat 1", "by": "Sector 4"}`)
	r.request(http.MethodPost, "/v1/calls/"+plea, `{"state": "acknowledged", "owner": "Boat 7", "by": "Sector 4"}`)
	r.crest("operation", "start", "storm")
	r.wantText("/v1/calls/"+plea, "12 Elm Street")
	if rows := get[callsPage](r, "/v1/calls?state=all").Calls; len(rows) != 1 || rows[0].Owner != "Boat 7" || rows[0].State != call.Acknowledged {
		t.Errorf("the storm has %+v", rows)
	}
}

func TestAPleaFromAFormThatNeverHeardOfADrillIsRealInABundleToo(t *testing.T) {
	r := start(t, plan{})
	r.startADrillWithoutFar()
	r.call(household(0, attic))
	bundle := filepath.Join(t.TempDir(), "p2.zip")
	r.crest("bundle", "take", bundle, "p2")
	r.crest("bundle", "load", bundle)
	r.wantText("/v1/calls", attic)
	r.wantBeforeEveryActor()
	r.crest("operation", "start", "storm", "--wait", "0s")
	r.wantText("/v1/status", `"operation":"storm"`)
	r.wantText("/v1/calls", attic)
}

func TestADrillIsExportedAndThenPurgedFromEveryFile(t *testing.T) {
	const secret, phone = "Zebulon Quagmire", "+1 504 555 0199"
	for _, hubs := range []int{1, 3} {
		t.Run(fmt.Sprint(hubs, " hubs"), func(t *testing.T) {
			r := start(t, plan{hubs: hubs})
			r.crest("operation", "start", "Spring drill", "--drill")
			r.show(near, market, 4)
			r.ranked(market)
			plea := household(0, attic+", my name is "+secret)
			plea.Contact = phone
			played := r.call(plea)
			r.wantCalls(map[string]call.State{played: call.Open})
			r.decideOnce(played, `{"note": "boat sent", "owner": "Boat 7", "by": "Sector 4"}`)
			r.refuses("has ended can be purged", "operation", "purge", "Spring drill")
			r.crest("operation", "start", "storm")
			real := r.call(household(1, attic))
			r.wantCalls(map[string]call.State{real: call.Open})
			restore := r.backUp()

			whole, redacted := filepath.Join(t.TempDir(), "whole"), filepath.Join(t.TempDir(), "redacted")
			r.crest("operation", "export", "spring drill", whole)
			r.crest("operation", "export", "spring drill", redacted, "--redacted")
			r.refuses("there already", "operation", "export", "spring drill", whole)
			holds := func(dir string, sought ...string) (found map[string]string) {
				r.until("no file goes while the folder is searched", func() bool {
					var err error
					found, err = remains.Find(dir, sought...)
					return err == nil
				})
				return found
			}
			for file, text := range map[string]string{"rankings.jsonl": `{"exercise":true,`, "calls.jsonl": "boat sent", "calls.csv": phone[3:], "incidents.jsonl": "Market"} {
				if len(holds(filepath.Join(whole, file), text)) == 0 {
					t.Errorf("the export's %s lacks %q", file, text)
				}
			}
			if found := holds(redacted, secret, phone[3:]); len(found) > 0 || len(holds(redacted, played)) == 0 {
				t.Errorf("the redacted export lacks the call, or has %v", found)
			}

			nodes := slices.Concat(r.layout.Hubs, r.layout.Cloudlets[:far+1])
			for _, node := range nodes {
				if len(holds(node.Dir, secret, "Harbor Market")) == 0 {
					t.Fatalf("the search finds nothing at %s before the purge", node.ID)
				}
			}
			wantPurged := func() {
				t.Helper()
				r.until("the purge has reached every node", func() bool {
					return len(get[struct{ Operations []operation.Listed }](r, "/v1/operations").Operations[1].Unreached) == 0
				})
				var left map[string]string
				defer func() {
					if len(left) > 0 {
						t.Logf("there is still %q", left)
					}
				}()
				r.until("no file holds anything of the drill", func() bool {
					left = holds(filepath.Join(r.layout.Dir, "state"), secret, phone[3:], "Harbor Market", "boat sent", "\xff\xd8\xff\xdb")
					return len(left) == 0
				})
				r.wantText("/v1/operations/Spring%20drill/calls", "has been purged")
				r.wantCalls(map[string]call.State{real: call.Open})
				r.settled()
			}
			heal := cut(r, far)
			said, err := exec.Command(program, "operation", "purge", "Spring drill", "--wait", "0s", "--dir", r.layout.Dir).CombinedOutput()
			if err != nil || !strings.Contains(string(said), "cloudlet p2") {
				t.Fatalf("the purge says %s, %v", said, err)
			}
			heal()
			wantPurged()
			restore()
			wantPurged()
			r.backUp()()
			wantPurged()
		})
	}
}
