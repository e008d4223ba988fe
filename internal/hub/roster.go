package hub

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/durable"
	"crest/internal/hub/api"
	"crest/internal/hub/consensus"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
)

// rosterFile has the newest roster that a hub knows. It lies with the witness, so an emptied hub still finds the others.
const rosterFile = "hubs.json"

var (
	errRemoved = errors.New("this hub has been removed from the cluster; turn it off, and ask another")
	// errNoLongerAlone ends the run of a lone hub to which another was added.
	errNoLongerAlone = errors.New("this hub starts again, as one of several")
)

// rosterKeeper has a hub's roster, and what is made from it.
type rosterKeeper struct {
	current atomic.Pointer[config.Roster]
	// joined is closed when a lone hub has been given another. joining admits one such change.
	joined  chan struct{}
	joining sync.Mutex
}

func loadRoster(cfg *config.Hub, ownKey string) (config.Roster, error) {
	roster, path := cfg.FirstRoster(ownKey), filepath.Join(cfg.Witness, rosterFile)
	var saved config.Roster
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return roster, fmt.Errorf("reading %s: %w; put another hub's in its place", path, err)
	}
	if saved.Number > roster.Number {
		return cfg.Overlay(saved), nil
	}
	return roster, nil
}

func (h *hub) roster() config.Roster { return *h.hubs.current.Load() }

func (h *hub) saveRoster(next config.Roster) error {
	text, err := json.MarshalIndent(next, "", "  ")
	if err == nil {
		err = durable.WriteFile(filepath.Join(h.cfg.Witness, rosterFile), text)
	}
	if err == nil {
		h.hubs.current.Store(&next)
	}
	return err
}

func (h *hub) takeRoster(next config.Roster) error {
	h.clock.among(next.In(config.Voting))
	return h.saveRoster(next)
}

// isLone is false for a hub that has ever had others, which keeps a log even when it is alone again.
func (h *hub) isLone() bool { return h.roster().Number == 0 && len(h.roster().Hubs) == 1 }

// directory returns the hubs that cloudlets should trust and call.
func (h *hub) directory() link.Directory {
	roster := h.roster()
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

// memoKeys returns every key that may have signed a cloudlet's memo.
func (h *hub) memoKeys() []string {
	keys := slices.Clone(h.cfg.FormerKeys)
	for _, m := range slices.Concat(h.roster().Hubs, h.roster().Former) {
		keys = append(keys, m.PublicKey)
	}
	return keys
}

// hasAllHistory reports whether no other hub can have anything that this one lacks.
func (h *hub) hasAllHistory() bool {
	counts, _ := h.calls.Counts()
	return !counts.Partial && h.ledger.History().LackingFiles == 0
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
	if stranded := h.strandedWithout(c.Remove); len(stranded) > 0 && !c.Force {
		return config.Roster{}, &ledger.Refusal{Reason: fmt.Sprintf(
			"these cloudlets may not have heard of any hub that would be left: %s; wait for them or retire them, or use --force and enrol them again",
			strings.Join(stranded, ", "))}
	}
	if h.node != nil {
		return h.node.Change(ctx, consensus.Change{Add: c.Add, Remove: c.Remove})
	}
	return h.addToLone(c)
}

// strandedWithout returns the cloudlets that have been missing since before every other hub was added.
func (h *hub) strandedWithout(id string) (cloudlets []string) {
	roster, latest := h.roster(), h.ledger.Latest()
	if roster.Find(id).State != config.Voting || len(roster.Hubs) == 1 || latest == nil {
		return nil
	}
	for _, missing := range latest.Missing {
		// Since is the end of the first epoch that lacks it, and it may have gone at that epoch's start.
		heardBy := missing.Since.Add(-h.ledger.FirstRules().Settings.Epoch())
		knows := func(m config.Member) bool { return m.ID != id && m.State == config.Voting && m.Added.Before(heardBy) }
		if missing.Reason == ranking.Unreachable && !slices.ContainsFunc(roster.Hubs, knows) {
			cloudlets = append(cloudlets, missing.ID)
		}
	}
	return cloudlets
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
	next, err := h.roster().Adding(*c.Add, time.Now())
	if err != nil {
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

func (h *hub) stopOnceJoined(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-h.hubs.joined:
		return errNoLongerAlone
	}
}

// refound readies the roster of a hub that is being restored.
func refound(cfg *config.Hub) error {
	h, err := newHub(cfg)
	if err != nil || h.roster().Number == 0 {
		return err
	}
	return h.saveRoster(h.roster().Refounded())
}
