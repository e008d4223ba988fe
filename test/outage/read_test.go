package outage

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"crest/internal/model/ranking"
)

// published is a ranking as the API gives it.
type published struct{ ranking.Ranking }

func (p published) String() string {
	return fmt.Sprintf("epoch %d revision %d, with %v", p.Epoch, p.Revision, p.reporters())
}

// reporters counts them by event ID.
func (p published) reporters() map[string]uint64 {
	counts := map[string]uint64{}
	for _, e := range p.Events {
		counts[e.ID] = e.Reporters
	}
	return counts
}

// at returns the highest event within a kilometre of the scene. It has no ID if there is none.
func (p published) at(s scene) ranking.Event {
	if i := slices.IndexFunc(p.Events, func(e ranking.Event) bool { return s.within(1000, e) }); i >= 0 {
		return p.Events[i]
	}
	return ranking.Event{}
}

// await returns the first latest ranking, of an epoch that has yet to end, that is as wanted.
func (r *rig) await(what string, wanted func(published) bool) (p published) {
	r.Helper()
	from := time.Now().Add(200 * time.Millisecond)
	r.until(what, func() bool {
		p = get[published](r, "/v1/rankings/latest")
		return p.EndsAt.After(from) && wanted(p)
	})
	return p
}

// awaitAny returns the first ranking of any epoch that is as wanted. What lasts only a short window may never be in
// the latest one: a hub that is behind publishes several at once, and a slow cloudlet is counted by revisions.
func (r *rig) awaitAny(what string, wanted func(published) bool) (p published) {
	r.Helper()
	r.until(what, func() bool {
		return slices.ContainsFunc(r.history(0), func(one published) bool { p = one; return wanted(p) })
	})
	return p
}

func (r *rig) without(cloudlet int) published {
	r.Helper()
	id := r.layout.Cloudlets[cloudlet].ID
	return r.await("a ranking lacks only "+id, func(p published) bool { return len(p.Missing) == 1 && p.Missing[0].ID == id })
}

// settled returns a complete ranking whose whole epoch came after all that the test has done.
func (r *rig) settled() published {
	r.Helper()
	first := r.await("a ranking is complete", func(p published) bool { return p.Complete })
	return r.await("another ranking is complete", func(p published) bool { return p.Complete && p.Epoch > first.Epoch })
}

// ranked returns the event at each scene, once the cluster has settled.
func (r *rig) ranked(scenes ...scene) (ids []string) {
	r.Helper()
	p := r.settled()
	for _, s := range scenes {
		if ids = append(ids, p.at(s).ID); p.at(s).ID == "" {
			r.Fatalf("%q is not in %v", s.text, p)
		}
	}
	return ids
}

// history returns every revision of every epoch from the given one on, in ledger order.
func (r *rig) history(fromEpoch int64) (all []published) {
	r.Helper()
	type step struct {
		Type            string
		Epoch, Revision int64
	}
	for _, s := range get[struct{ Steps []step }](r, "/v1/steps").Steps {
		if s.Type != "learn" && s.Epoch >= fromEpoch {
			all = append(all, get[published](r, fmt.Sprintf("/v1/rankings/%d?revision=%d", s.Epoch, s.Revision)))
		}
	}
	return all
}

// revised waits for the revision of a partial ranking that counts every cloudlet.
func (r *rig) revised(partial published) (p published) {
	r.Helper()
	r.until(fmt.Sprint("epoch ", partial.Epoch, " is complete"), func() bool {
		p = get[published](r, fmt.Sprint("/v1/rankings/", partial.Epoch))
		return p.Complete
	})
	return p
}

// announced returns the announcements that are of the given types.
func (r *rig) announced(types ...ranking.ChangeType) []ranking.Change {
	r.Helper()
	all := get[struct{ Changes []ranking.Change }](r, "/v1/changes?after=0").Changes
	return slices.DeleteFunc(all, func(c ranking.Change) bool { return !slices.Contains(types, c.Type) })
}

type ruling struct {
	Seq    int
	Lapsed bool
}

func (r *rig) rulings() []ruling {
	r.Helper()
	return get[struct{ Rulings []ruling }](r, "/v1/rulings").Rulings
}

// rule makes a ruling, and returns its number.
func (r *rig) rule(args ...string) (seq string) {
	r.Helper()
	r.crest(append([]string{"rule"}, args...)...)
	r.seq++
	return fmt.Sprint(r.seq)
}

// unchangedSince requires that every complete ranking after the given one has its
// events, that no partial one has others, and that no ruling has lapsed.
func (r *rig) unchangedSince(before published) {
	r.Helper()
	r.unchangedAmong(before, 0)
}

// unchangedAmong is unchangedSince where events of up to so many reporters found no room in that
// ranking. Those move up in one that lacks a cloudlet.
func (r *rig) unchangedAmong(before published, unranked uint64) {
	r.Helper()
	want := before.reporters()
	for _, p := range r.history(before.Epoch) {
		stranger := slices.ContainsFunc(p.Events, func(e ranking.Event) bool {
			most, ranked := want[e.ID]
			renamed := slices.ContainsFunc(before.Events, func(was ranking.Event) bool { return was.Title == e.Title })
			return e.Reporters > most && (ranked || renamed || e.Reporters > unranked)
		})
		if stranger || p.Complete && !maps.Equal(p.reporters(), want) {
			r.Fatalf("with no new report, %v became %v", before, p)
		}
	}
	for _, ruling := range r.rulings() {
		if ruling.Lapsed {
			r.Errorf("ruling %d has lapsed", ruling.Seq)
		}
	}
}

func (r *rig) wantReporters(p published, want map[string]uint64) {
	r.Helper()
	if !maps.Equal(p.reporters(), want) {
		r.Fatalf("got %v, want %v", p, want)
	}
}
