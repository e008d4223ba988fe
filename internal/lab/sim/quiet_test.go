package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// On links that lose nothing, a change of kind after a ranking costs no cloudlet its place. So each run must publish
// the very same rankings, with their moves and closings, beside what the judge checks in every scenario.
func TestRankingsAreTheSameWhicheverCloudletsSwitchAndWhenever(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range *seeds / 20 {
		group.Go(func() error {
			s, err := Random(*firstSeed + n)
			if err != nil {
				return err
			}
			s.Rules.Settings.EpochMs = max(s.Rules.Settings.EpochMs, 8000)
			s = withClosings(s)
			s.Mishap, s.HubCrashes, s.Asks = 0, 0, nil
			for i := range s.Fleet.Producers {
				p := &s.Fleet.Producers[i]
				p.Kbps, p.BudgetBytes, p.RTTMs, p.Loss = 10_000, 0, 10, 0
			}
			var want []Published
			for i, chances := range [][2]float64{{0, 0}, {0, 0}, {0.5, 0.5}, {1, 1}} {
				s.AllBusy, s.WholeCatalog, s.Switching, s.Parting = i == 0, i == 0, chances[0], chances[1]
				result, err := Run(s)
				if err != nil {
					return err
				}
				got := result.Published
				for j := range got {
					got[j] = Published{Ranking: got[j].Ranking}
					got[j].PublishedAt = time.Time{}
				}
				if i == 0 {
					want = got
				} else if diff := cmp.Diff(want, got); diff != "" {
					t.Errorf("seed %d, switching %v (-busy +mixed):\n%s", s.Seed, chances, diff)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

// thin is a fleet of 40 in 6 districts, with 12 reports a cloudlet and epoch.
func thin(t *testing.T, epochs time.Duration) Scenario {
	o := generate.Options{Seed: 3, Shape: generate.Ordinary, Cloudlets: 40, ReportsPerHour: 5760, Duration: epochs * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts = 6
	return withDistricts(t, o)
}

// wide is as thin, with 80 cloudlets in 20 districts, so that an excerpt is a small part of its catalog.
func wide(t *testing.T) Scenario {
	o := generate.Options{Seed: 3, Shape: generate.Ordinary, Cloudlets: 80, ReportsPerHour: 12_000, Duration: 4 * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts = 20
	return withDistricts(t, o)
}

func TestAThinLoadCostsFewerBytesAsVotes(t *testing.T) {
	t.Parallel()
	packets := map[bool]int{}
	for _, busy := range []bool{false, true} {
		s := wide(t)
		s.AllBusy, s.WholeCatalog = busy, true
		result := mustRun(t, s)
		for _, traffic := range result.Traffic {
			packets[busy] += traffic.Packets
		}
		if last := inEpoch(s, result, 3)[0]; !busy && (last.Quiet < 60 || !last.Complete || delay(last) > 400*time.Millisecond) {
			t.Errorf("%d are quiet, and the ranking lacks %v after %v", last.Quiet, last.Missing, delay(last))
		}
	}
	if 3*packets[false] > 2*packets[true] {
		t.Errorf("quiet cloudlets take %d bytes, and busy ones %d", packets[false], packets[true])
	}
}

// Its form and its calls read by the vocabulary of its standing fetch. While that is the old one, the hub asks for each cut's votes a second time.
func TestAQuietCloudletGoesOverToANewGazetteer(t *testing.T) {
	t.Parallel()
	s := thin(t, 4)
	first := s.Rules.Settings.EpochOf(s.Reports[0].Received)
	s.Gazetteers = []Gazetteer{{At: s.Rules.Settings.End(first).Add(time.Minute), Places: []rules.Place{{Name: "Finch Wharf", At: geo.FromDegrees(29, -90)}}}}
	result := mustRun(t, s)
	if last, asked := inEpoch(s, result, 3)[0], result.Traffic[first+3].Requests; last.Quiet != len(s.Fleet.Producers) || asked > 0 {
		t.Errorf("two epochs after a new gazetteer, %d are quiet, and their questions take %d bytes", last.Quiet, asked)
	}
}

func TestAQuietCloudletThatIsFloodedTurnsBusyInTimeForItsRanking(t *testing.T) {
	t.Parallel()
	s := thin(t, 3)
	lightest := s.Fleet.Producers[len(s.Fleet.Producers)-1].ID
	addLeak(&s, 2*epoch-time.Minute, 3000, nil, lightest)
	result := mustRun(t, s)
	before, flooded := inEpoch(s, result, 0)[0], inEpoch(s, result, 1)[0]
	if err := lacksLeak(flooded.Events); err != nil || !flooded.Complete || flooded.Quiet >= before.Quiet || delay(flooded) > time.Second {
		t.Errorf("%d of %d stay quiet; the ranking lacks %v after %v; %v", flooded.Quiet, before.Quiet, flooded.Missing, delay(flooded), err)
	}
	s.AllBusy = true
	if sent, ifBusy := result.Traffic[flooded.Epoch].Up[lightest], mustRun(t, s).Traffic[flooded.Epoch].Up[lightest]; sent > ifBusy+1000 {
		t.Errorf("it sent %d bytes, and would have sent %d if it had been busy all along", sent, ifBusy)
	}
}

func TestAFleetThatTurnedQuietInALullTurnsBusyAfterOneEpochOfLoad(t *testing.T) {
	t.Parallel()
	s := small(t, 3)
	first := s.Reports[0]
	first.ID, first.Received = "lull", first.Received.Add(-epoch)
	s.Reports = slices.Insert(s.Reports, 0, first)
	result := mustRun(t, s)
	if surged, next := inEpoch(s, result, 1)[0], inEpoch(s, result, 2)[0]; surged.Quiet < 9 || next.Quiet > 3 {
		t.Errorf("%d are quiet in the first epoch of the load, and %d in the second", surged.Quiet, next.Quiet)
	}
}

func TestAnEmptyRankingTurnsNoCloudletQuiet(t *testing.T) {
	t.Parallel()
	s := small(t, 2)
	first := s.Reports[0]
	first.ID, first.Received = "chatter", first.Received.Add(-2*epoch)
	first.Text, first.Tags, first.Location = "thanks", nil, nil
	s.Reports = slices.Insert(s.Reports, 0, first)
	result := mustRun(t, s)
	if empty, loaded := inEpoch(s, result, 1)[0], inEpoch(s, result, 2)[0]; len(empty.Events) > 0 || len(loaded.Events) == 0 || loaded.Quiet > 0 {
		t.Errorf("after a ranking of %d events, %d are quiet in one of %d", len(empty.Events), loaded.Quiet, len(loaded.Events))
	}
}

func TestAQuietCloudletCountsOnlyForACutThatItHasAffirmed(t *testing.T) {
	t.Parallel()
	s := thin(t, 3)
	gone := s.Fleet.Producers[len(s.Fleet.Producers)-1].ID
	s.Reports = slices.DeleteFunc(s.Reports, func(r workload.Line) bool { return r.Producer == gone })
	s.Faults = []workload.Fault{{AtS: 599.9, ForS: 20, Producer: gone, Fault: workload.Stall}}
	revisions := inEpoch(s, mustRun(t, s), 1)
	first, last := revisions[0], revisions[len(revisions)-1]
	if len(first.Missing) != 1 || first.Missing[0].ID != gone || delay(first) > 1500*time.Millisecond {
		t.Errorf("the first came after %v, lacking %v", delay(first), first.Missing)
	}
	if !last.Complete || delay(last) > 21*time.Second {
		t.Errorf("the last came after %v, lacking %v", delay(last), last.Missing)
	}
}

// Each new link would otherwise bring the whole window, which by then has three epochs' votes.
func TestNeitherANewLeaderNorANewLinkAsksForVotesAgain(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{-500 * time.Millisecond, 200 * time.Millisecond, -time.Minute} {
		s := thin(t, 5)
		first, _ := s.span()
		s.Standby, s.Failovers = true, []time.Time{s.Rules.Settings.End(first + 3).Add(after)}
		result := mustRun(t, s)
		ranked := inEpoch(s, result, 3)[0]
		if !ranked.Complete || ranked.Quiet < 30 || delay(ranked) > max(after+1250*time.Millisecond, 400*time.Millisecond) {
			t.Errorf("killed at %v: it took %v with %d quiet, lacking %d: %s", after, delay(ranked), ranked.Quiet, len(ranked.Missing), ranked.Effort.Timeline())
		}
		usual := result.Traffic[first+1].Votes
		if sent := result.Traffic[first+2].Votes + result.Traffic[first+3].Votes; sent > 7*usual/2 {
			t.Errorf("killed at %v: two epochs took %d bytes of votes, and a usual one %d", after, sent, usual)
		}
	}
}

// In so light a fleet the hub asks a busy cloudlet for all of its votes, so a new leader would ask for them again.
func TestTheBusiestCloudletOfALightFleetHoldsUpNoNewLeader(t *testing.T) {
	t.Parallel()
	s := thin(t, 7)
	busiest := &s.Fleet.Producers[0]
	busiest.Kbps = 64
	for i := range s.Reports {
		if i%8 == 0 {
			s.Reports[i].Producer = busiest.ID
		}
	}
	first, _ := s.span()
	s.Standby, s.Failovers = true, []time.Time{s.Rules.Settings.End(first + 6)}
	if ranked := inEpoch(s, mustRun(t, s), 6)[0]; !ranked.Complete || delay(ranked) > 1300*time.Millisecond {
		t.Errorf("it took %v with %d quiet, lacking %d: %s", delay(ranked), ranked.Quiet, len(ranked.Missing), ranked.Effort.Timeline())
	}
}

// A post ranks its neighbours' reports while they are cut off, so it must know their events and the rulings on them.
func TestAQuietPostHasTheWholeCatalog(t *testing.T) {
	t.Parallel()
	s := wide(t)
	post, other := s.Fleet.Producers[len(s.Fleet.Producers)-1].ID, s.Fleet.Producers[len(s.Fleet.Producers)-2].ID
	s.Post = post
	result := mustRun(t, s)
	before := inEpoch(s, result, 2)[0] // The run ends before the last ranking's results have come.
	shown := 0
	for _, d := range before.Districts {
		shown += len(d.Events)
	}
	if has := result.Excerpts; has[post] < shown || has[other] == 0 || has[other] >= has[post] {
		t.Errorf("the districts show %d events; the post has %d, and another cloudlet %d", shown, has[post], has[other])
	}
}

// The gallery's questions wait for those labels, and the line carries the fleet's first excerpts in about 2 s.
func TestTheFleetsExcerptsDoNotHoldUpItsLabels(t *testing.T) {
	t.Parallel()
	o := generate.Options{Seed: 3, Shape: generate.Ordinary, Cloudlets: 240, ReportsPerHour: 36_000, Duration: 2 * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts = 20
	s := withDistricts(t, o)
	s.Fleet.HubLine = &fleet.HubLine{InKbps: 10_000, OutKbps: 1000}
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].Loss = 0
	}
	result := mustRun(t, s)
	first, _ := s.span()
	if after := result.Traffic[first].Labelled; after > 2*time.Second || len(result.Excerpts) < 230 {
		t.Errorf("the last labels came after %v, and %d cloudlets have an excerpt", after, len(result.Excerpts))
	}
}
