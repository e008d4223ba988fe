package hub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/status"
	"crest/internal/hub/api"
	"crest/internal/hub/consensus"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/config"
)

var (
	errRemoved = errors.New("this hub has been removed from the cluster; ask another, and turn it off once its log says so")
	// errNoLongerAlone ends the run of a lone hub to which another was added.
	errNoLongerAlone = errors.New("this hub starts again, as one of several")
)

// rosterKeeper has a hub's roster, and what is made from it.
type rosterKeeper struct {
	current atomic.Pointer[config.Roster]
	// successors, if set, are the hubs that the cloudlets are to follow instead.
	successors atomic.Pointer[config.Roster]
	// joined is closed when a lone hub has been given another. joining admits one such change.
	joined  chan struct{}
	joining sync.Mutex
}

func (h *hub) roster() config.Roster { return *h.hubs.current.Load() }

func (h *hub) takeRoster(next config.Roster) error {
	h.clock.among(next.In(config.Voting))
	return h.saveRoster(next)
}

// directory returns the hubs that cloudlets should trust and call.
func (h *hub) directory() link.Directory {
	roster := cmp.Or(h.hubs.successors.Load(), h.hubs.current.Load())
	d := link.Directory{Number: roster.Number, Links: []string{}}
	for _, m := range slices.Concat(roster.Hubs, roster.Former) {
		if m.State != config.Joining && m.State != config.Voting {
			d.Gone = append(d.Gone, m.Link)
		} else if d.Keys = append(d.Keys, m.PublicKey); m.Link != "" {
			d.Links = append(d.Links, m.Link)
		}
	}
	return d
}

func (h *hub) handOverFleet(ctx context.Context, to config.Roster) {
	if h.hubs.successors.Store(&to); h.links.Load() != nil {
		sleep.For(ctx, handOverTime)
	}
}

// handOverTime lets a slow link carry a list of hubs.
const handOverTime = 3 * time.Second

// memoKeys returns every key that may have signed a cloudlet's memo.
func (h *hub) memoKeys() []string { return slices.Concat(h.cfg.FormerKeys, h.roster().Keys()) }

func (h *hub) hasSortedCalls() bool {
	counts, _ := h.calls.Counts()
	return !counts.Partial
}

// handler serves the API, and makes it anew for each roster, since the board's policy names the hubs.
func (h *hub) handler(options api.Options) http.Handler {
	type made struct {
		http.Handler
		roster *config.Roster
	}
	var last atomic.Pointer[made]
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if was, roster := last.Load(), h.hubs.current.Load(); was == nil || was.roster != roster {
			options := options
			options.Admin, options.HubURLs = h.admin(), map[string]string{}
			for _, m := range roster.Hubs {
				if m.URL != "" {
					options.HubURLs[m.ID] = m.URL
				}
			}
			last.CompareAndSwap(was, &made{api.New(options), roster})
		}
		last.Load().ServeHTTP(w, r)
	})
}

func (h *hub) changeHubs(ctx context.Context, c api.HubChange) (config.Roster, error) {
	if h.node != nil {
		return h.node.Change(ctx, consensus.Change{Add: c.Add, Remove: c.Remove, Force: c.Force})
	}
	return h.addToLone(c)
}

func (h *hub) addToLone(c api.HubChange) (config.Roster, error) {
	h.hubs.joining.Lock()
	defer h.hubs.joining.Unlock()
	switch {
	case !h.isLone():
		return config.Roster{}, fmt.Errorf("%w: %w", ledger.ErrUnavailable, errNoLongerAlone)
	case c.Add == nil:
		return config.Roster{}, &ledger.Refusal{Reason: "the only hub cannot be removed; add another first"}
	case config.CheckDial(c.OwnPeer) != nil:
		return config.Roster{}, &ledger.Refusal{Reason: `"own_peer" must say at which host and port other hubs are to reach this lone hub`}
	}
	next, err := h.roster().Adding(*c.Add, h.clock.tell().Now())
	if err != nil {
		return next, &ledger.Refusal{Reason: err.Error()}
	}
	free, total := durable.Space(h.cfg.Dir)
	if err := h.checkCopies(roomOn(disk{free, total}, 0, 0, 0).free); err != nil {
		return next, &ledger.Refusal{Reason: err.Error()}
	}
	// The hub could not start again without that port.
	port, err := new(net.ListenConfig).Listen(context.Background(), "tcp", config.ListenFor(c.OwnPeer))
	if err != nil {
		return next, &ledger.Refusal{Reason: fmt.Sprintf("this hub cannot open its port for other hubs: %v", err)}
	}
	next.Hubs[0].Peer = c.OwnPeer
	if err := cmp.Or(port.Close(), h.saveRoster(next)); err != nil {
		return next, err
	}
	defer close(h.hubs.joined)
	return next, consensus.Found(h.witness)
}

// checkCopies returns an error if the ledger could not be made a snapshot, with which a lone hub's log begins.
func (h *hub) checkCopies(free int64) error {
	var snapshot sealed.File
	whole, err := h.ledger.Copy()
	if err == nil {
		snapshot, err = sealed.Measure(io.Discard, whole.Write)
	}
	if err != nil {
		return fmt.Errorf("this hub could give no other its ledger; run `crest backup`, which leaves out damaged past epochs, and restore that first (%w)", err)
	}
	if needs := 2*snapshot.Size + reserveBytes; free < needs {
		return fmt.Errorf("this hub needs %s free in %s to begin the hubs' log, and has %s; free space there first", status.Bytes(needs), h.cfg.Dir, status.Bytes(free))
	}
	return nil
}

func (h *hub) stopOnceJoined(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-h.hubs.joined:
		return errNoLongerAlone
	}
}
