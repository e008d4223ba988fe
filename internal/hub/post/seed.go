package post

import (
	"slices"
	"time"

	"crest/internal/hub/desk"
	"crest/internal/hub/homecoming"
	"crest/internal/model/homeward"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/closing"
	"crest/internal/step/tally"
)

// knowledge is what the hubs have last sent, in the form that a step takes.
type knowledge struct {
	rules   *rules.Rules
	scheme  *tally.Scheme
	catalog *catalog.Catalog
	// closings are what the hubs have said of those among the rulings.
	closings map[uint64]catalog.Closing
}

func (p *post) know() (k *knowledge, err error) {
	held, scheme := p.site.Known()
	if scheme == nil {
		if scheme, err = tally.NewScheme(held, &catalog.Catalog{}, nil); err != nil {
			return nil, err
		}
	}
	view, r := scheme.View(), *held
	k = &knowledge{rules: &r, scheme: scheme, catalog: view.Catalog(&r)}
	r.Rulings, k.closings = view.Rulings(held.Rulings)
	return k, nil
}

// start returns the state that a desk in dir begins with. Of the events that earlier ones have shown, each that the hubs now know takes their ID.
func (k *knowledge) start(dir string, now time.Time, shown []homeward.Event) *step.State {
	state := desk.StartState(step.Start(), k.rules.Settings.EpochOf(now))
	state.Closings = map[uint64]step.Closing{}
	for ruling, c := range k.closings {
		if !c.Stands {
			state.Closings[ruling] = step.Closing{Course: closing.Course{Return: closing.Return{ReturnedIn: state.Epoch}}}
		} else if c.Bar > 0 {
			state.Closings[ruling] = step.Closing{Had: c.Bar, ReportedIn: c.ReportedIn}
		}
	}
	c := desk.WithOwnEvents(k.catalog, dir)
	state.Catalog, c.Merged = c, map[catalog.ID]catalog.ID{}
	finder := homecoming.NewFinder(k.rules, k.scheme)
	for _, e := range shown {
		id, _ := catalog.ParseID(e.ID) // An ID of zero is not found.
		if c.Find(id) == nil {
			continue
		}
		if to := finder.Find(e); to != 0 {
			c.Merged[id], state.Pending = to, append(state.Pending, homecoming.Announcement(e.ID, to))
		}
	}
	c.Events = slices.DeleteFunc(c.Events, func(e catalog.Event) bool { return c.Merged[e.ID] != 0 })
	return state
}

// outdates reports whether a desk would show anything else, had it begun from k.
func (k *knowledge) outdates(seeded *knowledge, d *desk.Desk) bool {
	latest := d.Ledger.Latest()
	if k.rules.Version() != seeded.rules.Version() {
		return true
	} else if latest == nil || k.scheme.Digest == seeded.scheme.Digest {
		return false
	}
	hasLeft := func(e ranking.Event) bool {
		id, _ := catalog.ParseID(e.ID) // The step wrote it.
		return !id.Provisional() && k.catalog.Find(id) == nil
	}
	finder := homecoming.NewFinder(k.rules, k.scheme)
	own, _ := d.Provisional(latest) // A desk that cannot read its ledger stops by itself.
	return slices.ContainsFunc(latest.Events, hasLeft) || slices.ContainsFunc(own, func(e homeward.Event) bool { return finder.Find(e) != 0 })
}
