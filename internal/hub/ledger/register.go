package ledger

import (
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// The register of IDs is in no state. The fact of each Learn holds the records that it added, so the
// register is replicated, backed up and restored with the facts.

// registerAfter returns the register as it was after so many steps.
func (m *memory) registerAfter(steps int) *catalog.Register {
	if steps == 0 {
		return nil
	}
	return m.register.Through(int(m.published[steps-1].Registered))
}

// withRegister returns a decoded state with its register.
func withRegister(state *step.State, register *catalog.Register) *step.State {
	if state == nil || state.Catalog == nil || state.Catalog.Register == register {
		return state
	}
	whole, known := *state, *state.Catalog
	whole.Catalog, known.Register = &known, register
	return &whole
}

// Sharing returns the state that was committed last, such that its register takes little memory beside the ledger's.
// That is nearly always the same pointer.
func (l *Ledger) Sharing(committed *step.State) *step.State {
	if own := l.view().register; committed.Catalog != nil && committed.Catalog.Register.Duplicates(own) {
		return withRegister(committed, own)
	}
	return committed
}
