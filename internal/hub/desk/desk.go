package desk

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/api"
	"crest/internal/hub/calls"
	"crest/internal/hub/custody"
	"crest/internal/hub/edge"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/fleetquery"
	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/hub/ranker"
	"crest/internal/hub/votestore"
	"crest/internal/link"
	"crest/internal/model/dispatch"
	"crest/internal/model/homeward"
	"crest/internal/model/lifeline"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// A Desk is a hub's work, done by one node for the cloudlets that link aside to it: the same rounds, calls, photos and API,
// over a branch of the ledger that is thrown away. Only what it puts in its Outbox outlasts it. journal/cut-off.md has the reasons.
type Desk struct {
	// Dir holds the branch. The calls there, and the links' budgets, are kept for the next Desk.
	Dir    string
	Seed   ledger.Seed
	Outbox *outbox.Box
	// Port is the part of the node's port that takes links aside.
	Port *link.Port
	// Trunk, unless nil, has the calls that the Desk begins with.
	Trunk *Trunk
	// HasOwnCalls, if set, reports whether a cloudlet has sent its own desk the calls that it had when that opened.
	HasOwnCalls func() bool
	// Operations keeps out the calls of an ended drill, which a cloudlet sends until it has followed.
	Operations operation.List
	// HasMirror means that a mirror keeps a copy of the Outbox.
	HasMirror bool
	// API needs only Hub, Tokens, Now, Cluster, Basemap and WasSeen.
	API     api.Options
	OutKbps float64

	// These are set once Run has called opened.
	Ledger   *ledger.Ledger
	Calls    *calls.Register
	handler  http.Handler
	ctx      context.Context
	openedAt time.Time
	// loaded is set once the calls are all that the node had, with its decisions on them.
	loaded atomic.Bool
	// follows says of each cloudlet whether it works in the running operation.
	follows sync.Map
}

// Trunk is a hub's own calls.
type Trunk struct {
	Journal calls.Journal
	Calls   *calls.Register
}

// StartState returns the state that a Desk starts from, given what is known. Its first ranking is of the epoch that has just ended.
func StartState(known *step.State, running int64) *step.State {
	s := *known
	s.Epoch, s.Learned, s.Plan, s.Counted, s.Scopes, s.Absent = running-2, running-2, step.Plan{}, step.Counted{}, nil, nil
	return &s
}

// Run works until ctx ends.
func (d *Desk) Run(ctx context.Context, opened func()) (err error) {
	closing := func(closer interface{ Close() error }) { err = errors.Join(err, closer.Close()) }
	branch := filepath.Join(d.Dir, "branch")
	if d.Ledger, err = ledger.Branch(branch, d.Seed); err != nil {
		return err
	}
	defer closing(d.Ledger)
	entries, err := d.openCalls()
	if err != nil {
		_ = os.RemoveAll(d.callsDir()) // The next Desk begins them again.
		return err
	}
	defer closing(entries)
	keyed, shutOut := edge.Admitted(d.Ledger.Fleet(), nil)
	photos, err := gallery.Open(filepath.Join(branch, "gallery"), keyed, d.Ledger)
	if err != nil {
		return err
	}
	defer closing(photos)
	asker, clock, votes := ranker.NewAsker(d.Ledger), fleetclock.Steady(d.API.Now()), votestore.New(branch, nil)
	router, failures := new(edge.Router), new(ranker.Failures)
	queries := &fleetquery.Service{Ledger: d.Ledger, Calls: d.Calls, Router: router, Now: clock.Now}
	listener, err := link.Listen(link.HubOptions{
		Aside: true, Port: d.Port, Dir: d.Dir, Epoch: d.Seed.Rules.Settings.Epoch(), Cloudlets: keyed, Revoked: shutOut, Now: clock.Now, OutKbps: d.OutKbps,
	})
	if err != nil {
		return err
	}
	defer closing(listener)
	links := edge.NewLinks(listener, nil)
	router.SetLinks(links)
	collector := calls.NewCollector(d.Calls, clock.Now, nil)
	collector.Uplink = edge.Uplinks(d.Ledger)
	postman := calls.NewPostman(d.Calls, clock.Now, edge.Uplinks(d.Ledger))
	if entries.CallEntries() == 0 {
		if err := collector.Begin(nil, nil); err != nil {
			return err
		}
	}

	group, ctx := errgroup.WithContext(ctx)
	o := d.API
	o.Ledger, o.Gallery, o.Calls, o.Now, o.Dir, o.Provisional = d.Ledger, photos, d.Calls, clock.Now, d.Dir, true
	o.Ask, o.Inquire, o.Album, o.Failure = asker.Ask, queries.NewReports().Page, queries.Albums(), failures.Shown
	o.Links = func() map[string]api.LinkState { return links.States(d.Ledger.Fleet()) }
	o.Troubles, o.LoadingCalls = d.troubles, func() bool { return !d.loaded.Load() }
	d.handler, d.ctx, d.openedAt = api.New(o), ctx, time.Now()
	if d.Trunk != nil { // The other hubs take the same tokens.
		shared, _ := d.Calls.Counts()
		d.handler = checkingVersions(d.handler, shared.Version, func(context.Context) bool { return false })
	}
	group.Go(func() error {
		return links.Accept(ctx, func(conn *link.Conn, asker *dispatch.Asker) {
			photos.Connected(conn)
			go func() {
				d.tellOperations(ctx, conn, asker)
				collector.Meet(ctx, conn.Peer(), asker)
				postman.Meet(conn.Peer(), asker)
			}()
		})
	})
	group.Go(func() error { return votes.Run(ctx) })
	group.Go(func() error { return d.Calls.Follow(ctx) })
	group.Go(func() error { return entries.followOutbox(ctx) })
	group.Go(func() error { entries.awaitLoad(ctx, collector); return nil })
	group.Go(func() error { return collector.Run(ctx) })
	group.Go(func() error { postman.Run(ctx, nil); return nil })
	group.Go(func() error { photos.Lead(ctx); return nil })
	group.Go(func() error { return d.noteEvents(ctx) })
	group.Go(func() error { return custody.FollowBranch(ctx, d.Ledger, clock.Now) })
	group.Go(func() error {
		r := ranker.New(d.Ledger, votes, photos, links, clock, failures)
		r.CutOff = true
		return r.Run(ctx, asker)
	})
	opened()
	return group.Wait()
}

// tellOperations notes whether a cloudlet has left the ended drills by itself. One that has not learns which of its reports were played.
func (d *Desk) tellOperations(ctx context.Context, conn *link.Conn, asker *dispatch.Asker) {
	if !conn.Foreign() {
		reply, err := lifeline.Ask[operation.Reply](ctx, asker, dispatch.Operations, operation.Order{List: d.Operations.WithoutAuthors()})
		d.follows.Store(conn.Peer(), err == nil && reply.Running >= d.Operations.Running().ID)
	}
}

// noteEvents puts each event that is ranked under a provisional ID in the outbox, so that the hubs can say where it leads.
func (d *Desk) noteEvents(ctx context.Context) error {
	for noted := (*ranking.Ranking)(nil); ctx.Err() == nil; {
		changed := d.Ledger.Changed()
		if latest := d.Ledger.Latest(); latest != noted {
			events, err := d.Provisional(latest)
			if err != nil {
				return err
			}
			d.keepOwnEvents()
			var items []homeward.Item
			for i := range events {
				items = append(items, homeward.Item{Event: &events[i]})
			}
			if d.Outbox.Put(items...) == nil { // A full disk must not stop the rankings.
				noted = latest
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// Provisional describes the events that one of the Desk's rankings shows under provisional IDs.
func (d *Desk) Provisional(r *ranking.Ranking) (events []homeward.Event, _ error) {
	around, err := d.Ledger.Around(r.Epoch)
	if err != nil {
		return nil, err
	}
	for _, listed := range r.Listed() {
		id, _ := catalog.ParseID(listed.ID) // The step wrote it.
		i := slices.IndexFunc(around.From.Events, func(s step.Shares) bool { return s.ID == id })
		known := around.From.Catalog.Find(id)
		if !id.Provisional() || i < 0 || known == nil {
			continue
		}
		shares := around.From.Events[i]
		e := homeward.Event{ID: listed.ID, Title: listed.Title, Kind: known.Kind, Epoch: r.Epoch}
		e.Cloudlet = around.From.Producers[shares.Holders[slices.Index(shares.Scores, slices.Max(shares.Scores))]]
		if len(known.Shape) > 0 {
			e.At = known.Home()
		}
		events = append(events, e)
	}
	return events, nil
}
