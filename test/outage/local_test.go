package outage

import (
	"archive/zip"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"crest/internal/base/ports"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
	"crest/internal/ops/cluster"
)

// desk is what one node serves by itself.
type desk struct {
	*rig
	node cluster.Node
}

func (r *rig) deskAt(cloudlet int) desk { return desk{r, r.layout.Cloudlets[cloudlet]} }

func (d desk) request(method, path, body string) (status int, answer []byte) {
	token := d.node.Token
	if token == "" {
		token = d.layout.Token
	}
	return exchange(method, d.node.URL+"/v1/local"+path, http.Header{"Authorization": {"Bearer " + token}}, []byte(body))
}

func awaitAt[T any](d desk, path, what string, wanted func(T) bool) (value T) {
	d.Helper()
	var body []byte
	defer func() {
		if d.Failed() {
			said, _ := os.ReadFile(d.nodes.Cloudlets[far].Log)
			d.Logf("%s at %s: %.2500s\nfar's log ends:\n%s", path, d.node.ID, body, said[max(0, len(said)-1500):])
		}
	}()
	d.until(d.node.ID+" shows "+what, func() bool {
		var status int
		var fresh T
		status, body = d.request(http.MethodGet, path, "")
		if status == http.StatusOK && json.Unmarshal(body, &fresh) == nil {
			value = fresh
		}
		return status == http.StatusOK && wanted(value)
	})
	return value
}

// ranks waits for exactly these reporters at these scenes, from so many cloudlets.
func (d desk) ranks(producers int, want map[scene]uint64) published {
	d.Helper()
	p := awaitAt(d, "/ranking", fmt.Sprint(want), func(p published) bool {
		for s, reporters := range want {
			if p.at(s).Reporters != reporters {
				return false
			}
		}
		return len(p.Producers) == producers
	})
	if !p.Provisional || p.Complete || len(p.Producers)+len(p.Missing) != len(d.layout.Cloudlets) {
		d.Fatalf("%s gives %+v", d.node.ID, p.Ranking)
	}
	return p
}

func (d desk) shows(id string, state call.State) {
	d.Helper()
	awaitAt(d, "/calls/"+id, fmt.Sprint(id, " as ", state), func(row calls.Row) bool { return row.State == state })
}

func (d desk) decide(id, decision string) {
	d.Helper()
	awaitAt(d, "/calls/"+id, id, func(calls.Row) bool { return true })
	if status, body := d.request(http.MethodPost, "/calls/"+id, decision); status != http.StatusOK {
		d.Fatalf("%s at %s got %d: %s", decision, d.node.ID, status, body)
	}
}

// wantCentral holds the desk's latest ranking to crest rank, over its own steps and the cloudlets' exports.
func (d desk) wantCentral() {
	d.Helper()
	got := awaitAt(d, "/rankings/latest", "a ranking", func(published) bool { return true })
	_, steps := d.request(http.MethodGet, "/steps", "")
	var reports []byte
	for _, node := range d.layout.Cloudlets {
		lines, err := exec.Command(program, "export", "--dir", d.layout.Dir, node.ID).Output()
		d.must(err)
		reports = append(reports, lines...)
	}
	out, err := exec.Command(program, "rank", d.write("reports.jsonl", string(reports)), "--steps", d.write("steps.json", string(steps))).CombinedOutput()
	for line := range bytes.Lines(out) {
		var want ranking.Ranking
		if json.Unmarshal(line, &want) != nil || want.Epoch != got.Epoch || want.Revision != got.Revision {
			continue
		}
		ignored := []cmp.Option{cmpopts.IgnoreFields(want, "PublishedAt"), cmpopts.IgnoreFields(ranking.Missing{}, "Reason", "Since"), cmpopts.IgnoreFields(ranking.Event{}, "Photos")}
		if diff := cmp.Diff(want, got.Ranking, ignored...); diff != "" {
			d.Fatalf("-crest rank +%s:\n%s", d.node.ID, diff)
		}
		return
	}
	d.Fatalf("crest rank has no %v: %v: %.500s", got, err, out)
}

// wantDecisions waits until the hubs' row has this state, and exactly these decisions, as "STATE@SITE".
func (r *rig) wantDecisions(id string, state call.State, want ...string) {
	r.Helper()
	var row calls.Row
	var got []string
	r.until(fmt.Sprint(id, " has ", want), func() bool {
		row, got = get[calls.Row](r, "/v1/calls/"+id), nil
		for _, past := range row.History {
			if d := past.Decision; d != nil {
				got = append(got, fmt.Sprint(d.State, "@", d.Site))
			}
		}
		return len(got) >= len(want)
	})
	if slices.Sort(got); row.State != state || !slices.Equal(got, want) {
		r.Fatalf("%s is %s after %v, want %s after %v", id, row.State, got, state, want)
	}
}

// wantLead waits until a provisional ID leads to the hubs' event at a scene, with one announcement.
func (r *rig) wantLead(provisional string, s scene) {
	r.Helper()
	page := get[struct {
		MergedInto string `json:"merged_into"`
	}](r, "/v1/events/"+provisional)
	announced := slices.DeleteFunc(r.announced(ranking.Merge), func(c ranking.Change) bool { return !slices.Contains(c.From, provisional) })
	if id := r.ranked(s)[0]; !strings.HasPrefix(provisional, "P-") || page.MergedInto != id || len(announced) != 1 || announced[0].To[0] != id {
		r.Fatalf("%s leads to %q by %+v, and the event is %s", provisional, page.MergedInto, announced, id)
	}
}

func TestAShelterWorksThroughACutAndARestart(t *testing.T) {
	r := start(t, plan{places: "testdata/places.csv"})
	shelter := r.deskAt(far)
	r.show(far, market, 12)
	r.tell(near, market, 7)
	r.tell(far, library, 9)
	both, ours, theirs := r.call(household(0, attic)), r.call(household(1, attic)), r.call(household(2, attic))
	known := r.ranked(market, library)
	r.rule("resolve", known[1])
	r.decide(both, call.Closed)
	r.settled()
	shelter.shows(both, call.Closed)

	heal := cut(r, far)
	r.tell(far, depot, 8)
	fresh := r.call(household(3, attic))
	before := shelter.ranks(1, map[scene]uint64{market: 12, depot: 8, library: 0})
	if e := before.at(market); e.ID != known[0] || !strings.Contains(e.Title, "Harbor Market") {
		t.Errorf("%s has become %+v", known[0], e)
	}
	photo := awaitAt(shelter, "/ranking", "a photo", func(p published) bool { return len(p.at(market).Photos) > 0 }).at(market).Photos[0]
	if status, _ := shelter.request(http.MethodGet, strings.TrimPrefix(photo.URL, "/v1/local"), ""); status != http.StatusOK {
		t.Errorf("%s gives %d", photo.URL, status)
	}
	shelter.wantCentral()
	r.decide(both, call.Open)
	r.decide(theirs, call.Closed)
	shelter.decide(both, `{"state": "acknowledged"}`)
	shelter.decide(both, `{"state": "closed"}`)
	shelter.decide(ours, `{"state": "acknowledged", "owner": "Boat 2", "by": "Ana"}`)
	shelter.decide(fresh, `{"state": "closed"}`)

	r.kill(r.nodes.Cloudlets[far])
	r.must(os.RemoveAll(filepath.Join(shelter.node.Dir, "local", "calls")))
	r.nodes.Cloudlets[far].Revive()
	shelter.shows(fresh, call.Closed)
	r.tell(far, depot, 2)
	after := shelter.ranks(1, map[scene]uint64{market: 12, depot: 10, library: 0})
	if after.at(market).ID != known[0] || after.at(depot).ID != before.at(depot).ID {
		t.Errorf("the IDs were those of %v, and are those of %v", before, after)
	}

	heal()
	r.wantDecisions(both, call.Open, "acknowledged@p2", "closed@", "closed@p2", "open@")
	r.wantDecisions(fresh, call.Closed, "closed@p2")
	r.wantDecisions(ours, call.Acknowledged, "acknowledged@p2")
	if row := get[calls.Row](r, "/v1/calls/"+ours); row.Owner != "Boat 2" || row.Decision.By != "Ana" {
		t.Errorf("the hubs have %+v", row)
	}
	r.wantLead(before.at(depot).ID, depot)
	shelter.shows(theirs, call.Closed)
	shelter.shows(both, call.Open)
	id := r.ranked(depot)[0]
	awaitAt(shelter, "/ranking", "the hubs' ID", func(p published) bool { return p.at(depot).ID == id })
}

func TestAStaffAnswerOutlastsAKillThoughNobodyOpensThePageAgain(t *testing.T) {
	r := start(t, plan{})
	r.settled()
	shelter := r.deskAt(far)
	cut(r, far)
	shelter.decide(r.call(household(0, attic)), `{"answer": "A boat is coming"}`)
	r.kill(r.nodes.Cloudlets[far])
	replies := filepath.Join(shelter.node.Dir, "replies")
	r.must(os.RemoveAll(replies)) // as if the kill had come before the desk passed it on
	r.nodes.Cloudlets[far].Revive()
	r.until("the cloudlet has the answer for its caller", func() bool {
		kept, _ := os.ReadFile(replies)
		return bytes.Contains(kept, []byte("A boat is coming"))
	})
}

func TestStaffWhoComeDuringACutLearnWhichCallsCommandersHaveSeen(t *testing.T) {
	r := start(t, plan{})
	shelter := r.deskAt(far)
	taken, waiting := r.call(household(0, attic)), r.call(household(1, attic))
	r.decide(taken, call.Acknowledged)
	r.until("the cloudlet has word of it", func() bool {
		info, err := os.Stat(filepath.Join(shelter.node.Dir, "replies"))
		return err == nil && info.Size() > 0
	})
	cut(r, far)
	awaitAt(shelter, "/calls/"+taken, "that a commander has acted", func(row calls.Row) bool { return row.DecidedElsewhere && row.State == call.Open })
	awaitAt(shelter, "/calls/"+waiting, "that nobody has", func(row calls.Row) bool { return !row.DecidedElsewhere })
	r.call(household(0, "Nobody came"))
	awaitAt(shelter, "/calls/"+taken, "that nobody has acted since", func(row calls.Row) bool { return len(row.History) == 2 && !row.DecidedElsewhere })
	for _, format := range []string{"csv", "geojson", "kml"} {
		if _, file := shelter.request(http.MethodGet, "/calls."+format, ""); !bytes.Contains(file, []byte("provisional")) {
			t.Errorf("this could pass for the hubs':\n%s", file)
		}
	}
}

func TestCitizensCanNeitherOpenNorOverhearTheStaffsPage(t *testing.T) {
	r := start(t, plan{})
	r.call(household(0, attic))
	node := r.layout.Cloudlets[far]
	secure := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}} //nolint:gosec // It is the test's own cloudlet.
	plain := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	ask := func(c *http.Client, url, token string) (int, string) {
		request, err := http.NewRequest(http.MethodGet, url, nil)
		r.must(err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "X-Forwarded-For": {"10.0.0.9"}} // It is not from this machine.
		response, err := c.Do(request)
		r.must(err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode, response.Header.Get("Location") + string(body)
	}
	https := strings.Replace(node.URL, "http:", "https:", 1)
	// The first page has the call, or else says that it is not whole.
	_, first := ask(secure, https+"/v1/local/status", node.Token)
	if !strings.Contains(first, `"open":1`) && !strings.Contains(first, "still reading") && !strings.Contains(first, "cannot yet") {
		t.Errorf("the first page is %s", first)
	}
	r.until("the staff see the call", func() bool {
		_, body := ask(secure, https+"/v1/local/calls", node.Token)
		return strings.Contains(body, "attic")
	})
	for _, path := range []string{"/v1/local/calls", "/local/v1/calls", "/v1/local/ranking", "/local/v1/rankings/stream"} {
		if status, body := ask(plain, node.URL+path, node.Token); status != http.StatusForbidden {
			t.Errorf("%s gives %d in the clear: %s", path, status, body)
		}
		for _, token := range []string{"", "guess", r.layout.Cloudlets[near].Token} {
			if status, body := ask(secure, https+path, token); status != http.StatusUnauthorized {
				t.Errorf("%s gives %d to a stranger: %s", path, status, body)
			}
		}
	}
	if _, to := ask(plain, node.URL+"/local/", ""); !strings.HasPrefix(to, https+"/local/") {
		t.Errorf("the page leads to %s", to)
	}
	for path, want := range map[string]int{"GET /rankings/latest.cap": 404, "POST /rulings": 409, "GET /tokens": 409, "GET /backup": 409} {
		method, path, _ := strings.Cut(path, " ")
		if status, body := r.deskAt(far).request(method, path, "{}"); status != want {
			t.Errorf("%s gives %d: %s", path, status, body)
		}
	}
	for _, format := range []string{"csv", "geojson"} {
		r.until("a "+format+" says that it is provisional", func() bool {
			status, body := r.deskAt(far).request(http.MethodGet, "/rankings/latest."+format, "")
			return status == http.StatusOK && bytes.Contains(body, []byte("provisional"))
		})
	}
}

func TestAPostRanksItsMesh(t *testing.T) {
	addresses, err := ports.Free(3)
	if err != nil {
		t.Fatal(err)
	}
	r := start(t, plan{neighbours: fmt.Sprintf(`{"p1": %q, "p2": %q}`, addresses[0], addresses[1]), post: addresses[2]})
	post := r.deskAt(near)
	r.tell(near, market, 5)
	r.show(far, market, 6)
	r.tell(third, market, 20)
	known := r.ranked(market)[0]

	heals := []func(){cut(r, near), cut(r, far)}
	r.tell(far, depot, 8)
	id := r.call(household(0, attic))
	p := post.ranks(2, map[scene]uint64{market: 11, depot: 8})
	if p.at(market).ID != known {
		t.Errorf("%s is not in %v", known, p)
	}
	awaitAt(post, "/ranking", "a member's photo", func(p published) bool { return len(p.at(market).Photos) > 0 })
	post.wantCentral()
	post.decide(id, `{"state": "acknowledged"}`)

	kill(r, near)()
	kill(r, far)()
	r.awaitReady(r.layout.Cloudlets[far])
	r.tell(far, depot, 1)
	post.ranks(2, map[scene]uint64{market: 11, depot: 9})
	post.shows(id, call.Acknowledged)
	for _, heal := range heals {
		heal()
	}
	r.wantDecisions(id, call.Acknowledged, "acknowledged@p1")
	r.wantLead(p.at(depot).ID, depot)
}

func TestAHubInAMinorityRanksWhatItReaches(t *testing.T) {
	r := start(t, plan{hubs: 3})
	alone := desk{r, r.layout.Hubs[0]}
	r.show(near, market, 12)
	r.tell(far, library, 9)
	old := r.call(household(0, attic))
	known := r.ranked(market, library)
	r.rule("resolve", known[1])
	r.decide(old, call.Acknowledged)
	r.settled()
	alone.ranks(3, map[scene]uint64{market: 12, library: 0})

	r.kill(r.nodes.Hubs[1])
	r.kill(r.nodes.Hubs[2])
	cut(r, third)
	r.tell(far, depot, 8)
	fresh := r.call(household(1, attic))
	p := alone.ranks(2, map[scene]uint64{market: 12, depot: 8, library: 0})
	if committed := get[published](r, "/v1/rankings/latest"); p.at(market).ID != known[0] || committed.Provisional || committed.at(depot).ID != "" {
		t.Errorf("the hub gives %v by itself, and %v as committed", p, committed)
	}
	awaitAt(alone, "/ranking", "a photo", func(p published) bool { return len(p.at(market).Photos) > 0 })
	alone.wantCentral()
	alone.shows(old, call.Acknowledged)
	alone.decide(old, `{"state": "closed"}`)
	alone.decide(fresh, `{"state": "acknowledged"}`)

	killHub(r)()
	r.tell(far, depot, 1)
	if again := alone.ranks(2, map[scene]uint64{market: 12, depot: 9}); again.at(depot).ID != p.at(depot).ID {
		t.Errorf("the IDs were those of %v, and are those of %v", p, again)
	}
	alone.shows(old, call.Closed)
	r.links[third].Set(r.shapes[third])
	r.nodes.Hubs[1].Revive()
	r.nodes.Hubs[2].Revive()
	r.hub = 1
	r.wantDecisions(old, call.Closed, "acknowledged@", "closed@h0")
	r.wantDecisions(fresh, call.Acknowledged, "acknowledged@h0")
	r.wantLead(p.at(depot).ID, depot)
}

func TestASiteWithoutALinkIsServedByHand(t *testing.T) {
	r := start(t, plan{hubs: 3})
	r.settled()
	r.hub = (r.leader() + 1) % 3
	heal, site := cut(r, far), r.deskAt(far)
	r.show(far, depot, 8)
	ours, theirs := r.call(household(0, attic)), r.call(household(1, attic))
	site.decide(ours, `{"state": "closed"}`)
	provisional := site.ranks(1, map[scene]uint64{depot: 8}).at(depot).ID
	bundle, back := filepath.Join(t.TempDir(), "p2.zip"), filepath.Join(t.TempDir(), "p2.back")
	run := func(args ...string) (string, error) {
		out, err := exec.Command(program, append([]string{"bundle"}, args...)...).CombinedOutput()
		return string(out), err
	}
	succeed := func(args ...string) {
		t.Helper()
		if out, err := run(args...); err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
	}
	atHub := []string{"--hub", r.layout.Hubs[r.hub].URL, "--token", r.layout.Token}
	r.crest("bundle", "take", bundle, "p2")
	for _, where := range [][]string{atHub, {"--to", r.layout.Cloudlets[near].URL}} {
		if out, err := run(append([]string{"load", r.tampered(bundle)}, where...)...); err == nil || !strings.Contains(out, "changed or damaged") {
			t.Errorf("a changed bundle gave %v: %s", err, out)
		}
	}
	counts := func(reporters uint64) {
		r.await(fmt.Sprint(reporters, " reporters count"), func(p published) bool {
			if p.at(depot).Reporters > reporters {
				t.Fatalf("%v counts some twice", p)
			}
			return p.at(depot).Reporters == reporters
		})
	}
	succeed(append([]string{"load", bundle}, atHub...)...)
	counts(8)
	r.await("the event has its photo", func(p published) bool { return len(p.at(depot).Photos) > 0 })
	// The hubs name a row by the cloudlet that has brought it.
	rows := r.callsUntil("both calls have come", func(p callsPage) bool { return len(p.Calls) == 2 }).Calls
	slices.SortFunc(rows, func(a, b calls.Row) int { return strings.Compare(a.Reporter, b.Reporter) })
	oursAtHub, theirsAtHub := rows[0].ID, rows[1].ID
	r.wantDecisions(oursAtHub, call.Closed, "closed@p2")
	get[struct{}](r, "/v1/events/"+provisional)

	r.decide(theirsAtHub, call.Acknowledged)
	succeed(append([]string{"load", bundle, "--return", back}, atHub...)...)
	if out, err := run("return", back, "--to", r.layout.Cloudlets[near].URL); err == nil {
		t.Errorf("another cloudlet took the return bundle: %s", out)
	}
	succeed("return", back, "--to", site.node.URL)
	site.shows(theirs, call.Acknowledged)

	r.tell(far, depot, 2)
	site.decide(theirs, `{"state": "closed"}`)
	r.crest("bundle", "take", bundle, "p2")
	succeed("load", bundle, "--to", r.layout.Cloudlets[third].URL)
	counts(10)
	r.wantDecisions(theirsAtHub, call.Closed, "acknowledged@", "closed@p2")

	heal()
	r.settled()
	counts(10)
	r.wantCalls(map[string]call.State{oursAtHub: call.Closed, theirsAtHub: call.Closed})
	r.wantDecisions(oursAtHub, call.Closed, "closed@p2")
	r.wantDecisions(theirsAtHub, call.Closed, "acknowledged@", "closed@p2")
}

// tampered returns a copy of a bundle in which the gas leak is a fire.
func (r *rig) tampered(bundle string) string {
	from, err := zip.OpenReader(bundle)
	r.must(err)
	defer from.Close()
	var out bytes.Buffer
	to := zip.NewWriter(&out)
	for _, file := range from.File {
		content, err := file.Open()
		r.must(err)
		data, err := io.ReadAll(content)
		r.must(err)
		copied, err := to.Create(file.Name)
		r.must(err)
		_, err = copied.Write(bytes.ReplaceAll(data, []byte("Gas leak"), []byte("Fire")))
		r.must(err)
	}
	r.must(to.Close())
	return r.write("tampered.zip", out.String())
}

func TestAnEarlierReleasesExportCountsOnceItsLostCloudletIsRetired(t *testing.T) {
	r := start(t, plan{})
	r.settled()
	kill(r, far)
	file := r.write("old.jsonl", fmt.Sprintf(`{"producer": "p2", "seq": 1, "reporter": "ann", "text": %q, "location": {"lat": %v, "lon": %v}}`, depot.text, depot.lat, depot.lon))
	load := func() ([]byte, error) {
		return exec.Command(program, "import", file, "--to", r.layout.Cloudlets[near].URL).CombinedOutput()
	}
	if out, err := load(); err == nil || !bytes.Contains(out, []byte("crest retire p2")) {
		t.Fatalf("while its cloudlet may return, the import gives %v: %s", err, out)
	}
	r.crest("retire", "p2")
	if out, err := load(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	r.await("it counts", func(p published) bool { return p.at(depot).Reporters == 1 })
}

func TestADeskLeavesThePastToTheHubs(t *testing.T) {
	r := start(t, plan{window: "2"})
	r.tell(far, market, 5)
	for range 3 {
		r.settled()
	}
	opened, shelter := r.settled().Epoch, r.deskAt(far)
	awaitAt(shelter, "/ranking", "a few rankings", func(p published) bool { return p.Epoch > opened+3 })
	if epochs := awaitAt(shelter, "/epochs", "its epochs", func(struct{ Epochs []int64 }) bool { return true }).Epochs; epochs[0] < opened-1 {
		t.Errorf("a desk that opened in epoch %d has ranked %v", opened, epochs)
	}
}

func TestAnEventThatCameAndWentDuringALongCutLeadsHome(t *testing.T) {
	r := start(t, plan{window: "4"})
	r.settled()
	heal, shelter := cut(r, far), r.deskAt(far)
	var shown published
	r.until("the staff see the event", func() bool {
		r.tellAtOnce(far, depot, 3)
		shown = awaitAt(shelter, "/ranking", "a ranking", func(published) bool { return true })
		return shown.at(depot).ID != ""
	})
	faded := shelter.ranks(1, map[scene]uint64{depot: 0})
	awaitAt(shelter, "/ranking", "another window", func(p published) bool { return p.Epoch > faded.Epoch+4 })
	heal()
	page := get[struct {
		MergedInto string `json:"merged_into"`
		Title      string
	}](r, "/v1/events/"+shown.at(depot).ID)
	if !strings.HasPrefix(page.MergedInto, "E-") || !strings.Contains(page.Title, "Juniper Depot") {
		t.Errorf("%v leads to %+v", shown, page)
	}
}
