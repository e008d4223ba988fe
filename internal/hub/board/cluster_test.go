package board_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/ops/netem"
)

const north, south = 0, 1

func TestOnARunningCluster(t *testing.T) {
	if browser == nil {
		t.Skip("chromium is not installed")
	}
	t.Parallel()
	program := clustertest.Build(t)
	t.Run("two commanders", func(t *testing.T) { twoCommanders(startRig(t, program, "--window", "all")) })
	t.Run("a frozen hub", func(t *testing.T) { frozenHub(startRig(t, program, "--window", "all")) })
	t.Run("a failover on a phone", func(t *testing.T) { failover(startRig(t, program, "--window", "all", "--hubs", "3")) })
	t.Run("a call that goes on", func(t *testing.T) { callGoesOn(startRig(t, program)) })
	t.Run("triage at a follower", func(t *testing.T) { triage(startRig(t, program, "--window", "all", "--hubs", "3")) })
	t.Run("an incident", func(t *testing.T) { anIncident(startRig(t, program, "--window", "5", "--hubs", "3")) })
	t.Run("answers", func(t *testing.T) { answers(startRig(t, program, "--hubs", "3")) })
	t.Run("districts", func(t *testing.T) { districts(startRig(t, program, "--window", "all", "--k", "1")) })
	t.Run("a parish", func(t *testing.T) { parish(startRig(t, program, "--window", "all", "--k", "1", "--hubs", "3")) })
	t.Run("the ranks of a district", func(t *testing.T) { ranksOfADistrict(startRig(t, program, "--window", "all", "--k", "2")) })
	t.Run("merges across lists", func(t *testing.T) { mergesAcrossLists(startRig(t, program, "--window", "all", "--k", "2")) })
	t.Run("the announcements of a district", func(t *testing.T) { announcementsOfADistrict(startRig(t, program, "--window", "all", "--k", "2")) })
	t.Run("closed but ranked", func(t *testing.T) { closedButRanked(startRig(t, program, "--window", "all", "--k", "2")) })
	t.Run("the files of a district", func(t *testing.T) { filesOfADistrict(startRig(t, program, "--window", "all", "--k", "2")) })
	t.Run("a note", func(t *testing.T) { aNoteLeavesTheStatus(startRig(t, program, "--window", "all")) })
	t.Run("pins and weights", func(t *testing.T) { pinsAndWeights(startRig(t, program, "--window", "all", "--k", "2", "--hubs", "3")) })
	t.Run("a street map", func(t *testing.T) { streetMap(startRig(t, program, "--window", "all")) })
	t.Run("the longest wait", func(t *testing.T) { longestWait(startRig(t, program)) })
	t.Run("calls at a hub that hangs", func(t *testing.T) { callsAtAHungHub(startRig(t, program, "--hubs", "3")) })
	t.Run("a closing during a cut", func(t *testing.T) { closingDuringACut(startRig(t, program, "--window", "all")) })
	t.Run("a viewer", func(t *testing.T) { viewer(startRig(t, program, "--window", "all")) })
	t.Run("finding", func(t *testing.T) { finding(startRig(t, program, "--window", "all", "--k", "1")) })
	t.Run("a shelter", func(t *testing.T) { aShelter(startRig(t, program, "--window", "all")) })
	t.Run("a conflict across a cut", func(t *testing.T) { aConflictAcrossACut(startRig(t, program, "--window", "all")) })
	t.Run("a hub in a minority", func(t *testing.T) { aHubInAMinority(startRig(t, program, "--window", "all", "--hubs", "3")) })
	t.Run("a shift with a crew", func(t *testing.T) { aShiftWithACrew(startRig(t, program, "--hubs", "3")) })
	t.Run("a long cut", func(t *testing.T) { longCut(startRig(t, program, "--window", "3")) })
}

func (r *rig) twoEvents() {
	r.tell(north, 30, "Pelican Bridge is down", 29.41, -90.02, nil)
	r.tell(south, 20, "People trapped at Heron School", 29.21, -90.01, nil)
	r.await("two events", func(latest *ranking.Ranking) bool { return len(latest.Events) == 2 && latest.Events[1].Reporters == 20 })
}

// ask opens an event's page, and the question for an action.
func (b *tab) ask(event, action string) {
	b.t.Helper()
	b.click("nav a", "Live")
	b.click(".event a", event)
	b.click(".heading button", action)
}

func (r *rig) wantRulings(want string) {
	r.Helper()
	if got := r.rulings(); got != want {
		r.Fatalf("the rulings are %s, want %s", got, want)
	}
}

func twoCommanders(r *rig) {
	r.twoEvents()
	ana, ben, cy := r.open(0, "ana", "commander"), r.open(0, "ben", "commander"), r.open(0, "cy", "commander")
	ana.ask("Heron School", "Resolve")
	ben.ask("Heron School", "Resolve")
	cy.ask("Heron School", "Mark false")
	ana.click("#question button", "Resolve")
	ana.sees("#toast", "Ruling 1 is recorded")
	ben.click("#question button", "Resolve")
	ben.sees("#toast", "ana has just ruled on this too", "yours was not recorded")
	cy.click("#question button", "Mark false")
	cy.sees("#toast", "ana has just ruled on this too")
	r.wantRulings("[{ana resolve}]")

	cy.sees("#view", "Why it is not ranked", "Resolved by ana (ruling 1)")
	cy.click(".heading button", "Merge")
	cy.sees("#question", "Merged with a live one, it is live again")
	ben.visit("#/find/q=heron")
	ben.sees("#view .facts", "· resolved")
	ben.click("nav a", "Briefing")
	ben.sees(".briefing", "No longer ranked (1)", "Resolved by ana")

	// The second click comes when the first has been answered, on whatever is there by then.
	ana.click("#view li button", "Undo")
	ana.sees("#toast", "Ruling 1 is undone")
	ana.until("document.querySelectorAll('#view li button, #toast p button').forEach((n) => /Undo|Restore/.test(n.innerText) && n.click()), true")
	ben.sees(".briefing", "No longer ranked (0)", "Heron School", "undid ruling 1", "since undone")
	if text := ben.text(".briefing table"); strings.Contains(strings.ToLower(text), "resolved") {
		r.Errorf("the briefing says %s", text)
	}
	r.wantRulings("[{ana resolve} {ana undo}]")

	shared := openAt(r.T, r.Hubs[0].URL, r.admin)
	for _, name := range []string{"day", "night"} {
		shared.ask("Pelican", "Rename")
		shared.until("$('#question [name=by]').value === ''")
		shared.do(chromedp.SendKeys(chromedp.CSS("#question [name=by]"), name), chromedp.SendKeys(chromedp.CSS("#question [name=name]"), "Pelican by "+name+"\r"))
		shared.sees("#toast", "is recorded")
		shared.click("nav button", "Sign out")
		shared.until("$('#token').checkVisibility()")
		shared.do(chromedp.SendKeys(chromedp.CSS("#token"), r.admin+"\r"))
	}
	r.wantRulings("[{ana resolve} {ana undo} {day rename} {night rename}]")
}

func frozenHub(r *rig) {
	r.twoEvents()
	b := r.open(0, "ana", "commander")
	b.ask("Heron School", "Resolve")
	r.Hubs[0].Pause()
	b.click("#question button", "Resolve")
	b.sees("#question", "Waiting for the hub")
	b.click("#question button", "Cancel")
	b.sees("#toast", "whether it was recorded")
	time.Sleep(7 * time.Second) // past the ruling's expiry
	r.Hubs[0].Resume()
	b.sees("#toast", "was not recorded")
	r.wantRulings("[]")
}

func failover(r *rig) {
	r.twoEvents()
	leader := r.leader()
	b := r.open(leader, "ana", "commander")
	b.do(chromedp.EmulateViewport(390, 844))
	b.ask("Heron School", "Resolve")
	r.Hubs[leader].Kill()
	killed := time.Now()
	b.click("#question button", "Resolve")
	b.sees("#toast", "Ruling 1 is recorded")
	r.Logf("the ruling was recorded %v after the leader was killed", time.Since(killed))
	b.until("$('#alarm').hidden && !$('#source').innerText.includes('hub %s')", r.Hubs[leader].ID)
	b.click("nav a", "Live")
	b.until("document.querySelectorAll('.event').length === 1 && document.documentElement.scrollWidth <= innerWidth")
	b.sees("header", "Complete")
	b.screenshot("failover.png")
	r.wantRulings("[{ana resolve}]")
}

func viewer(r *rig) {
	const text = "Trapped in the attic at 45 elm, call 504,555,0156 or @maria_l"
	// The phone's last digits are no secret inside another number, such as the epoch's.
	secrets := regexp.MustCompile(`45 [Ee]lm|(^|\D|555)0156|[Mm]aria|29\.412`)
	r.tell(north, 1, text, 29.41237, -90.02468, apitest.Picture("attic", 640))
	wall, b := r.open(0, "wall", "viewer"), r.open(0, "ana", "commander")
	wall.click(".event a", "")
	wall.sees("#view", "[no.] elm", "about 29.41, -90.02")
	for _, page := range []string{"Briefing", "Live"} {
		seen := wall.text("main")
		if secret := secrets.FindString(seen); secret != "" {
			r.Errorf("a viewer sees %q in %s", secret, seen)
		}
		wall.click("nav a", page)
		wall.until("document.body.dataset.view === %q", strings.ToLower(page))
	}
	wall.click(".photo:not([hidden])", "")
	b.click(".event a", "")
	b.sees("#view", text, "29.4124")
	b.click("#view button", "Mute sender")
	b.click("#question button", "Mute sender")
	wall.until("!$('#viewer').open && !$('.photo')")
	b.until("!$('#view').innerText.includes('“Trapped in the attic at 45 elm, call 504,555,0156 or @maria_l”')")
}

func longCut(r *rig) {
	b := r.open(0, "ana", "commander")
	r.links[south].Set(netem.Shape{Cut: true})
	cut := r.await("a partial ranking", func(latest *ranking.Ranking) bool { return !latest.Complete })
	r.tell(south, 200, "Heron School collapsed, children inside", 29.21, -90.01, apitest.Picture("school", 640))
	b.sees("#missing-panel", "south")
	told := r.await("a ranking", func(latest *ranking.Ranking) bool { return latest.Epoch > cut.Epoch })
	r.await("the end of the window", func(latest *ranking.Ranking) bool { return latest.Epoch > told.Epoch+6 })
	r.links[south].Set(netem.Shape{})

	b.sees(".card.late", "Heron School", "reporters", "children inside")
	b.until("$('.card.late .photo:not([hidden])')")
	b.screenshot("late.png")
	r.await("the end of the backlog", func(*ranking.Ranking) bool {
		var status struct{ Backlog ranking.Backlog }
		r.call(http.MethodGet, "/v1/status", "", &status)
		return status.Backlog.Epochs == 0 && len(status.Backlog.Cloudlets) == 0
	})
	b.click("nav a", "Briefing")
	b.sees(".briefing", "Reported late, and not dismissed (1)", "children inside")
	b.click(".briefing a[href^='#/event/']", "Heron School")
	b.sees("#view", "Reported late", "children inside")
	b.click(".heading button", "Dismiss")
	b.click("#question button", "Dismiss")
	b.sees("#toast", "is recorded")
	b.click("nav a", "Live")
	b.until("document.body.dataset.view === 'live' && !$('.card.late')")
}
