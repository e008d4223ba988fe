package ledger

import (
	"slices"
	"time"
)

// Revocation records that an operator shut a cloudlet out for good.
type Revocation struct {
	Cloudlet string    `json:"cloudlet"`
	By       string    `json:"by"`
	Note     string    `json:"note,omitempty"`
	At       time.Time `json:"at"`
}

// Revoke records a revocation. For a cloudlet that is revoked already, it
// returns the first one.
func (l *Ledger) Revoke(r Revocation) (Revocation, error) {
	e, err := l.submit(command{Revoke: &r})
	if err != nil {
		return Revocation{}, err
	}
	return *e.fact.Revoked, nil
}

// Revocations returns every revocation, oldest first.
func (l *Ledger) Revocations() []Revocation { return orEmpty(slices.Clip(l.view().revocations)) }

func (m *memory) revocationOf(cloudlet string) *Revocation {
	if i := slices.IndexFunc(m.revocations, func(r Revocation) bool { return r.Cloudlet == cloudlet }); i >= 0 {
		return &m.revocations[i]
	}
	return nil
}

func (m *memory) decideRevocation(r Revocation) (effect, error) {
	if err := checkAuthor(r.By); err != nil {
		return effect{}, err
	}
	if earlier := m.revocationOf(r.Cloudlet); earlier != nil {
		return effect{fact: fact{Revoked: earlier}, repeated: true}, nil
	}
	r.At = r.At.UTC()
	return effect{fact: fact{Revoked: &r}}, nil
}
