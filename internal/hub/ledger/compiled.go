package ledger

import "crest/internal/photo"

// Schemes returns what a cloudlet needs of the ranking's scheme to count its window again.
func (m *Members) Schemes() (photo.Schemes, error) {
	b, err := m.basis()
	if err != nil {
		return photo.Schemes{}, err
	}
	return photo.SchemesOf(b.Scheme), nil
}
