package outage

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"crest/internal/model/ranking"
)

// The quiet district lies north of every other scene.
const quietBox = "-89.7,29.9,-89.5,30.1"

var (
	quietFire = scene{"Fire at Tern Bakery", 30.00, -89.60}
	quietLeak = scene{"Gas leak at Plover Garage", 30.04, -89.60}
)

const regionalReporters = 18

func regionalFire(i int) scene {
	return scene{fmt.Sprintf("Fire at %cal%can School", 'B'+i%13, 'm'+i/13), 28.5 + float64(i/10)/20, -90.5 + float64(i%10)/20}
}

// busyRegion has more events than a catalog takes, and two in a district that are far lighter than any.
func (r *rig) busyRegion() {
	const events = 130
	for i := range events {
		r.tellAtOnce(i%2*third, regionalFire(i), regionalReporters)
	}
	r.tell(near, quietFire, 2)
	r.tell(far, quietFire, 2)
	r.tell(near, quietLeak, 3)
}

func (r *rig) ask(query string) published { return get[published](r, "/v1/rankings/latest?"+query) }

// wantCentral holds a ranking on demand to crest rank, over the exported reports and the cluster's steps.
func (r *rig) wantCentral(got published, flags ...string) {
	r.Helper()
	_, steps := r.request(http.MethodGet, "/v1/steps", "")
	var reports bytes.Buffer
	for _, line := range r.receipts {
		reports.Write(line)
	}
	out, err := exec.Command(program, append([]string{"rank", r.write("reports.jsonl", reports.String()), "--steps", r.write("steps.json", string(steps))}, flags...)...).Output()
	r.must(err)
	for line := range bytes.Lines(out) {
		var want ranking.Ranking
		if r.must(json.Unmarshal(line, &want)); want.Epoch != got.Epoch || want.Revision != got.Revision {
			continue
		}
		if diff := cmp.Diff(want, got.Ranking, cmpopts.IgnoreFields(want, "PublishedAt"), cmpopts.IgnoreFields(ranking.Missing{}, "Reason", "Since")); diff != "" {
			r.Fatalf("-crest rank +the hub:\n%s", diff)
		}
		return
	}
	r.Fatalf("crest rank has no %v", got)
}

func TestAnyHubRanksAQuietDistrictAndNoIDIsSpent(t *testing.T) {
	r := start(t, plan{hubs: 3})
	r.busyRegion()
	before := r.settled()
	for r.hub = range r.layout.Hubs {
		p := r.ask("bbox=" + quietBox)
		fire, leak := p.at(quietFire), p.at(quietLeak)
		if !p.Complete || len(p.Events) != 2 || fire.Reporters != 4 || fire.Rank != 1 || leak.Reporters != 3 || !strings.HasPrefix(leak.ID, "Q-") {
			t.Fatalf("hub %d gives %v", r.hub, p)
		}
		if status, _ := r.request(http.MethodGet, "/v1/events/"+leak.ID, ""); status != http.StatusNotFound {
			t.Errorf("%s has a page: %d", leak.ID, status)
		}
	}
	r.wantCentral(r.ask("bbox="+quietBox), "--bbox", quietBox)
	if p := r.ask("kind=gas"); len(p.Events) != 1 || p.at(quietLeak).Reporters != 3 || p.Totals["gas"] != (ranking.Total{Reports: 3, Ranked: 3}) {
		t.Errorf("the gas leaks are %v, of %v", p, p.Totals)
	}
	longer := r.ask("k=200")
	for i, e := range before.Events {
		if len(longer.Events) != 132 || longer.Events[i].ID != e.ID {
			t.Fatalf("%v became %v", before, longer)
		}
	}
	r.wantCentral(longer, "--top", "200")
	r.settled()
	r.unchangedAmong(before, regionalReporters) // and crest verify, which knows of no query, finds every ID
}

func TestARankingOnDemandNamesACloudletThatHasJustGone(t *testing.T) {
	for name, f := range map[string]fault{"cut": cut, "kill": kill, "pause": pause} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{epoch: "6s"})
			r.busyRegion()
			// With light leaders the hub would hold every vote, and have no need to ask.
			for i := range 25 {
				r.tellAtOnce(i%2*third, regionalFire(i), 400)
			}
			r.tellAtOnce(far, regionalFire(0), 1000) // or it would be quiet, and the hub would hold its votes too
			r.settled()
			heal := f(r, far)
			p := r.ask("bbox=" + quietBox)
			if p.Complete || len(p.Missing) != 1 || p.Missing[0].ID != "p2" || len(p.Producers) != 2 || p.at(quietFire).Reporters != 2 {
				t.Fatalf("got %v, lacking %v", p, p.Missing)
			}
			r.wantCentral(p, "--bbox", quietBox, "--without", "p2")
			heal()
			r.until("it counts again", func() bool { return r.ask("bbox="+quietBox).at(quietFire).Reporters == 4 })
		})
	}
}

func TestARankingOnDemandCountsAQuietCloudletThatHasJustGone(t *testing.T) {
	r := start(t, plan{epoch: "6s"})
	r.busyRegion()
	for i := range 25 {
		r.tellAtOnce(i%2*third, regionalFire(i), 400)
	}
	r.settled()
	// A fleet without districts starts busy, and a link turns quiet only after some rankings.
	r.until("the latest ranking had a quiet cloudlet", func() bool {
		said, _ := os.ReadFile(r.nodes.Hubs[r.hub].Log)
		counts := regexp.MustCompile(`"quiet":(\d+)`).FindAllStringSubmatch(string(said), -1)
		return len(counts) > 0 && counts[len(counts)-1][1] != "0"
	})
	r.settled()
	defer kill(r, far)()
	p := r.ask("bbox=" + quietBox)
	if !p.Complete || p.at(quietFire).Reporters != 4 {
		t.Fatalf("got %v, lacking %v", p, p.Missing)
	}
	r.wantCentral(p, "--bbox", quietBox)
}

func TestARankingOnDemandOutlivesTheLeader(t *testing.T) {
	r := start(t, plan{hubs: 3})
	r.busyRegion()
	r.settled()
	leader := r.leader()
	r.hub = (leader + 1) % 3
	r.nodes.Hubs[leader].Pause()
	defer r.nodes.Hubs[leader].Resume()
	status, body := r.request(http.MethodGet, "/v1/rankings/latest?kind=gas", "")
	var p published
	if json.Unmarshal(body, &p) != nil || status != http.StatusOK || p.at(quietLeak).Reporters != 3 {
		t.Fatalf("got %d: %s", status, body)
	}
}

func TestSixtyFourCommandersAskAtOnce(t *testing.T) {
	r := start(t, plan{hubs: 3, epoch: "6s"})
	r.busyRegion()
	// Two cloudlets then have too many votes to send, and the third has few.
	for i := range 25 {
		r.tellAtOnce(i%2*third, regionalFire(i), 480)
	}
	r.settled()
	const commanders, firstFire = 64, 60
	crowd := func(reach float64, mayLack bool, meanwhile func()) {
		leader := r.leader()
		r.hub = (leader + 1) % 3
		var asking sync.WaitGroup
		answers, boxes, answered := make([]published, commanders), make([]string, commanders), make(chan bool, commanders)
		for i := range commanders {
			fire := regionalFire(firstFire + i)
			boxes[i] = fmt.Sprintf("%g,%g,%g,%g", fire.lon-reach, fire.lat-reach, fire.lon+reach, fire.lat+reach)
			asking.Go(func() {
				defer func() { answered <- true }()
				status, body := r.request(http.MethodGet, "/v1/rankings/latest?bbox="+boxes[i], "")
				if p := &answers[i]; json.Unmarshal(body, p) != nil || status != http.StatusOK {
					t.Errorf("commander %d got %d: %s", i, status, body)
				} else if !p.Complete && !mayLack || p.Complete && (len(p.Events) != 1 || p.at(fire).Reporters != regionalReporters) {
					t.Errorf("commander %d got %v", i, p)
				}
			})
		}
		<-answered
		meanwhile()
		asking.Wait()
		for i := 0; i < commanders && !t.Failed(); i += 21 {
			flags := []string{"--bbox", boxes[i]}
			for _, m := range answers[i].Missing {
				flags = append(flags, "--without", m.ID)
			}
			r.wantCentral(answers[i], flags...)
		}
	}
	crowd(0.01, false, func() {})
	var heal func()
	leader := r.nodes.Hubs[r.leader()]
	crowd(0.02, true, func() {
		heal = kill(r, far)
		r.kill(leader)
	})
	heal()
	leader.Revive()
	r.settled()
}

func TestRankingsOnDemandLeaveASmallBudgetToTheRegularOnes(t *testing.T) {
	r := start(t, plan{epoch: "6s", slowBudget: 12_000})
	r.busyRegion()
	r.settled()
	// Its votes are then too many to send, so it must answer each request.
	for i := range 100 {
		r.tellAtOnce(far, regionalFire(i), 40)
	}
	before := r.settled()
	var asking sync.WaitGroup
	const readers = 4
	var answered, ranShort atomic.Bool
	stop := make(chan struct{})
	for reader := range readers {
		asking.Go(func() {
			for k := 200 + reader; ; k += readers {
				// Each box is another, so that no answer serves twice.
				status, body := r.request(http.MethodGet, fmt.Sprintf("/v1/rankings/latest?bbox=-91,28,%g,31", -90.4+float64(k%97)/200), "")
				answered.CompareAndSwap(false, status == http.StatusOK)
				ranShort.CompareAndSwap(false, bytes.Contains(body, []byte(`"reason":"budget"`)))
				select {
				case <-stop:
					return
				default:
				}
			}
		})
	}
	for epochs := 0; epochs < 2 || epochs < 20 && !ranShort.Load(); epochs++ {
		r.settled()
	}
	close(stop)
	asking.Wait()
	for _, p := range r.history(before.Epoch + 1) {
		if !p.Complete {
			t.Errorf("%v lacks %v", p, p.Missing)
		}
	}
	if !answered.Load() || !ranShort.Load() {
		t.Error("no request was answered, or the budget never ran short, so this tests nothing")
	}
}

func TestKnownEventsAreFoundByNameOrPlace(t *testing.T) {
	r := start(t, plan{places: "testdata/search-places.csv"})
	house := scene{"People trapped at 45 Elm Street", 29.8, -89.6}
	r.tell(near, market, 12)
	r.tell(far, scene{"Puente Pelícano caído", 29.56, -89.605}, 9)
	r.tell(far, house, 6)
	ids := r.ranked(market, scene{"", 29.56, -89.605}, house)
	search := func(token, text string) (found []string) {
		var reply struct{ Events []ranking.Event }
		_, body := exchange(http.MethodGet, r.layout.Hubs[0].URL+"/v1/search?q="+url.QueryEscape(text), http.Header{"Authorization": {"Bearer " + token}}, nil)
		r.must(json.Unmarshal(body, &reply))
		for _, e := range reply.Events {
			found = append(found, e.ID)
		}
		return found
	}
	for text, want := range map[string][]string{
		"HARBOR mark": ids[:1], "pelicano": ids[1:2], "fire": ids[:1], strings.ToLower(ids[1]): ids[1:2], "45 elm": ids[2:],
		"Bahia Chica": ids[1:2], "29.501, -89.601": ids[:1], "Cypress": nil, "%": nil,
	} {
		if got := search(r.layout.Token, text); !slices.Equal(got, want) {
			t.Errorf("%q finds %v, want %v", text, got, want)
		}
	}
	var viewer struct{ Token string }
	_, body := r.request(http.MethodPost, "/v1/tokens", `{"name": "wall", "role": "viewer"}`)
	r.must(json.Unmarshal(body, &viewer))
	if street, number := search(viewer.Token, "elm"), search(viewer.Token, "45 elm"); !slices.Equal(street, ids[2:]) || number != nil {
		t.Errorf("a viewer finds %v by the street, and %v by the house's number", street, number)
	}
}
