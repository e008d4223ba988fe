package history

import (
	"testing"
	"time"
)

func TestOnlyAHubWhoseOwnDiskWasFilledMayStopForRoom(t *testing.T) {
	filled := func(id string) Fault { return Fault{Nodes: []string{id}, FillsDisk: true} }
	j := &judge{Record: &Record{Hubs: []string{"h0", "h1"}, Faults: []Fault{filled("h0"), filled("p0")}}}
	for words, excused := range map[string]bool{
		"h0 ended (exit status 1): no space left on device": true,
		"h1 ended (exit status 1): no space left on device": false,
		"p0 ended (exit status 1): no space left on device": false,
		"h0 ended (exit status 2): no space left on device": false,
		"h0 ended (exit status 1): the ledger is damaged":   false,
	} {
		if j.stoppedForRoom(words) != excused {
			t.Errorf("%q: want excused = %t", words, excused)
		}
	}
}

// Reports 1, 2 and 3 come in the middle of three epochs. The cut is for the end of the second.
func TestACutMayLagOnlyWhereRebootsHideItsEpochsEnd(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	l := &log{Fork: Fork{Cloudlet: "p0"}, saved: map[uint64]saved{}}
	for seq := range int64(3) {
		l.saved[uint64(seq+1)] = saved{sent: at(100*seq + 50), confirmed: at(100*seq + 50)}
	}
	power := func(from, to int64) []Fault {
		return []Fault{{Nodes: []string{"p0"}, Reboots: true, From: at(from), To: at(to)}}
	}
	for name, c := range map[string]struct {
		faults  []Fault
		cut     uint64
		allowed bool
	}{
		"off across the end":      {power(160, 240), 1, true},
		"two epochs back":         {power(160, 240), 0, false},
		"a later report":          {power(160, 240), 3, false},
		"back before the end":     {power(160, 180), 1, false},
		"off after a new receipt": {power(260, 280), 1, false},
		"only killed":             {[]Fault{{Nodes: []string{"p0"}, From: at(160), To: at(240)}}, 1, false},
	} {
		j := &judge{Record: &Record{Settings: Settings{EpochMs: 100_000}, Began: at(1), Watched: at(1000), Faults: c.faults}}
		if j.isLastPlaced(l, c.cut, at(200)) != c.allowed {
			t.Errorf("%s: want allowed = %t", name, c.allowed)
		}
	}
}
