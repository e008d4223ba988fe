package matchmaker

import (
	"log/slog"

	"crest/internal/model/roaming"
)

// A retired cloudlet cannot post its claims to the next leader, so the ledger keeps them.

// inherit posts the claims that earlier leaders have kept.
func (m *Matchmaker) inherit() {
	for _, member := range m.ledger.Fleet() {
		if member.Retired == nil {
			continue
		}
		m.retired[member.ID] = true
		if claims, err := roaming.DecodeClaims(m.ledger.LastClaims(member.ID)); err == nil {
			m.board.Post(member.ID, claims, m.now())
		}
	}
}

// bequeath commits the open claims of the cloudlets that have just been retired.
func (m *Matchmaker) bequeath() {
	for _, member := range m.ledger.Fleet() {
		if member.Retired == nil {
			delete(m.retired, member.ID)
		} else if !m.retired[member.ID] {
			m.mu.Lock()
			claims := roaming.EncodeClaims(m.board.OpenAt(member.ID))
			m.mu.Unlock()
			err := m.ledger.KeepLastClaims(member.ID, claims)
			if m.retired[member.ID] = err == nil; err != nil {
				slog.Warn("cannot keep a retired cloudlet's corrections yet", "cloudlet", member.ID, "error", err)
			}
		}
	}
}
