package ledger

import (
	"maps"

	"crest/internal/model/operation"
)

// A cloudlet that has not heard of a drill takes real pleas, so the hubs must not forget in a restore that it has. The Trace keeps that.
// What comes back serves only to tell actors from victims. Each cloudlet still gets its order anew.

// warnings has, by node, the last operation that each was known to follow, and its Warning there. It is replaced, never changed.
type warnings map[string]operation.Progress

// with adds what is of later operations.
func (w warnings) with(others map[string]operation.Progress) warnings {
	both := warnings{}
	maps.Copy(both, w)
	for node, p := range others {
		if p.Running > 0 && p.Running >= both[node].Running {
			both[node] = operation.Progress{Running: p.Running, Warning: p.Warning}
		}
	}
	return both
}

// WarningOf returns the last that is known of a cloudlet in a drill. Only its Running and its Warning are of use.
func (l *Ledger) WarningOf(cloudlet string, drill operation.Operation) operation.Progress {
	p, _ := l.view().operations.warningOf(cloudlet, drill)
	return p
}

func (o operationMemory) warningOf(cloudlet string, drill operation.Operation) (_ operation.Progress, isKnown bool) {
	node := operation.CloudletNode(cloudlet)
	noted, isKnown := o.progress[node]
	if lost := o.regained[node]; noted.Running < lost.Running && lost.Running <= drill.ID {
		return lost, true
	}
	return noted, isKnown
}
