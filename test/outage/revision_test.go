package outage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/model/ranking"
)

// wantLate requires a scene whose reports have all faded to be counted in a past
// ranking, to be announced, and to be on the board with its photo and text.
func (r *rig) wantLate(s scene, people uint64) {
	r.Helper()
	var id string
	r.until(fmt.Sprintf("some ranking counts %d reporters of %q", people, s.text), func() bool {
		time.Sleep(time.Second) // the whole history is many requests
		return slices.ContainsFunc(r.history(0), func(p published) bool {
			id = p.at(s).ID
			return p.at(s).Reporters == people
		})
	})
	if told := r.announced(ranking.Belated); !slices.ContainsFunc(told, func(c ranking.Change) bool { return slices.Contains(c.To, id) }) {
		r.Errorf("%s is not announced as late: %+v", id, told)
	}
	r.wantShown(id, s)
	type lateEvent struct {
		ID      string
		Score   uint64
		Photos  []ranking.Photo
		Samples []struct{ Text string }
	}
	r.until("the board gives the event's highest score", func() bool {
		var peak uint64
		for _, p := range r.history(0) {
			peak = max(peak, p.at(s).Score)
		}
		return slices.ContainsFunc(get[struct{ Events []lateEvent }](r, "/v1/late").Events, func(e lateEvent) bool { return e.Score == peak })
	})
	listed := get[struct{ Events []lateEvent }](r, "/v1/late").Events
	if len(listed) != 1 || listed[0].ID != id || len(listed[0].Photos) == 0 || len(listed[0].Samples) == 0 {
		r.Errorf("the board's late events are %+v, want %s with a photo and a text", listed, id)
	}
}

func (r *rig) backlog() ranking.Backlog {
	r.Helper()
	return get[struct{ Backlog ranking.Backlog }](r, "/v1/status").Backlog
}

// earlyInAnEpoch waits for an epoch of a second to begin, so that what the test sends next has one age.
func earlyInAnEpoch() {
	const length = time.Second
	time.Sleep(time.Until(time.Now().Truncate(length).Add(length + length/8)))
}

func (r *rig) everyReportCounts() {
	r.Helper()
	type producer struct {
		ID      string
		Cut     int
		Earlier []int `json:"earlier_cuts"`
	}
	type step struct {
		Type      string
		Producers []producer
	}
	r.until(fmt.Sprintf("each of the %d reports is in some ranking's window", len(r.sent)), func() bool {
		counted := map[string]bool{}
		for _, s := range get[struct{ Steps []step }](r, "/v1/steps").Steps {
			for _, p := range s.Producers {
				for seq := p.Cut; s.Type != "learn" && seq > p.Earlier[len(p.Earlier)-1]; seq-- {
					counted[fmt.Sprint(p.ID, " ", seq)] = true
				}
			}
		}
		return len(counted) == len(r.sent)
	})
	r.until("the status shows no backlog", func() bool {
		backlog := r.backlog()
		return backlog.Epochs == 0 && len(backlog.Cloudlets) == 0
	})
}

func TestAnEventFromALongOutageIsCountedLate(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]fault{
		"a cut": cut,
		"a cut, and the cloudlet restarts": func(r *rig, cloudlet int) func() {
			heal := cut(r, cloudlet)
			return func() { kill(r, cloudlet)(); heal() }
		},
		"a cut, and the hub restarts": func(r *rig, cloudlet int) func() {
			heal := cut(r, cloudlet)
			return func() { killHub(r)(); heal() }
		},
		"the hub is down": func(r *rig, _ int) func() { return killHub(r) },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{window: "3"})
			r.settled()
			heal := f(r, far)
			earlyInAnEpoch()
			r.showAtOnce(far, school, 200)
			time.Sleep(outage)
			heal()
			r.wantLate(school, 200)
			r.everyReportCounts()
		})
	}
}

// Neither the event's heaviest ranking nor its last counts the report with the photo.
func TestALateEventShowsAPhotoFromAnyOfItsRankings(t *testing.T) {
	r := start(t, plan{window: "3"})
	r.settled()
	heal := cut(r, far)
	r.tell(far, school, 60)
	time.Sleep(4 * time.Second)
	r.show(far, school, 8)
	time.Sleep(4 * time.Second)
	r.tell(far, school, 5)
	time.Sleep(6 * time.Second)
	heal()
	r.until("the board's late event has its highest score, and its photo", func() bool {
		late := get[struct{ Events []ranking.Event }](r, "/v1/late").Events
		var peak ranking.Event
		for _, p := range r.history(0) {
			if e := p.at(school); e.Score > peak.Score {
				peak = e
			}
		}
		return len(late) == 1 && peak.Reporters >= 20 && late[0].Score == peak.Score && len(late[0].Photos) == 1
	})
}

func TestALateEventGetsItsPhotoAfterTheHubDiesWithOnlyItsText(t *testing.T) {
	r := start(t, plan{window: "3", slowKbps: 32})
	r.settled()
	heal := cut(r, far)
	earlyInAnEpoch()
	r.show(far, school, 20)
	time.Sleep(6 * time.Second)
	heal()
	r.until("the late event has a text", func() bool {
		late := get[struct{ Events []struct{ Samples []any } }](r, "/v1/late").Events
		return len(late) == 1 && len(late[0].Samples) > 0
	})
	killHub(r)()
	r.wantLate(school, 20)
}

// outage lasts many windows, and longer than a hub waits for a straggler.
const outage = 36 * time.Second

func TestEveryReportOfOverlappingCutsCounts(t *testing.T) {
	r := start(t, plan{window: "2"})
	r.settled()
	trickle := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(300 * time.Millisecond) {
			r.tell(near, market, 1)
			r.tell(far, depot, 1)
			r.tell(third, chapel, 1)
		}
	}
	healFar := cut(r, far)
	trickle(outage / 6)
	healThird := cut(r, third)
	trickle(outage * 5 / 6)
	if backlog := r.backlog(); len(backlog.Cloudlets) != 2 {
		t.Errorf("with two cloudlets away, the status gives the backlog %+v", backlog)
	}
	healFar()
	trickle(outage / 6)
	healThird()
	r.everyReportCounts()
}

// The epochs are long, so that a revision that waits for the next one shows.
func TestARulingDoesNotDelayARevision(t *testing.T) {
	const epoch = 20 * time.Second
	r := start(t, plan{epoch: epoch.String()})
	r.tell(near, market, 30)
	r.tell(far, depot, 20)
	heal := cut(r, far)
	partial := r.without(far)
	r.rule("rename", partial.at(market).ID, "The fish market")
	heal()
	p := r.revised(partial)
	if !p.PublishedAt.Before(partial.EndsAt.Add(epoch)) {
		t.Errorf("the revision came %v after the partial ranking, and not within the next epoch", p.PublishedAt.Sub(partial.PublishedAt))
	}
	if p.at(market).Title != partial.at(market).Title || p.at(depot).Reporters != 20 {
		t.Errorf("the revision is %v, and calls the fire %q", p, p.at(market).Title)
	}
}

func TestARevisionObeysTheRulingsOfItsOwnEpoch(t *testing.T) {
	r := start(t, plan{})
	scenes := []scene{market, library, chapel, school, depot}
	var reporters []string
	for i, s := range scenes {
		reporters = r.tell(near, s, 30-4*i)
		r.tell(far, s, 1)
	}
	ids := r.ranked(scenes...)
	resolved := r.rule("resolve", ids[3])
	before := r.settled()
	heal := cut(r, far)
	partial := r.without(far)
	r.rule("merge", ids[0], ids[1])
	r.rule("resolve", ids[2])
	r.rule("undo", resolved)
	r.rule("mute", reporters[0])
	r.without(far)
	heal()
	r.wantReporters(r.revised(partial), before.reporters())
	r.wantReporters(r.settled(), map[string]uint64{ids[0]: 58, ids[3]: 19, ids[4]: 14})
}

// No epoch is ranked while every cloudlet is away, and each of these has rulings on both sides.
func TestAMissedEpochObeysTheRulingsOfItsOwnTime(t *testing.T) {
	r := start(t, plan{})
	for i, s := range []scene{market, library, chapel} {
		r.tell(near, s, 30-10*i)
	}
	ids := r.ranked(market, library, chapel)
	merged := r.rule("merge", ids[0], ids[1])
	r.settled()
	heals := []func(){cut(r, near), cut(r, far), cut(r, third)}
	epochAfter := func(args ...string) (p published) {
		r.rule(args...)
		time.Sleep(2 * time.Second)
		p.Epoch = time.Now().Unix() - 1
		return p
	}
	threeInOne := epochAfter("merge", ids[0], ids[2])
	twoInOne := epochAfter("undo", merged)
	r.rule("undo", "2")
	for _, heal := range heals {
		heal()
	}
	r.wantReporters(r.settled(), map[string]uint64{ids[0]: 30, ids[1]: 20, ids[2]: 10})
	r.wantReporters(r.revised(threeInOne), map[string]uint64{ids[0]: 60})
	r.wantReporters(r.revised(twoInOne), map[string]uint64{ids[0]: 40, ids[1]: 20})
}

// gazetteer returns places whose names and positions do not compress.
func gazetteer(places int) string {
	dice := rand.New(rand.NewPCG(1, 2))
	var file strings.Builder
	file.WriteString("name,aliases,lat,lon\n")
	for range places {
		file.WriteString("Q")
		for range 9 {
			file.WriteByte(byte('a' + dice.IntN(26)))
		}
		fmt.Fprintf(&file, " Hall,,%.5f,%.5f\n", 31+dice.Float64(), -91+dice.Float64())
	}
	return file.String()
}

// Each gazetteer needs more than a minute on its link.
func TestNoRankingWaitsForAGazetteer(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ places, kbps int }{{100_000, 64}, {20_000, 20}} {
		t.Run(fmt.Sprint(c.places, " places at ", c.kbps, " kbps"), func(t *testing.T) {
			r := start(t, plan{epoch: "5s", slowKbps: c.kbps, slowBudget: max(12_000, c.kbps*500)})
			r.tell(far, market, 30)
			before := r.await("the fire is ranked", func(p published) bool { return p.Complete && len(p.Events) == 1 })
			r.crest("rule", "load", "--places", r.write("places.csv", gazetteer(c.places)))
			r.settled()
			last := r.settled()
			for epoch := before.Epoch; epoch <= last.Epoch; epoch++ {
				p := get[published](r, fmt.Sprint("/v1/rankings/", epoch))
				if delay := p.PublishedAt.Sub(p.EndsAt); !p.Complete || delay > 10*time.Second {
					t.Fatalf("%v came %v after its end, and lacks %v", p, delay, p.Missing)
				}
			}
			r.unchangedSince(before)
		})
	}
}
