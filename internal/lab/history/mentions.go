package history

import "slices"

// CallMention is a plea that a row shows as filed elsewhere.
type CallMention struct {
	Row, Contact string
	// Heading is that of the row's own call.
	Plea, Heading CallSource
}

// CallSource is who called, and from where.
type CallSource struct {
	Reporter, Place string
	Pinned          bool
}

func (s CallSource) mayBeKinOf(other CallSource) bool {
	sameDevice := s.Reporter != "" && s.Reporter == other.Reporter
	placedApart := s.Place != "" && other.Place != "" && s.Place != other.Place
	bothPinned := s.Pinned && other.Pinned
	return sameDevice && !placedApart && !bothPinned
}

// checkMentions lets a row show another's plea only once, and only if they may be kin, as docs/calls.md has it.
func (j *judge) checkMentions(r Reading[CallList]) {
	seen := map[[2]string]bool{}
	for _, m := range r.Value.Mentions {
		pair := [2]string{m.Row, m.Contact}
		switch {
		case seen[pair]:
			j.fail(Called, "%s shows the call %s twice at %s", m.Row, m.Contact, r.Hub)
		case !slices.Contains(r.Value.Contacts, m.Contact):
			j.fail(Called, "%s shows the call %s as filed elsewhere, but no row has it at %s", m.Row, m.Contact, r.Hub)
		case !m.Plea.mayBeKinOf(m.Heading):
			j.fail(Called, "%s shows the call %s, which is no kin of its own, at %s", m.Row, m.Contact, r.Hub)
		}
		seen[pair] = true
	}
}
