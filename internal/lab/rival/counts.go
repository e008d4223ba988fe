package rival

import (
	"slices"

	"crest/internal/step/tally"
)

// playCounts pushes each key's new votes at the cut.
func playCounts(e *epoch) (script, error) { return pushCounts(e, tally.Final) }

// playCountsAhead pushes most of them at the learning cut, and only the rest at the cut.
func playCountsAhead(e *epoch) (script, error) { return pushCounts(e, tally.Early, tally.Final) }

// pushCounts has each cloudlet send what is new at each of the moments. The hub
// starts from the scores of the earlier epochs' votes under this epoch's
// scheme, so a change of the catalog costs the method nothing.
func pushCounts(e *epoch, moments ...tally.Moment) (script, error) {
	settings := e.rules.Settings
	pushes, totals := make(round, len(e.Windows)), sums{}
	for i, w := range e.Windows {
		before := *w
		before.Cuts.Cut = w.Cuts.Earlier[0]
		held, from := e.count(&before), before.Cuts.Cut
		for _, at := range moments {
			known, to := held.keys(), tally.Stop(w.Cuts, at)
			data := e.newVotes(i, from, to).pack(known)
			if err := e.applyVotes(held, known, data); err != nil {
				return script{}, err
			}
			before.Cuts.Cut = to
			mended, err := e.mend(held, e.count(&before))
			if err != nil {
				return script{}, err
			}
			push := atCut(append(data, mended...))
			if at == tally.Early {
				push.ahead, push.urgent = e.Ranking.EndsAt.Sub(settings.LearnAt(e.Ranking.Epoch)), false
			}
			pushes[i].replies, from = append(pushes[i].replies, push), to
		}
		totals.add(held)
	}
	return script{rounds: []round{pushes}}, e.checkSums(totals)
}

// mend brings the hub's scores to the cloudlet's own where all-clears, corrections and
// forwards have taken votes back. It returns the differences as they travel.
func (e *epoch) mend(held, own sums) ([]byte, error) {
	less, more := sums{}, sums{}
	for k, score := range held {
		if score > own[k] {
			less[k] = score - own[k]
		}
	}
	for k, score := range own {
		if score > held[k] {
			more[k] = score - held[k]
		}
	}
	if len(less)+len(more) == 0 {
		return nil, nil
	}
	var p packer
	p.sums(less)
	p.sums(more)
	u := unpack(p.Data)
	for k, score := range u.sums(len(e.Scheme.Events)) {
		held[k] -= score
	}
	held.add(u.sums(len(e.Scheme.Events)))
	return p.Data, u.Err()
}

// newVotes counts, by key, the reporters of some new reports. One who already
// counts under the key only renews a vote, and the hub must know how old it was.
type newVotes struct {
	first sums
	// renewed is by age, from one epoch up.
	renewed []sums
}

// newVotes covers cloudlet i's reports after from, through to.
func (e *epoch) newVotes(i int, from, to uint64) newVotes {
	w := e.Windows[i]
	fresh := between(w.Votes, from, to)
	votes := newVotes{first: e.voters(i, fresh)}

	older := byReportersOf(between(w.Votes, tally.Start(w.Cuts), from), fresh)
	again := byReportersOf(fresh, older)
	returning, younger := e.voters(i, again), sums{}
	for age, since := range w.Cuts.Earlier {
		recent := tally.After(older, since)
		before, either, renewed := e.voters(i, recent), e.voters(i, recent, again), sums{}
		for k := range returning {
			// Those who voted both now and within this age, less those within a lesser one.
			// Where reports replace others, that is only near the truth, and mend sends the difference.
			both := int64(returning[k]+before[k]) - int64(either[k]+younger[k])
			renewed[k] = min(uint64(max(both, 0)), votes.first[k])
			votes.first[k] -= renewed[k]
		}
		if younger.add(renewed); age > 0 {
			votes.renewed = append(votes.renewed, renewed)
		}
	}
	return votes
}

func between(votes []tally.Vote, from, to uint64) []tally.Vote {
	votes = tally.After(votes, from)
	return votes[:len(votes)-len(tally.After(votes, to))]
}

// byReportersOf returns the votes whose reporters also cast one of the others.
func byReportersOf(votes, others []tally.Vote) []tally.Vote {
	reporters := make(map[uint64]bool, len(others))
	for i := range others {
		reporters[others[i].Reporter] = true
	}
	return slices.DeleteFunc(slices.Clone(votes), func(v tally.Vote) bool { return !reporters[v.Reporter] })
}

// pack names a key by its position among those that the hub already holds for
// the cloudlet, and spells out only the others.
func (v newVotes) pack(known []key) []byte {
	unknown := sums{}
	for k, count := range v.first {
		if _, found := slices.BinarySearch(known, k); !found {
			unknown[k] = count
		}
	}
	var p packer
	p.sums(unknown)
	for _, part := range eventsAndGuards(known) {
		p.among(part, v.first)
		for _, renewed := range v.renewed {
			p.among(part, renewed)
		}
	}
	return p.Data
}

// applyVotes is the hub's side: it adds packed votes to a cloudlet's scores.
func (e *epoch) applyVotes(held sums, known []key, data []byte) error {
	add := func(counts sums, value int) {
		for k, count := range counts {
			held[k] += count * uint64(value) * e.weight(k)
		}
	}
	window, u := e.rules.Settings.Window, unpack(data)
	add(u.sums(len(e.Scheme.Events)), window)
	for _, part := range eventsAndGuards(known) {
		add(u.among(part), window)
		for age := 1; age < window; age++ {
			add(u.among(part), age)
		}
	}
	return u.Err()
}
