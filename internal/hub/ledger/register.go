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
	return m.register.Through(m.published[steps-1].registered)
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
