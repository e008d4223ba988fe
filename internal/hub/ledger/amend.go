package ledger

import (
	"cmp"
	"strings"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/config"
	"crest/internal/model/geo"
)

// Amendment changes a cloudlet that keeps its key. Nil fields change nothing.
type Amendment struct {
	Cloudlet string `json:"cloudlet"`
	access.Act
	Name   *string        `json:"name,omitempty"`
	Uplink *config.Uplink `json:"link,omitempty"`
	Site   *geo.Point     `json:"site,omitempty"`
}

// Amended is what amendments have left on a Member since it got its key.
type Amended struct {
	// Act is the last of them. It has no author if a truck has only moved by itself.
	access.Act
	// Serial is that of the settings that the cloudlet is to have, and Pending means that it has yet to say so.
	Serial  int64 `json:"serial"`
	Pending bool  `json:"pending"`
	// Meanwhile it is to move to Site, and may spend up to FormerBudget.
	Site         *geo.Point `json:"site,omitempty"`
	FormerBudget int64      `json:"former_budget_bytes,omitempty"`
	// Keyed is the Member's Changed without them, which is all that the cloudlets' memo knows.
	Keyed int64 `json:"keyed,omitempty"`
	// Pinned has the only addresses of hubs that the cloudlet dials, with commas between them.
	Pinned string `json:"pinned,omitempty"`
}

// Settlement is a cloudlet's word that it has the settings with a serial, and stands at a site.
type Settlement struct {
	Cloudlet  string `json:"cloudlet"`
	PublicKey string `json:"public_key"`
	Serial    int64  `json:"serial"`
	// Site is nil to leave the rules as they are. They follow a cloudlet, and never lead it, since
	// only a log that has moved gives its earlier reports their own site.
	Site *geo.Point `json:"site,omitempty"`
	At   time.Time  `json:"at"`
	// Pinned is nil to leave that of Amended as it is.
	Pinned *string `json:"pinned,omitempty"`
}

// Spends returns the most that the cloudlet may be spending of an epoch's bytes.
func (m Member) Spends() int64 {
	if m.Revoked {
		return 0
	}
	return max(m.BudgetBytes, m.amended().FormerBudget)
}

// KeyVersion is the Version that it would have without its amendments.
func (k KnownMember) KeyVersion() int64 {
	if k.Amended == nil {
		return k.Version
	}
	return cmp.Or(k.Amended.Keyed, k.Version)
}

// Pinned returns the only addresses of hubs that the cloudlet dials, or none if it follows the hubs.
func (m Member) Pinned() []string {
	return strings.FieldsFunc(m.amended().Pinned, func(r rune) bool { return r == ',' })
}

func (m Member) amended() Amended { return *cmp.Or(m.Amended, &Amended{Keyed: m.Changed}) }

// Amend records an amendment. One that changes nothing is no error.
func (l *Ledger) Amend(a Amendment) (Member, error) { return l.changeMember(command{Amend: &a}) }

// Settle records a Settlement.
func (l *Ledger) Settle(s Settlement) error {
	_, err := l.submit(command{Settle: &s})
	return err
}

func (m *memory) decideAmendment(a Amendment) (effect, error) {
	if err := checkAuthor(a.By); err != nil {
		return effect{}, err
	}
	was, known := find(m.fleet(), a.Cloudlet)
	if !known || was.PublicKey == "" || was.Revoked {
		return effect{}, refuse("%s has no valid key; give it one, and its settings, with `crest enrol`", a.Cloudlet)
	}
	member, amended := was, was.amended()
	member.Name, member.Uplink = *cmp.Or(a.Name, &was.Name), *cmp.Or(a.Uplink, &was.Uplink)
	concernsCloudlet := member.Uplink != was.Uplink || a.Site != nil
	if !concernsCloudlet && member.Name == was.Name {
		return effect{fact: fact{Member: &memberFact{Member: was}}, repeated: true}, nil
	}
	if amended.Act = a.Act; concernsCloudlet {
		amended.Serial, amended.Pending = max(amended.Serial+1, a.At.UnixMilli()), true
		amended.Site, amended.FormerBudget = cmp.Or(a.Site, amended.Site), was.Spends()
	}
	member.Amended = &amended
	if member.Spends() > was.Spends() {
		if left := m.leftOfTerminal(member); member.Spends() > left {
			return effect{}, refuse("the uplink %s has only %d bytes an epoch left for %s; lower another cloudlet's budget first, and wait until that cloudlet has heard",
				member.Terminal.ID, left, member.ID)
		}
	}
	return effect{fact: fact{Member: &memberFact{Member: member}}}, nil
}

// leftOfTerminal returns what the others behind a cloudlet's terminal leave of its budget, or all that the cloudlet wants if it has none.
func (m *memory) leftOfTerminal(member Member) int64 {
	if member.Terminal.ID == "" {
		return member.Spends()
	}
	left := member.Terminal.BudgetBytes
	for _, other := range m.fleet() {
		if other.Terminal.ID == member.Terminal.ID && other.ID != member.ID {
			left -= other.Spends()
		}
	}
	return left
}

func (m *memory) decideSettlement(s Settlement) effect {
	member, _ := find(m.fleet(), s.Cloudlet)
	amended := member.amended()
	isCurrent := member.PublicKey == s.PublicKey && !member.Revoked && s.Serial >= amended.Serial
	moves := s.Site != nil && !samePoint(s.Site, member.Site)
	repins := s.Pinned != nil && *s.Pinned != amended.Pinned
	if changes := amended.Pending || moves || repins; !isCurrent || !changes {
		return effect{repeated: true}
	}
	if repins {
		amended.Pinned = *s.Pinned
	}
	amended.Pending, amended.Site, amended.FormerBudget = false, nil, 0
	if member.Amended = &amended; amended.By == "" {
		amended.At = s.At
	}
	f := &memberFact{Member: member}
	if moves {
		f.Moved = &move{s.Site, m.openEpoch(s.At)}
	}
	return effect{fact: fact{Member: f}}
}
