package step

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"crest/internal/base/entries"
	"crest/internal/step/catalog"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// Learn fixes the scope of each closing that it carries out, and cloudlets count by their censuses under that.
// A step applies the scopes to its evidence too, so that closed reports shape no other event.

// scoping is the part of a run that deals with scopes.
type scoping struct {
	schemes tally.Schemes
	// judged are the closings of the window, by rising Ruling.
	judged []judgedClosing
	// misjudged is as in learn.Input.
	misjudged bool
	// fresh are the closings that this Learn carries out, and failure is the first error in that.
	fresh   []freshClosing
	failure error
}

type judgedClosing struct {
	ruling uint64
	made   time.Time
	// judgement is nil for one that is too old to be worth its time.
	judgement *tally.Judgement
	seen      map[string]uint64
}

type freshClosing struct {
	order  catalog.Order
	before entries.Set
	// seenBy is empty unless its author had missed a change of its event.
	seenBy Readers
}

// mostJudged bounds how often a step matches each sampled report. It bears on what is learnt, and on no count.
const mostJudged = 64

// loadScopes finds those of the closings in the window. One that is undone may be restored by this very step.
func (r *run) loadScopes() error {
	made, recent := r.Rules.ClosedAt(0), r.Rules.ClosedAt(r.Epoch)
	orders := slices.DeleteFunc(slices.Concat(r.catalog.Orders, r.catalog.Undone), func(o catalog.Order) bool {
		_, inForce := made[o.Seq]
		return !inForce
	})
	slices.SortFunc(orders, catalog.BySeq)
	for i, o := range orders {
		closing := judgedClosing{ruling: o.Seq, made: made[o.Seq]}
		if _, inWindow := recent[o.Seq]; inWindow && o.Scope.Digest != 0 && len(orders)-i <= mostJudged {
			scope, err := r.Archive.Find(o.Scope, r.State.Scopes)
			if err != nil {
				return err
			}
			judgement, err := r.schemes.Judgement(o.Seq, scope.common)
			if err != nil {
				return err
			}
			closing.judgement, closing.seen = &judgement, scope.of.Seen
			r.noteSeenBy(scope.seenBy, Readers{scope.of.SeenBy, scope.of.Behind})
		}
		r.judged = append(r.judged, closing)
	}
	return nil
}

// noteSeenBy takes the vocabularies that a closing found reports by.
func (r *run) noteSeenBy(readers ...Readers) {
	for _, by := range readers {
		r.misjudged = r.misjudged || cmp.Or(by.All, r.vocabulary) != r.vocabulary || len(by.Behind) > 0
	}
}

// firstClosingAfter returns the Seq of the first closing that was made after a report was first saved, or zero.
func (r *run) firstClosingAfter(d tally.Drawn) uint64 {
	if d.CameMs == 0 {
		return d.Before
	}
	if i := slices.IndexFunc(r.judged, func(c judgedClosing) bool { return c.ruling == d.Before || d.CameBefore(c.made) }); i >= 0 {
		return r.judged[i].ruling
	}
	return d.Before
}

// held returns where the closings since a report was saved found it. One without a Seq is of the trail, so a ranking has seen it.
func (r *run) held(item *learn.Evidence) (held []catalog.Held) {
	if item.Before == 0 {
		return nil
	}
	judged, known := tally.Judged{Features: &item.Features, Site: item.Site}, item.Held
	since := r.judged[sort.Search(len(r.judged), func(i int) bool { return r.judged[i].ruling >= item.Before }):]
	held = slices.Grow(held, len(since))
	for _, c := range since {
		for len(known) > 0 && known[0].Ruling < c.ruling {
			known = known[1:]
		}
		switch {
		case len(known) > 0 && known[0].Ruling == c.ruling && known[0].Entry != 0:
			held = append(held, known[0])
		case c.judgement == nil:
			held = append(held, catalog.Held{Ruling: c.ruling})
		default:
			seen := item.Seq == 0 || item.Seq <= c.seen[r.Producers[item.Producer].ID]
			held = append(held, c.judgement.Held(&judged, seen))
		}
	}
	return held
}

func (r *run) noteHeld(items []learn.Evidence) {
	if len(r.judged) > 0 {
		parallel.Each(len(items), func(i int) { items[i].Held = r.held(&items[i]) })
	}
}

// sealer opens the scopes of a Learn's closings. Those of one run share a scheme, which is built
// once, and the samples are judged once for all of them.
type sealer struct {
	r       *run
	samples [][]learn.Evidence
	// isFresh is true of the rulings in r.fresh.
	isFresh map[uint64]bool
	// shared is the scheme of the run, or nil before its first closing. unjudged is true until the samples have been judged by all of r.fresh.
	shared   *entries.Set
	unjudged bool
}

// Seal implements learn.Sealer.
func (s *sealer) Seal(o catalog.Order, found catalog.Overlay, seen learn.Seen) {
	r := s.r
	if s.isFresh[o.Seq] {
		return
	}
	before := s.schemeFound(found.Catalog(), seen)
	judgement, err := r.schemes.Judgement(o.Seq, tally.Scope{Closes: found.ClosedBy(o), Before: before})
	if err != nil {
		r.failure = cmp.Or(r.failure, err)
		return
	}
	r.fresh, s.isFresh[o.Seq], s.unjudged = append(r.fresh, freshClosing{o, before, r.State.Reshaped.ReadBy[seen.Since]}), true, true
	r.noteSeenBy(r.State.Reshaped.ReadBy[seen.Since], Readers{r.State.ReadBy, r.State.Behind})
	at, known := slices.BinarySearchFunc(r.judged, o.Seq, func(c judgedClosing, ruling uint64) int { return cmp.Compare(c.ruling, ruling) })
	if !known {
		r.judged = slices.Insert(r.judged, at, judgedClosing{})
	}
	r.judged[at] = judgedClosing{o.Seq, r.ruling(o.Seq).At, &judgement, r.State.Counted.Cuts}
}

// schemeFound returns the scheme that a closing's author saw. No ranking has shown this Learn's other closings, so it lacks them.
func (s *sealer) schemeFound(found *catalog.Catalog, seen learn.Seen) entries.Set {
	build := func() entries.Set {
		shown := seen.In(found)
		shown.Orders = slices.DeleteFunc(slices.Clone(found.Orders), func(o catalog.Order) bool { return s.isFresh[o.Seq] })
		return tally.EntriesOf(s.r.Rules, shown)
	}
	if seen.Former != nil {
		return build()
	}
	if s.shared == nil {
		s.shared = new(build())
	}
	return *s.shared
}

// EndRun implements learn.Sealer.
func (s *sealer) EndRun() {
	if s.unjudged {
		for _, items := range s.samples {
			s.r.noteHeld(items)
		}
	}
	s.shared, s.unjudged = nil, false
}

// fixScopes follows the review. It gives each new closing its scope, and returns the next State.Scopes.
func (r *run) fixScopes() ([]Scopes, error) {
	if len(r.fresh) == 0 || r.failure != nil {
		return r.State.Scopes, r.failure
	}
	scopes := Scopes{Epoch: r.Epoch, Seen: r.State.Counted.Cuts, SeenBy: cmp.Or(r.State.ReadBy, r.vocabulary), Behind: r.State.Behind}
	var closed []catalog.ID
	for _, c := range r.fresh {
		record := ScopeRecord{Ruling: c.order.Seq, MadeMs: r.ruling(c.order.Seq).At.UnixMilli(), Closes: r.overlay().ClosedBy(c.order), SeenBy: c.seenBy}
		scopes.Closings, closed = append(scopes.Closings, record), append(closed, record.Closes...)
	}
	last := tally.EntriesOf(r.Rules, r.catalog.WithLive(closed))
	scopes.After = entries.Diff(nil, last)
	var unchanged []byte // the difference of last from itself
	for i, c := range r.fresh {
		switch {
		case last.Identity() != c.before.Identity():
			scopes.Closings[i].Before, last, unchanged = entries.Diff(last, c.before), c.before, nil
		case unchanged == nil:
			unchanged = entries.Diff(last, last)
			fallthrough
		default:
			scopes.Closings[i].Before = unchanged
		}
	}
	scopes.name()
	ids := map[uint64]catalog.ScopeID{}
	for _, c := range scopes.Closings {
		ids[c.Ruling] = catalog.ScopeID{Epoch: r.Epoch, Digest: c.Digest}
	}
	r.catalog = r.catalog.WithClosings(func(o *catalog.Order) { o.Scope = cmp.Or(ids[o.Seq], o.Scope) })
	return append(slices.Clip(r.State.Scopes), scopes), nil
}

// withScopesOf gives the closings in a past catalog of an earlier release the scopes that they have got since.
func withScopesOf(past, now *catalog.Catalog) *catalog.Catalog {
	if !slices.ContainsFunc(past.Orders, lacksScope) {
		return past
	}
	scopes := map[uint64]catalog.ScopeID{}
	for _, o := range slices.Concat(now.Orders, now.Undone) {
		scopes[o.Seq] = o.Scope
	}
	return past.WithClosings(func(o *catalog.Order) { o.Scope = cmp.Or(o.Scope, scopes[o.Seq]) })
}

func lacksScope(o catalog.Order) bool { return o.Closes() && o.Scope.Digest == 0 }
