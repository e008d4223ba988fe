package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"time"
)

// Roster is the cluster's hubs. It is replaced, never changed.
type Roster struct {
	// Number is 0 for the hubs that `crest init` wrote. Each change takes the time in milliseconds, or
	// more, so it outranks the changes that its hub has not heard of.
	Number int64    `json:"number"`
	Hubs   []Member `json:"hubs"`
	// Former are those that were removed. Their IDs and keys are never used again.
	Former []Member `json:"former,omitempty"`
	// Founders are in the first entry of the hubs' log, which each writes for itself in a new or restored cluster.
	Founders []string `json:"founders"`
}

// Member is one hub.
type Member struct {
	ID        string `json:"id"`
	PublicKey string `json:"public_key"`
	// Peer, URL and Link are where other hubs, browsers and cloudlets reach it.
	Peer  string   `json:"peer"`
	URL   string   `json:"url"`
	Link  string   `json:"link"`
	State Standing `json:"state,omitempty"`
	// Added is zero for the first hubs.
	Added time.Time `json:"added,omitzero"`
	// ShutOut is when a recovery made the hub a former one. It is zero if a majority removed the hub.
	ShutOut time.Time `json:"shut_out,omitzero"`
}

// Standing is how far a hub takes part.
type Standing string

// A hub goes through these in order.
const (
	Joining Standing = "joining"
	Voting  Standing = "voting"
	Leaving Standing = "leaving"
)

// mostHubs keeps the cloudlets' hellos within their budgets.
const mostHubs = 7

// Find returns the zero Member for an ID that is not among the hubs.
func (r Roster) Find(id string) Member { return find(r.Hubs, id) }

// FindFormer is Find among the Former.
func (r Roster) FindFormer(id string) Member { return find(r.Former, id) }

func find(hubs []Member, id string) Member {
	if i := slices.IndexFunc(hubs, func(m Member) bool { return m.ID == id }); i >= 0 {
		return hubs[i]
	}
	return Member{}
}

// In returns the IDs of the hubs in any of some states.
func (r Roster) In(states ...Standing) (ids []string) {
	for _, m := range r.Hubs {
		if slices.Contains(states, m.State) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Keys returns the public key of every hub that the cluster has had.
func (r Roster) Keys() (keys []string) {
	for _, m := range slices.Concat(r.Hubs, r.Former) {
		keys = append(keys, m.PublicKey)
	}
	return keys
}

// HasHad reports whether any of some keys is among the Keys.
func (r Roster) HasHad(keys []string) bool {
	return slices.ContainsFunc(r.Keys(), func(key string) bool { return slices.Contains(keys, key) })
}

func (r Roster) next(now time.Time) Roster {
	r.Number, r.Hubs, r.Former = max(r.Number+1, now.UnixMilli()), slices.Clone(r.Hubs), slices.Clone(r.Former)
	return r
}

// Adding returns the roster with one more hub, which is Joining. It does nothing if that hub is there.
func (r Roster) Adding(m Member, now time.Time) (Roster, error) {
	if known := r.Find(m.ID); known.ID != "" && known.PublicKey == m.PublicKey {
		return r, nil
	}
	if err := errors.Join(CheckPublicKey(m.PublicKey), CheckDial(m.Peer), CheckDial(m.Link), CheckHubURL(m.URL)); err != nil {
		return r, err
	}
	if !hubID.MatchString(m.ID) {
		return r, fmt.Errorf("%q cannot be a hub's ID; use up to 32 small letters, digits and hyphens", m.ID)
	}
	for _, other := range slices.Concat(r.Hubs, r.Former) {
		if other.ID == m.ID || other.PublicKey == m.PublicKey {
			return r, fmt.Errorf("hub %s has had that ID or key; a new hub needs its own", other.ID)
		}
		if other.State != "" && (other.Peer == m.Peer || other.Link == m.Link) {
			return r, fmt.Errorf("hub %s has that address; remove it first, or choose another", other.ID)
		}
	}
	if len(r.Hubs) >= mostHubs {
		return r, fmt.Errorf("a cluster has at most %d hubs; remove one first", mostHubs)
	}
	r, m.State, m.Added = r.next(now), Joining, now.UTC()
	r.Hubs = append(r.Hubs, m)
	return r, nil
}

var hubID = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

// CheckHubURL refuses what a browser could not use as a hub's address.
func CheckHubURL(text string) error {
	if u, err := url.Parse(text); err != nil || u.Host == "" || !slices.Contains([]string{"http", "https"}, u.Scheme) {
		return fmt.Errorf("%q is not a hub's address; it looks like https://hub0.example.org:8443", text)
	}
	return nil
}

// With returns the roster with a hub in another state, or among the Former for "".
func (r Roster) With(id string, state Standing, now time.Time) Roster {
	r = r.next(now)
	i := slices.IndexFunc(r.Hubs, func(m Member) bool { return m.ID == id })
	if r.Hubs[i].State = state; state == "" {
		r.Former = append(r.Former, r.Hubs[i])
		r.Hubs = slices.Delete(r.Hubs, i, i+1)
	}
	return r
}

// Only returns the roster of a hub that goes on alone.
func (r Roster) Only(id string, now time.Time) Roster {
	for _, m := range r.Hubs {
		if m.ID != id {
			r = r.With(m.ID, "", now)
			r.Former[len(r.Former)-1].ShutOut = now.UTC()
		}
	}
	r.Founders = []string{id}
	return r.With(id, Voting, now)
}

// Recovered returns the time of the last recovery whose shut-out hubs are not all removed, or zero.
func (r Roster) Recovered() (last time.Time) {
	for _, m := range r.Former {
		if m.ShutOut.After(last) {
			last = m.ShutOut
		}
	}
	return last
}

// Disowning returns the roster in which a former hub counts as removed, and no longer as only shut out.
func (r Roster) Disowning(id string, now time.Time) Roster {
	if i := slices.IndexFunc(r.Former, func(m Member) bool { return m.ID == id && !m.ShutOut.IsZero() }); i >= 0 {
		r = r.next(now)
		r.Former[i].ShutOut = time.Time{}
	}
	return r
}

// YieldingTo returns another cluster's roster, made to outrank this one. The hubs that only this one names are among its Former.
func (r Roster) YieldingTo(other Roster) Roster {
	if other.Number <= r.Number {
		other.Number = r.Number + 1
	}
	for _, m := range r.Hubs {
		if m.State = ""; other.Find(m.ID).ID == "" && other.FindFormer(m.ID).ID == "" {
			other.Former = append(slices.Clip(other.Former), m)
		}
	}
	return other
}

// Refounded returns the roster of the Voting hubs as they all begin a new log. Each works out the same one.
// A Joining hub stays so, since it may have voted or never have run. It gets its vote from their leader.
func (r Roster) Refounded() Roster {
	for _, id := range r.In(Leaving) {
		r = r.With(id, "", time.UnixMilli(0))
	}
	for _, m := range r.Former { // What a shut-out hub holds must not undo a restore.
		r = r.Disowning(m.ID, time.UnixMilli(0))
	}
	if voters := r.In(Voting); !slices.Equal(voters, r.Founders) {
		r.Number, r.Founders = r.Number+1, voters
	}
	return r
}

// FirstRoster returns the roster in the settings of the hub with that public key.
func (c *Hub) FirstRoster(ownKey string) (r Roster) {
	if c.Roster != nil {
		return c.Overlay(*c.Roster)
	}
	for _, peer := range c.Hubs {
		r.Hubs = append(r.Hubs, Member{ID: peer.ID, State: Voting})
	}
	if len(r.Hubs) == 0 {
		r.Hubs = []Member{{ID: c.ID, PublicKey: ownKey, State: Voting}}
	}
	r.Founders = r.In(Voting)
	return c.Overlay(r)
}

// Overlay returns a roster with the addresses and keys that the settings give. So a hub moves by a change of those.
func (c *Hub) Overlay(r Roster) Roster {
	r.Hubs = slices.Clone(r.Hubs)
	for i := range r.Hubs {
		m := &r.Hubs[i]
		if at := slices.IndexFunc(c.Hubs, func(p Peer) bool { return p.ID == m.ID }); at >= 0 {
			m.Peer, m.PublicKey = c.Hubs[at].Address, c.Hubs[at].PublicKey
		}
		if at := slices.IndexFunc(c.Addresses, func(a Address) bool { return a.ID == m.ID }); at >= 0 {
			m.URL, m.Link = c.Addresses[at].URL, c.Addresses[at].Link
		}
	}
	return r
}

// Enter writes a roster into the settings.
func (c *Hub) Enter(r Roster) {
	r = c.Overlay(r)
	c.Roster, c.Hubs, c.Addresses = &r, nil, nil
	for _, m := range r.Hubs {
		c.Hubs, c.Addresses = append(c.Hubs, Peer{m.ID, m.Peer, m.PublicKey}), append(c.Addresses, Address{m.ID, m.URL, m.Link})
	}
	if c.Peer == "" {
		c.Peer = ListenFor(r.Find(c.ID).Peer)
	}
}

// ListenFor returns where to listen, to be reached at an address. Beyond loopback that
// is on every address, since the one that others reach may belong to a NAT.
func ListenFor(reached string) string {
	if _, port, err := net.SplitHostPort(reached); err == nil && !IsLoopback(reached) {
		return ":" + port
	}
	return reached
}
