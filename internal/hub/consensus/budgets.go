package consensus

import (
	"time"

	"crest/internal/link/budget"
)

// LoadBudgets implements budget.Shared. The no-op that began the term pays for the
// first call, so that a new leader can speak to the cloudlets without another commit.
func (n *Node) LoadBudgets() (log budget.Log, leased bool) {
	if leased = n.noopUnused.Swap(false); !leased {
		_, err := n.commit([]byte{noopEntry})
		leased = err == nil
	}
	m := n.machine
	m.mu.Lock()
	defer m.mu.Unlock()
	log.Whole = budget.Saved{Record: m.Budget, Age: time.Since(m.budgetsAt[0])}
	for i, change := range m.BudgetChanges {
		log.Changes = append(log.Changes, budget.Saved{Record: change, Age: time.Since(m.budgetsAt[i+1])})
	}
	return log, leased
}

// SaveBudgets implements budget.Shared.
func (n *Node) SaveBudgets(record []byte, whole bool) error {
	kind := budgetChangeEntry
	if whole {
		kind = budgetEntry
	}
	_, err := n.commit(append([]byte{kind}, record...))
	return err
}
