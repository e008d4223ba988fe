// Package placement moves the lead to the hub that hears the most cloudlets.
package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/hub/api"
	"crest/internal/hub/consensus"
	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/lifeline"
)

const (
	// findingTime lets the cloudlets find a new leader, before it compares itself with the others.
	findingTime = 8 * time.Second
	reachCheck  = 2 * time.Second
	// visitsGap spaces the visits that a leader asks of its cloudlets on TCP, while it lacks one that a follower hears.
	visitsGap = 2 * time.Minute
	// A leader without any link gives the next hub a turn, since no follower knows whether
	// its replies would arrive. Its wait doubles with each such turn.
	shortestTurn = 30 * time.Second
	longestTurn  = 4 * time.Minute
	// A handover moves the whole fleet, and the new leader must fetch every sample again. It is worth that at once for one
	// cloudlet in worthShare. For fewer, they must have had no link, even through a follower, for longer than any stall lasts.
	worthShare, outlastsStalls = 10, 5 * time.Minute
	// muteFor is how long a hub that heard cloudlets as the leader, and could link none, makes no claim to hear them.
	muteFor = time.Hour
)

var errNotReady = errors.New("this hub could not lead")

var askEarshot = peers.Method[earshotQuery, earshot]("/earshot")

// earshotQuery asks a follower for its earshot. Without Whole, it may leave out those that are not searching.
type earshotQuery struct{ Whole bool }

// earshot is the cloudlets that a follower has heard lately, by ID.
type earshot struct {
	// Searching holds those that look for a leader, each with its link.Hearing.Searching.
	Searching map[string]time.Duration
	Others    []string
}

// Placement moves the lead to the hub that hears the most cloudlets. Raft knows only of the links between hubs.
type Placement struct {
	ledger  *ledger.Ledger
	port    *link.Port
	network *peers.Network
	// turn is how long this hub next leads without any link.
	turn time.Duration
	// provedMute is when its last turn ended in which it could answer none of the cloudlets that it heard, or nil.
	provedMute atomic.Pointer[time.Time]
}

// New answers the other hubs' questions about the cloudlets that this hub hears.
func New(l *ledger.Ledger, port *link.Port, network *peers.Network, node *consensus.Node) *Placement {
	p := &Placement{ledger: l, port: port, network: network, turn: shortestTurn}
	askEarshot.Serve(network, func(q earshotQuery) (earshot, error) {
		if s := node.Status(); s.CatchingUp || time.Since(s.FreshAt) > 2*reachCheck {
			return earshot{}, errNotReady
		}
		return p.earshot(q), nil
	})
	return p
}

// callers returns the cloudlets that a leader would give a link.
func (p *Placement) callers() []ledger.Member {
	latest := p.ledger.Latest()
	return slices.DeleteFunc(slices.Clone(p.ledger.Fleet()), func(m ledger.Member) bool { return m.PublicKey == "" || edge.IsShutOut(m, latest) })
}

func (p *Placement) earshot(q earshotQuery) earshot {
	e := earshot{Searching: map[string]time.Duration{}}
	if at := p.provedMute.Load(); at != nil && time.Since(*at) < muteFor || !q.Whole && !p.port.MayHearSearches() {
		return e
	}
	hearings := p.port.Hearings()
	visitGap := p.ledger.FirstRules().Settings.Epoch() + link.SearchGap
	for _, m := range p.callers() {
		switch h, heard := hearings[m.PublicKey]; {
		case heard && h.Ago < link.SearchGap && h.Searching > 0:
			e.Searching[m.ID] = h.Searching
		case heard && h.Ago < visitGap && q.Whole:
			e.Others = append(e.Others, m.ID)
		}
	}
	return e
}

// Watch runs while the hub leads. It returns a Handover if another hub should, but not so near a cut by the fleet's clock that it would delay a ranking.
func (p *Placement) Watch(ctx context.Context, links *edge.Links, silenced func() bool, now func() time.Time) error {
	linkedAt, visits := time.Now(), rate.Sometimes{Interval: visitsGap}
	var lacking linkless
	// witness is a cloudlet that had a link at the last look. While it has, and nobody searches, the fleet needs no look.
	var witness []ledger.Member
	for ok := sleep.For(ctx, findingTime); ok; ok = sleep.Tick(ctx, reachCheck) {
		others := p.askOthers(ctx, earshotQuery{})
		nobodySearches := len(lacking) == 0 && !slices.ContainsFunc(others, func(o answer) bool { return len(o.Searching) > 0 })
		if nobodySearches && witness != nil && links.Presence(witness, edge.Unforwarded)[witness[0].ID].Up {
			linkedAt = time.Now()
			continue
		}
		callers := p.callers()
		heard, linked := p.heardHere(callers, links.Presence(callers, edge.Unforwarded))
		if linked || len(callers) == 0 || silenced() {
			linkedAt, p.turn = time.Now(), shortestTurn
		}
		if linked {
			p.provedMute.Store(nil)
			witness = callers[slices.IndexFunc(callers, func(m ledger.Member) bool { return heard[m.ID].linked }):][:1]
		}
		if slices.ContainsFunc(others, func(o answer) bool { return heard.stranded(o.earshot) > 0 }) {
			visits.Do(links.Listener.AskForVisits)
			others = p.askOthers(ctx, earshotQuery{Whole: true})
		}
		lacking = lacking.follow(links.Presence(callers, edge.AnyWay), heard, others, time.Now())
		if isNearCut(now(), p.ledger.FirstRules().Settings.Epoch()) {
			continue
		}
		if to, gain := heard.best(others); worthHandingOver(gain, len(callers), lacking, time.Now()) {
			return &consensus.Handover{To: to, Why: fmt.Sprintf("it hears %d more cloudlets than this hub; check this hub's uplink", gain)}
		}
		if time.Since(linkedAt) > p.turn && len(others) > 0 {
			if len(p.earshot(earshotQuery{}).Searching) > 0 {
				p.provedMute.Store(new(time.Now()))
			} else {
				p.turn = min(2*p.turn, longestTurn)
			}
			return &consensus.Handover{To: others[0].hub, Why: "no cloudlet has a link to this hub"}
		}
	}
	return nil
}

// isNearCut is never true in epochs so short that any handover delays some ranking.
func isNearCut(now time.Time, epoch time.Duration) bool {
	return epoch >= time.Minute && !lifeline.BetweenCuts(now, epoch)
}

// linkless holds since when each cloudlet has had no link at all, of those that a follower has heard search meanwhile.
type linkless map[string]spell

type spell struct{ from, lastHeard time.Time }

// follow ends a cloudlet's spell when the leader hears it in any way, or when no follower has for a while.
func (l linkless) follow(links map[string]api.LinkState, heard silences, others []answer, now time.Time) linkless {
	next, unheard := linkless{}, func(id string) bool { return !links[id].Up && heard[id].length > link.SearchGap }
	for id, s := range l {
		if unheard(id) && now.Sub(s.lastHeard) < visitsGap {
			next[id] = s
		}
	}
	for _, o := range others {
		for id := range o.Searching {
			if unheard(id) {
				next[id] = spell{cmp.Or(next[id].from, now), now}
			}
		}
	}
	return next
}

func worthHandingOver(gain, fleet int, lacking linkless, now time.Time) bool {
	lasted := slices.ContainsFunc(slices.Collect(maps.Values(lacking)), func(s spell) bool { return now.Sub(s.from) >= outlastsStalls })
	return gain > 0 && (gain*worthShare >= fleet || lasted)
}

// silences holds how long the leader has not heard each cloudlet, in any way. One that has had no link counts from when it began to lead.
type silences map[string]silence

type silence struct {
	length time.Duration
	linked bool
}

func (p *Placement) heardHere(callers []ledger.Member, links map[string]api.LinkState) (heard silences, anyLinked bool) {
	heard, hearings := silences{}, p.port.Hearings()
	for _, m := range callers {
		here := silence{links[m.ID].SilentFor, links[m.ID].Up}
		if h, ok := hearings[m.PublicKey]; ok {
			here.length = min(here.length, h.Ago)
		}
		heard[m.ID], anyLinked = here, anyLinked || here.linked
	}
	return heard, anyLinked
}

// stranded counts the cloudlets of which a follower has heard a whole search, and the leader nothing meanwhile.
// One whose link has yet to end sends the leader no hellos, but only a few probes, which a lossy link may
// drop. So those count only if they are most of the cloudlets that have links.
func (s silences) stranded(follower earshot) int {
	var linked, strandedLinked, strandedUnlinked int
	for _, here := range s {
		if here.linked {
			linked++
		}
	}
	for id, searching := range follower.Searching {
		switch here, heard := s[id]; {
		case heard && here.length <= searching:
		case here.linked:
			strandedLinked++
		default:
			strandedUnlinked++
		}
	}
	if strandedLinked > linked/2 {
		return strandedLinked + strandedUnlinked
	}
	return strandedUnlinked
}

// gain is how many more cloudlets a follower hears than the leader.
func (s silences) gain(follower earshot) int {
	gain, others := s.stranded(follower), slices.Sorted(slices.Values(follower.Others))
	for id, here := range s {
		_, searching := follower.Searching[id]
		inReach := here.linked || here.length < link.SearchGap
		if _, visited := slices.BinarySearch(others, id); inReach && !searching && !visited {
			gain--
		}
	}
	return gain
}

func (s silences) best(others []answer) (hub string, gain int) {
	for _, o := range others {
		if g := s.gain(o.earshot); g > gain {
			hub, gain = o.hub, g
		}
	}
	return hub, gain
}

type answer struct {
	hub string
	earshot
}

// askOthers returns the answers of the hubs that could lead, in the order of their turns after this one.
func (p *Placement) askOthers(ctx context.Context, q earshotQuery) []answer {
	hubs := slices.Sorted(slices.Values(p.network.Others()))
	next, _ := slices.BinarySearch(hubs, p.network.Self)
	answers := make([]answer, len(hubs))
	var asking sync.WaitGroup
	for i, hub := range slices.Concat(hubs[next:], hubs[:next]) {
		asking.Go(func() {
			if e, err := askEarshot.Call(ctx, p.network, hub, q); err == nil {
				answers[i] = answer{hub, e}
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(a answer) bool { return a.hub == "" })
}
