package bounds

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/step"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// fleet is some cloudlets' true sums, and what a hub has learned of them.
type fleet struct {
	sums     []*tally.Sums
	partials []*Partial
	events   int
	// rounds counts the pulls, and asked the values and pages in them.
	rounds, asked int
}

// drawFleet draws sums that are steep, flat or tied, and a forecast that may be
// wildly wrong.
func drawFleet(t *rapid.T) *fleet {
	f := &fleet{events: rapid.SampledFrom([]int{0, 3, 40, 600}).Draw(t, "events")}
	value := rapid.SampledFrom([]*rapid.Generator[uint64]{
		rapid.Uint64Range(0, 2), rapid.Uint64Range(95, 100), rapid.Uint64Range(0, 100_000), rapid.Just[uint64](6),
	}).Draw(t, "scores")
	key := rapid.Custom(func(t *rapid.T) guard.Key {
		district := guard.District(rapid.IntRange(0, 3).Draw(t, "district"))
		return (district.First() + guard.Bucket(rapid.IntRange(0, 20).Draw(t, "bucket"))).First() + guard.Key(rapid.IntRange(0, 40).Draw(t, "key"))
	})
	for range rapid.IntRange(0, 8).Draw(t, "cloudlets") {
		sums := &tally.Sums{Events: map[int]tally.Sum{}, Guards: rapid.MapOf(key, rapid.Map(value, func(n uint64) uint64 { return n + 1 })).Draw(t, "guards")}
		for i, score := range rapid.SliceOfN(value, f.events, f.events).Draw(t, "sums") {
			sums.Events[i] = tally.Sum{Score: score, Reporters: (score + 1) / 2, Disputed: uint64(i+len(f.sums)) % 3}
			sums.All.Mass += score
		}
		sums.All.Mass += uint64(len(sums.Guards))
		f.sums = append(f.sums, sums)
	}
	outlook := Outlook{Densest: rapid.Uint64Range(0, 5_000_000).Draw(t, "densest"), Warm: []guard.Bucket{1, 2}[:rapid.IntRange(0, 2).Draw(t, "warm")]}
	outlook.Forecast = step.Forecast{
		Threshold: rapid.Uint64Range(0, 500_000).Draw(t, "threshold"), Mass: rapid.Uint64Range(0, 5_000_000).Draw(t, "mass"),
		Scores: rapid.SliceOfN(value, f.events, f.events).Draw(t, "forecast"), Guards: rapid.Bool().Draw(t, "push guards"),
	}
	f.push(t, outlook)
	return f
}

// addMembers gives each reporter one report, of a kind that follows from the score.
func addMembers(sums *tally.Sums) {
	sums.Members = map[int]tally.ByKind{}
	for i, sum := range sums.Events {
		var members tally.ByKind
		members.Add(tally.ByKind{{Kind: feature.Kind(sum.Score % 3), Reports: sum.Reporters}})
		sums.Members[i] = members
	}
}

type failer interface{ Fatalf(string, ...any) }

func (f *fleet) push(t failer, forecast Outlook) {
	for _, sums := range f.sums {
		addMembers(sums)
		f.partials = append(f.partials, NewPartial(f.events))
	}
	f.pull(t, slices.Repeat([]*Request{FirstPush(forecast)}, len(f.sums)))
	f.rounds, f.asked = 0, 0
}

// pull answers the requests, and checks that every bound still holds the truth.
func (f *fleet) pull(t failer, requests []*Request) {
	if f.rounds++; f.rounds > 2 {
		t.Fatalf("the proof does not end")
	}
	for i, request := range requests {
		if request == nil {
			continue
		}
		f.asked += len(request.Events) + len(request.Buckets)
		p, sums := f.partials[i], f.sums[i]
		if err := p.Absorb(request, Answer(sums, request)); err != nil {
			t.Fatalf("cloudlet %d: %v", i, err)
		}
		for index, sum := range sums.Events {
			if lower, upper := p.Event(index); sum.Score < lower || sum.Score > upper {
				t.Fatalf("event %d is %d, outside %d to %d", index, sum.Score, lower, upper)
			}
		}
		for key, score := range sums.Guards {
			if lower, upper := p.Guard(key); score < lower || score > upper {
				t.Fatalf("guard %v is %d, outside %d to %d", key, score, lower, upper)
			}
		}
	}
}

func (f *fleet) top(t failer, k int) []step.Scored {
	for {
		top, pulls := ProveTop(f.partials, k, step.Forecast{Scores: make([]uint64, f.events)})
		if pulls == nil {
			return top.Events
		}
		f.pull(t, pulls)
	}
}

func (f *fleet) guards(t failer, least uint64, limit int) []guard.Sum {
	for {
		heavy, pulls := ProveGuards(f.partials, least, limit)
		if pulls == nil {
			return heavy
		}
		f.pull(t, pulls)
	}
}

func (f *fleet) countTop(k int) (want []step.Scored) {
	for index := range f.events {
		total := step.Scored{Index: index}
		for producer, sums := range f.sums {
			total.Score += sums.Events[index].Score
			total.Reporters += sums.Events[index].Reporters
			total.Disputed += sums.Events[index].Disputed
			total.Members.Add(sums.Members[index])
			if score := sums.Events[index].Score; score > 0 {
				total.Holders, total.Shares = append(total.Holders, producer), append(total.Shares, score)
			}
		}
		if total.Score > 0 {
			want = append(want, total)
		}
	}
	slices.SortStableFunc(want, func(a, b step.Scored) int { return cmp.Compare(b.Score, a.Score) })
	return want[:min(k, len(want))]
}

func TestProveTopEqualsCounting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, k := drawFleet(t), rapid.IntRange(1, 30).Draw(t, "k")
		if got, want := f.top(t, k), f.countTop(k); !reflect.DeepEqual(got, want) || f.rounds > 1 {
			t.Fatalf("%d pulls gave %v, want %v", f.rounds, got, want)
		}
	})
}

func TestProveGuardsEqualsCounting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, limit := drawFleet(t), rapid.IntRange(1, 70).Draw(t, "limit")
		totals := map[guard.Key]uint64{}
		for _, sums := range f.sums {
			for key, score := range sums.Guards {
				totals[key] += score
			}
		}
		all := []guard.Sum{{Score: 1}}
		for key, score := range totals {
			all = append(all, guard.Sum{Key: key, Score: score})
		}
		guard.Heaviest(all[1:], len(all))
		// A threshold at, or one above, some guard's sum is where a bound that is
		// off by one shows.
		least := rapid.SampledFrom(all).Draw(t, "at").Score + rapid.Uint64Range(0, 1).Draw(t, "above")
		want := slices.DeleteFunc(all[1:], func(g guard.Sum) bool { return g.Score < least })
		if got := f.guards(t, least, limit); !slices.Equal(got, want[:min(limit, len(want))]) {
			t.Fatalf("got %v, want the first %d of %v", got, limit, want)
		}
	})
}

// The event and the guard are last at each of 400 cloudlets, and first overall.
func TestAKeyThatNoCloudletPushesIsFound(t *testing.T) {
	const cloudlets, thin = 400, guard.Key(1 << 30)
	f := &fleet{events: cloudlets + 1}
	for i := range cloudlets {
		sums := &tally.Sums{Events: map[int]tally.Sum{}, All: tally.Load{Mass: 300}, Guards: map[guard.Key]uint64{thin: 1, guard.Key(i << 18): 299}}
		sums.Events[i], sums.Events[cloudlets] = tally.Sum{Score: 299, Reporters: 1}, tally.Sum{Score: 1, Reporters: 1}
		f.sums = append(f.sums, sums)
	}
	f.push(t, Outlook{Forecast: step.Forecast{Threshold: 5000, Mass: 300 * cloudlets, Guards: true}})
	if top := f.top(t, 1); top[0].Index != cloudlets || top[0].Score != cloudlets {
		t.Errorf("the top event is %+v", top[0])
	}
	f.rounds = 0
	if heavy := f.guards(t, 300, 10); !slices.Equal(heavy, []guard.Sum{{Key: thin, Score: cloudlets}}) {
		t.Errorf("the heavy guards are %v", heavy)
	}
}

func TestAGoodForecastNeedsNoPull(t *testing.T) {
	const cloudlets = 100
	f := &fleet{events: 500}
	forecast := Outlook{Forecast: step.Forecast{Guards: true, Scores: make([]uint64, f.events)}}
	for range cloudlets {
		sums := &tally.Sums{Events: map[int]tally.Sum{}, Guards: map[guard.Key]uint64{1: 20, 1 << 20: 3}}
		for rank := range uint64(f.events) {
			score := 2000 / (rank + 1)
			sums.Events[int(rank)] = tally.Sum{Score: score, Reporters: 1}
			sums.All.Mass += score
			forecast.Scores[rank] += score
		}
		forecast.Mass += sums.All.Mass
		f.sums = append(f.sums, sums)
	}
	forecast.Threshold = forecast.Scores[24]
	f.push(t, forecast)
	top := f.top(t, 25)
	if heavy := f.guards(t, top[24].Score, 10); len(heavy) > 0 || f.rounds > 0 || !reflect.DeepEqual(top, f.countTop(25)) {
		t.Errorf("%d pulls gave %v and guards %v", f.rounds, top, heavy)
	}
	if pushed := len(Answer(f.sums[0], FirstPush(forecast)).Events); pushed > f.events/5 {
		t.Errorf("a cloudlet pushed %d of its %d sums", pushed, f.events)
	}
}

func TestEveryBucketThatWasPulledIsOpenedInTheNextPush(t *testing.T) {
	const hot, threshold = 30, 100
	sums := &tally.Sums{Guards: map[guard.Key]uint64{}, All: tally.Load{Mass: 10_000}}
	for b := range guard.Bucket(2 * hot) {
		sums.Guards[b.First()] = threshold - 15*uint64(b/hot)
	}
	f, outlook := &fleet{sums: []*tally.Sums{sums}}, Outlook{Forecast: step.Forecast{Guards: true, Threshold: threshold, Mass: sums.All.Mass}}
	f.push(t, outlook)
	outlook.Warm = Warm(f.partials, threshold, 2)
	f = &fleet{sums: f.sums}
	f.push(t, outlook)
	if heavy := f.guards(t, threshold, 2*hot); len(heavy) != hot || len(outlook.Warm) != hot || f.rounds > 0 {
		t.Errorf("with %d buckets opened, %d pulls gave %d guards", len(outlook.Warm), f.rounds, len(heavy))
	}
}

func TestAnEventAndAGuardShareAPull(t *testing.T) {
	f := &fleet{events: 2}
	for range 10 {
		f.sums = append(f.sums, &tally.Sums{
			Events: map[int]tally.Sum{0: {Score: 10, Reporters: 2}, 1: {Score: 11, Reporters: 2}}, Guards: map[guard.Key]uint64{2: 50}, All: tally.Load{Mass: 71},
		})
	}
	outlook := Outlook{Forecast: step.Forecast{Threshold: 400, Mass: 710, Scores: []uint64{400, 0}, Guards: true}}
	f.push(t, outlook)
	_, pulls := ProveTop(f.partials, 1, outlook.Forecast)
	f.pull(t, pulls)
	if top, heavy := f.top(t, 1), f.guards(t, 400, 5); f.rounds != 1 || top[0].Score != 110 || len(heavy) != 1 {
		t.Errorf("%d pulls gave %v and guards %v", f.rounds, top, heavy)
	}
}

func TestContradictionsAreRefused(t *testing.T) {
	sums := &tally.Sums{Events: map[int]tally.Sum{0: {Score: 3, Reporters: 1}}, Guards: map[guard.Key]uint64{2: 3}, All: tally.Load{Mass: 6}}
	addMembers(sums)
	push := &Request{Push: &Push{Events: Silent, Names: Silent, Windows: Silent}}
	page := &Request{Buckets: []guard.Bucket{0}}
	for name, c := range map[string]struct {
		request *Request
		reply   *Reply
	}{
		"an event above its floor":   {&Request{Events: []int{0}}, &Reply{Events: []EventSum{{0, tally.Sum{Score: 4, Reporters: 1}, sums.Members[0]}}}},
		"an event that is not there": {&Request{}, &Reply{Events: []EventSum{{1, tally.Sum{Score: 1, Reporters: 1}, sums.Members[0]}}}},
		"a guard above its floor":    {page, &Reply{Guards: []guard.Sum{{Key: 2, Score: 4}}}},
		"a guard of another bucket":  {page, &Reply{Guards: []guard.Sum{{Key: 1 << 30, Score: 1}}}},
		"no sample":                  {&Request{Latest: &Draw{}}, &Reply{}},
		"another load":               {push, &Reply{Summary: &Summary{All: tally.Load{Mass: 7}}}},
		"a floor that will not drop": {&Request{Push: &Push{}}, &Reply{Summary: &Summary{All: sums.All, GuardFloor: 3}}},
	} {
		p := NewPartial(1)
		if err := p.Absorb(push, Answer(sums, push)); err != nil {
			t.Fatal(err)
		}
		if err := p.Absorb(c.request, c.reply); !errors.Is(err, ErrContradiction) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestLevelsRoundUpByLittle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.Uint64Range(0, MaxValue).Draw(t, "n")
		if v := LevelOf(n).Value(); v < n || v > n+n/8 {
			t.Fatalf("%d became %d", n, v)
		}
	})
}
