package history

import (
	"slices"
	"strings"
	"time"
)

// bootTime is how long a node may take to open its log once its machine has power.
const bootTime = time.Second

// isLastPlaced reports whether a cut is right for the last epoch's end that its cloudlet could place, of those up to end.
func (j *judge) isLastPlaced(l *log, cut uint64, end time.Time) bool {
	for j.rebootsMayHide(l, end) {
		end = end.Add(-j.Settings.Epoch())
		if _, by := l.misplaced(cut, end); by <= j.epsilon() {
			return true
		}
	}
	return false
}

// rebootsMayHide reports whether a cloudlet may be unable to tell which reports came before an epoch's end. That takes
// a loss of power before its first receipt after that end, and a boot after the end. No ranking of that epoch may count it.
func (j *judge) rebootsMayHide(l *log, end time.Time) bool {
	if !end.After(j.Began) || slices.ContainsFunc(j.ledger, func(e entry) bool { return e.EndsAt.Equal(end) && e.Counts(l.Cloudlet) }) {
		return false
	}
	nextReceipt := j.Watched
	for _, s := range l.saved {
		if s.sent.After(end) && s.confirmed.Before(nextReceipt) {
			nextReceipt = s.confirmed
		}
	}
	var lostTime, bootedLater bool
	for _, f := range j.Faults {
		if f.Reboots && slices.Contains(f.Nodes, l.Cloudlet) {
			lostTime, bootedLater = lostTime || f.From.Before(nextReceipt), bootedLater || f.To.Add(bootTime).After(end)
		}
	}
	return lostTime && bootedLater
}

// stoppedForRoom reports whether a node's last words are those of a hub whose own disk was filled, and that said so. A panic has another status.
func (j *judge) stoppedForRoom(words string) bool {
	id, rest, _ := strings.Cut(words, " ")
	wasFilled := slices.ContainsFunc(j.Faults, func(f Fault) bool { return f.FillsDisk && slices.Contains(f.Nodes, id) })
	return wasFilled && slices.Contains(j.Hubs, id) && strings.HasPrefix(rest, "ended (exit status 1)") && strings.Contains(rest, "no space left on device")
}
