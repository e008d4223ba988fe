package edge

import (
	"slices"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
)

// Admitted returns the cloudlets that have a key, and the IDs of those among
// them whose calls are to be ignored.
func Admitted(fleet []ledger.Member, latest *ranking.Ranking) (keyed []config.Enrolled, shutOut []string) {
	for _, m := range fleet {
		if m.PublicKey == "" {
			continue
		}
		m.Name = "" // A new one is no reason to end a link.
		if keyed = append(keyed, m.Enrolled); IsShutOut(m, latest) {
			shutOut = append(shutOut, m.ID)
		}
	}
	return keyed, shutOut
}

// StillShutOut leaves out the retired cloudlets at which calls may wait, or from which a restore must fetch them again.
func StillShutOut(l *ledger.Ledger, ids []string, now time.Time, mayHaveCallsAt func(cloudlet string) bool) []string {
	return slices.DeleteFunc(ids, func(id string) bool {
		m, _ := l.Member(id)
		return l.OwesCalls(m, now) || m.IsLatelyRetired(now) && mayHaveCallsAt(id)
	})
}

// IsShutOut is false of a retired cloudlet until its last epoch has been published.
func IsShutOut(m ledger.Member, latest *ranking.Ranking) bool {
	return m.Revoked || latest != nil && m.RetiredBy(latest.Epoch)
}

// Uplinks returns a function that gives the length of an epoch, and a cloudlet's budget for one.
func Uplinks(l *ledger.Ledger) func(cloudlet string) (epoch time.Duration, budget int64) {
	return func(cloudlet string) (time.Duration, int64) {
		member, _ := l.Member(cloudlet)
		return l.FirstRules().Settings.Epoch(), member.BudgetBytes
	}
}
