package ledger

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/hub/access"
	"crest/internal/model/config"
	"crest/internal/model/geo"
)

// Member is a cloudlet that is in the fleet, or once was.
type Member struct {
	// PublicKey is empty if the enrolment was lost with part of the ledger.
	config.Enrolled
	// Site is nil if it is unknown.
	Site *geo.Point `json:"-"`
	// Terms are the spans for which it belongs to the fleet, oldest first. There is at least one.
	Terms []Term `json:"terms"`
	// Enrolment is nil while it has the key that the hubs' settings give it.
	Enrolment *access.Act `json:"enrolled,omitempty"`
	// Retired is set if its last term has an end.
	Retired *access.Act `json:"retired,omitempty"`
	// Amended is nil if it is as it was enrolled.
	Amended *Amended `json:"amended,omitempty"`
	// Revoked means that its key is shut out.
	Revoked bool `json:"revoked"`
	// Changed rises with each of its enrolments, amendments and retirements, across restores too. It is zero before any.
	Changed int64 `json:"-"`
}

// Term is the epochs from From up to, but without, Until. An Until of 0 means no end.
type Term struct {
	From  int64 `json:"from_epoch"`
	Until int64 `json:"until_epoch,omitempty"`
}

// Serves reports whether an epoch's ranking must name the cloudlet.
func (m Member) Serves(epoch int64) bool {
	return slices.ContainsFunc(m.Terms, func(t Term) bool { return t.From <= epoch && (t.Until == 0 || epoch < t.Until) })
}

// LastServed returns the highest epoch, up to the given one, that it serves, or 0.
func (m Member) LastServed(epoch int64) (last int64) {
	for _, t := range m.Terms {
		if t.From <= epoch && t.Until == 0 {
			return epoch
		} else if end := min(epoch, t.Until-1); t.From <= end {
			last = end
		}
	}
	return last
}

// RetiredBy reports whether it has left the fleet by an epoch. One that is to retire later has not.
func (m Member) RetiredBy(epoch int64) bool { return m.Retired != nil && m.LastTerm().Until <= epoch }

// LastTerm returns the term that it is serving, or served last.
func (m Member) LastTerm() Term { return m.Terms[len(m.Terms)-1] }

// Fleet returns every cloudlet, retired ones too, by rising ID. It is the same
// slice until something in it changes.
func (l *Ledger) Fleet() []Member { return l.view().fleet() }

// Member returns one cloudlet of Fleet.
func (l *Ledger) Member(id string) (Member, bool) { return find(l.Fleet(), id) }

// KeysOf returns the keys that a cloudlet has had since it was last revoked, the newest first.
func (l *Ledger) KeysOf(id string) []string { return l.Keys()[id] }

// Keys is KeysOf for every cloudlet.
func (l *Ledger) Keys() map[string][]string {
	m := l.view()
	var all []Member
	for _, founder := range m.founders {
		all = append(all, Member{Enrolled: founder})
	}
	keys, revoked := map[string][]string{}, map[string]bool{}
	for _, member := range slices.Backward(append(all, m.members...)) {
		id := member.ID
		revoked[id] = revoked[id] || slices.ContainsFunc(m.revocations, func(r Revocation) bool { return r.covers(member) })
		if !revoked[id] && !slices.Contains(keys[id], member.PublicKey) {
			keys[id] = append(keys[id], member.PublicKey)
		}
	}
	return keys
}

func find(fleet []Member, id string) (Member, bool) {
	if i, ok := slices.BinarySearchFunc(fleet, id, func(m Member, id string) int { return cmp.Compare(m.ID, id) }); ok {
		return fleet[i], true
	}
	return Member{}, false
}

// FleetIn returns, by rising ID, the cloudlets that an epoch's ranking must name.
func (l *Ledger) FleetIn(epoch int64) (ids []string) {
	for _, member := range l.Fleet() {
		if member.Serves(epoch) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// Adopt takes the cloudlets that the hubs' settings list as the fleet that the
// cluster began with. Enrolments and retirements count on top of it.
func (l *Ledger) Adopt(founders []config.Enrolled) error {
	if slices.Equal(l.view().founders, founders) {
		return nil
	}
	_, err := l.submit(command{Adopt: new(orEmpty(founders))})
	return err
}

// listFleet works the fleet out. It reads only what never changes.
func (m memory) listFleet() []Member {
	byID := map[string]Member{}
	for _, founder := range m.founders {
		byID[founder.ID] = Member{Enrolled: founder, Terms: []Term{{}}}
	}
	for _, member := range m.members {
		byID[member.ID] = member
	}
	for _, r := range m.revocations {
		if member, ok := byID[r.Cloudlet]; ok && r.covers(member) {
			member.Revoked = true
			byID[r.Cloudlet] = member
		}
	}
	fleet := make([]Member, 0, len(byID))
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		member := byID[id]
		member.Site = m.newest().rules.Site(id)
		fleet = append(fleet, member)
	}
	return fleet
}
