package rival

import (
	"cmp"
	"slices"

	"crest/internal/step"
	"crest/internal/step/catalog"
)

// alphas are the settings of TPUT's one parameter, in percent. A lower one
// lists more in phase 2, so as to ask for less in phase 3.
var alphas = []uint64{25, 50, 60, 70, 80, 90, 100}

// playTPUT runs the three phases of Cao and Wang (2004) under each of alphas,
// and keeps the run that took the fewest bytes.
func playTPUT(e *epoch) (best script, _ error) {
	local := make([]sums, len(e.Windows))
	for i, w := range e.Windows {
		local[i] = e.count(w)
	}
	for i, alpha := range alphas {
		t := runTPUT(local, len(e.Scheme.Events), e.rules.Settings.K, e.districts, alpha)
		if err := cmp.Or(t.err, e.checkSums(t.lower)); err != nil {
			return best, err
		}
		if i == 0 || t.script.bytes() < best.bytes() {
			best = t.script
		}
	}
	return best, nil
}

// tput is one run. The hub's side reads only what it has unpacked. Each district has a threshold of its own, and all share the three phases.
type tput struct {
	events, k int
	districts step.Quota
	// local is what each cloudlet holds, and heard what the hub has had from it.
	local, heard []sums
	// lower adds up heard, and holders counts the cloudlets behind each sum.
	lower, holders sums

	script script
	err    error
}

// runTPUT leaves lower exact for every key that reaches the k-th event's score, or the K-th of its district.
func runTPUT(local []sums, events, k int, districts step.Quota, alpha uint64) *tput {
	t := &tput{events: events, k: k, districts: districts, local: local, lower: sums{}, holders: sums{}}
	for range local {
		t.heard = append(t.heard, sums{})
	}
	t.pushTop()
	// Rounded up, a floor still leaves a key that nobody lists short of its threshold.
	floors, shares := t.thresholds(), 100*uint64(len(local))
	for i, threshold := range floors {
		floors[i] = (alpha*threshold + shares - 1) / shares
	}
	t.listFrom(floors)
	if candidates := t.candidates(floors); len(candidates) > 0 {
		t.complete(candidates)
	}
	return t
}

// bars holds a number for the whole ranking, and then one for each district.
type bars []uint64

func (t *tput) thresholds() bars {
	all := bars{t.lower.threshold(t.k)}
	for _, own := range t.lower.byDistrict(t.districts) {
		all = append(all, own.threshold(t.districts.K))
	}
	return all
}

// barOf returns the lowest of the bars that a key can pass.
func (t *tput) barOf(k key, all bars) uint64 {
	if home := homeOf(k, t.districts); home != catalog.NoHome {
		return min(all[0], all[1+home])
	}
	return all[0]
}

// pushTop is phase 1. Nobody asks for it, which saves half a round trip, and it
// has only events, since guards cannot raise a threshold.
func (t *tput) pushTop() {
	t.phase(func(i int) exchange {
		events, top := t.local[i].top(t.k), sums{}
		for _, own := range t.local[i].byDistrict(t.districts) {
			events = append(events, own.top(t.districts.K)...)
		}
		for _, event := range events {
			top[event] = t.local[i][event]
		}
		return exchange{replies: t.list(i, top)}
	})
}

// listFrom is phase 2: every score of at least its floor that phase 1 left out.
// A cloudlet needs a district's floor only if it has filled that district's list.
func (t *tput) listFrom(floors bars) {
	t.phase(func(i int) exchange {
		var request packer
		request.Number(floors[0])
		for d, own := range t.heard[i].byDistrict(t.districts) {
			if len(own) >= t.districts.K {
				request.Number(floors[1+d])
			}
		}
		above := sums{}
		for k, score := range t.local[i] {
			if score >= t.barOf(k, floors) && t.heard[i][k] == 0 {
				above[k] = score
			}
		}
		return exchange{atCut(request.Data), t.list(i, above)}
	})
}

// candidates returns the keys that are not yet exact and could reach a
// threshold, since a cloudlet that has not listed one holds less than its floor.
func (t *tput) candidates(floors bars) (keys []key) {
	thresholds := t.thresholds()
	for k, lower := range t.lower {
		if slack := (t.barOf(k, floors) - 1) * (uint64(len(t.local)) - t.holders[k]); slack > 0 && lower+slack >= t.barOf(k, thresholds) {
			keys = append(keys, k)
		}
	}
	slices.Sort(keys)
	return keys
}

// complete is phase 3. A cloudlet is asked only for what it has not sent.
func (t *tput) complete(candidates []key) {
	t.phase(func(i int) exchange {
		asked := slices.DeleteFunc(slices.Clone(candidates), func(k key) bool { return t.heard[i][k] > 0 })
		if len(asked) == 0 {
			return exchange{}
		}
		t.script.pulled += len(asked)
		var request, reply packer
		request.keys(asked)
		atCloudlet := unpack(request.Data)
		reply.among(atCloudlet.keys(t.events), t.local[i])
		atHub := unpack(reply.Data)
		t.hear(i, atHub.among(asked))
		t.err = cmp.Or(t.err, atCloudlet.Err(), atHub.Err())
		return exchange{atCut(request.Data), []parcel{atCut(reply.Data)}}
	})
}

func (t *tput) phase(with func(cloudlet int) exchange) {
	r := make(round, len(t.local))
	for i := range r {
		r[i] = with(i)
	}
	t.script.rounds = append(t.script.rounds, r)
}

// list sends some of a cloudlet's scores to the hub.
func (t *tput) list(i int, scores sums) []parcel {
	var reply packer
	reply.sums(scores)
	atHub := unpack(reply.Data)
	t.hear(i, atHub.sums(t.events))
	t.err = cmp.Or(t.err, atHub.Err())
	return []parcel{atCut(reply.Data)}
}

func (t *tput) hear(i int, scores sums) {
	t.heard[i].add(scores)
	t.lower.add(scores)
	for k := range scores {
		t.holders[k]++
	}
}
