package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"crest/internal/hub/access"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
)

// keyHintLength is how much of two keys, in base64, must differ for a link to
// tell them apart by the bytes that each datagram carries.
const keyHintLength = 6

// ErrEnrolled means that an enrolment would shut out a cloudlet that is in service.
var ErrEnrolled = errors.New("it is enrolled already")

// Enrolment gives a cloudlet a key, and puts it in the fleet if it is not.
type Enrolment struct {
	config.Enrolled
	access.Act
	Site *geo.Point `json:"site,omitempty"`
	// Replace allows the key of a cloudlet in service to be replaced.
	Replace bool `json:"replace,omitempty"`
}

// Retirement takes a cloudlet out of the fleet.
type Retirement struct {
	Cloudlet string `json:"cloudlet"`
	access.Act
	// FromEpoch is the first epoch without it. Zero means the running one.
	FromEpoch int64 `json:"from_epoch"`
}

// memberFact is a cloudlet after an enrolment or a retirement.
type memberFact struct {
	Member
	// Moved is set if the rules must have a new site for it.
	Moved *move `json:"moved,omitempty"`
}

type move struct {
	To        *geo.Point `json:"to"`
	FromEpoch int64      `json:"from_epoch"`
}

// Enrol records an enrolment, from the running epoch on. Sending the same key again changes nothing.
func (l *Ledger) Enrol(e Enrolment) (Member, error) { return l.changeMember(command{Enrol: &e}) }

// Retire records a retirement. For a cloudlet that is retired already, it returns the first one.
func (l *Ledger) Retire(r Retirement) (Member, error) { return l.changeMember(command{Retire: &r}) }

func (l *Ledger) changeMember(c command) (Member, error) {
	e, err := l.submit(c)
	if err != nil {
		return Member{}, err
	}
	member := e.fact.Member.Member
	member.Site = l.view().newest().rules.Site(member.ID)
	return member, nil
}

func (m *memory) decideEnrolment(e Enrolment) (effect, error) {
	if err := checkAuthor(e.By); err != nil {
		return effect{}, err
	}
	was, known := find(m.fleet(), e.ID)
	if known && was.Enrolled == e.Enrolled && !was.Revoked && was.Retired == nil {
		return effect{fact: fact{Member: &memberFact{Member: was}}, repeated: true}, nil
	}
	if known && was.PublicKey != "" && !was.Revoked && was.Retired == nil && !e.Replace {
		return effect{}, fmt.Errorf("cloudlet %s: %w; choose another ID, or give --replace to shut its old key out", e.ID, ErrEnrolled)
	}
	if err := m.checkDistinct(e.Enrolled); err != nil {
		return effect{}, err
	}
	open := m.openEpoch(e.At)
	f := &memberFact{Member: Member{Enrolled: e.Enrolled, Terms: slices.Clone(was.Terms), Enrolment: &e.Act}}
	if known && (was.Retired == nil || was.LastTerm().Until >= open) {
		f.Terms[len(f.Terms)-1].Until = 0
	} else {
		f.Terms = append(f.Terms, Term{From: open})
	}
	if !samePoint(e.Site, was.Site) {
		f.Moved = &move{e.Site, open}
	}
	return effect{fact: fact{Member: f}}, nil
}

func samePoint(a, b *geo.Point) bool { return a == b || a != nil && b != nil && *a == *b }

func (m *memory) checkDistinct(e config.Enrolled) error {
	if len(e.PublicKey) < keyHintLength || slices.ContainsFunc(m.revocations, func(r Revocation) bool { return r.PublicKey == e.PublicKey }) {
		return refuse("this key is revoked or no key at all; enrol with a new one")
	}
	for _, other := range m.fleet() {
		if other.ID != e.ID && strings.EqualFold(other.ID, e.ID) {
			return refuse("the fleet has a cloudlet %s; choose an ID that differs in more than case", other.ID)
		}
		if (other.ID != e.ID || other.Revoked || other.Retired != nil) && strings.HasPrefix(other.PublicKey, e.PublicKey[:keyHintLength]) {
			return refuse("this key begins like that of cloudlet %s; enrol with a new one", other.ID)
		}
	}
	return nil
}

func (m *memory) decideRetirement(r Retirement) (effect, error) {
	if err := checkAuthor(r.By); err != nil {
		return effect{}, err
	}
	member, known := find(m.fleet(), r.Cloudlet)
	open := m.openEpoch(r.At)
	switch {
	case !known:
		return effect{}, refuse("the fleet has no cloudlet %q; `crest fleet` lists them", r.Cloudlet)
	case member.Retired != nil && (r.FromEpoch == member.LastTerm().Until || r.FromEpoch == 0 && member.LastTerm().Until <= open):
		return effect{fact: fact{Member: &memberFact{Member: member}}, repeated: true}, nil
	case member.Retired != nil && member.LastTerm().Until < open:
		return effect{}, refuse("%s left the fleet in epoch %d; enrol it again to bring it back", member.ID, member.LastTerm().Until)
	case r.FromEpoch != 0 && r.FromEpoch < open:
		return effect{}, refuse("epoch %d is over, and its fleet cannot change; retire from epoch %d or later", r.FromEpoch, open)
	case !slices.ContainsFunc(m.fleet(), func(other Member) bool { return other.ID != member.ID && other.Retired == nil }):
		return effect{}, refuse("%s is the last cloudlet, and a ranking of none would pass as complete; enrol another first", member.ID)
	}
	member.Terms, member.Retired, member.Revoked = slices.Clone(member.Terms), &r.Act, false
	member.Terms[len(member.Terms)-1].Until = max(r.FromEpoch, open)
	if member.Amended != nil { // The memo must tell of a retirement.
		member.Amended = new(*member.Amended)
		member.Amended.Keyed = 0
	}
	return effect{fact: fact{Member: &memberFact{Member: member}}}, nil
}

func (m *memory) absorbMember(f *memberFact) {
	m.members = append(m.members, m.stamped(f.Member))
	if f.Moved != nil {
		m.moveSite(f.ID, f.Moved)
	}
}

// stamped gives a change to a member its Changed: the time of the act, but above the last change's.
func (m *memory) stamped(member Member) Member {
	member.Changed = max(cmp.Or(member.Retired, member.Enrolment, &access.Act{}).At.UnixMilli(), member.amended().Serial, 1)
	for _, earlier := range slices.Backward(m.members) {
		if earlier.ID == member.ID {
			member.Changed = max(member.Changed, earlier.Changed+1)
			break
		}
	}
	return member
}

func (m *memory) moveSite(cloudlet string, moved *move) {
	next := m.newest().withSite(cloudlet, moved)
	// Each edition holds every site. No step has followed one that is still to
	// come, so a batch of enrolments can share it.
	if last := m.newest(); last.onlySites && last.from == next.from {
		m.editions = slices.Clip(m.editions[:len(m.editions)-1])
	}
	m.editions = append(m.editions, next)
}

// checkFleet refuses a step that was computed before an enrolment or a retirement was known.
func (m *memory) checkFleet(s *ranking.Step) error {
	if len(m.members) == 0 {
		return nil
	}
	named := make(map[string]bool, len(s.Producers)+len(s.Missing))
	for _, p := range s.Producers {
		named[p.ID] = true
	}
	for _, missing := range s.Missing {
		named[missing.ID] = true
	}
	for _, member := range m.fleet() {
		countsLate := member.ReturnedAfter(s.Epoch) && slices.ContainsFunc(s.Producers, func(p ranking.StepProducer) bool { return p.ID == member.ID })
		if named[member.ID] != member.Serves(s.Epoch) && !countsLate {
			return fmt.Errorf("%w: cloudlet %s has joined or left the fleet of epoch %d", ErrStale, member.ID, s.Epoch)
		}
	}
	return nil
}
