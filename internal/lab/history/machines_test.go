package history

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAHubWhoseOwnDiskWasFilledMayStopForRoom(t *testing.T) {
	filled := func(id string) Fault { return Fault{Nodes: []string{id}, FillsDisk: true, From: at(10), To: at(20)} }
	j := &judge{Record: &Record{Hubs: []string{"h0", "h1"}, Faults: []Fault{filled("h0"), filled("p0")}}}
	for words, excused := range map[string]bool{
		"h0 ended (exit status 1): no space left on device": true,
		"h1 ended (exit status 1): no space left on device": false,
		"p0 ended (exit status 1): no space left on device": false,
		"h0 ended (exit status 2): no space left on device": false,
		"h0 ended (exit status 1): the ledger is damaged":   false,
	} {
		if j.stoppedForRoom(Crash{at(15), words}) != excused {
			t.Errorf("%q: want excused = %t", words, excused)
		}
		if j.stoppedForRoom(Crash{at(5), words}) || j.stoppedForRoom(Crash{at(30), words}) {
			t.Errorf("%q is excused while the disk has room", words)
		}
	}
}

func TestAHubThatHadItsReserveMayStopOnlyOnceOnAFullDisk(t *testing.T) {
	const words = " ended (exit status 1): no space left on device"
	full, second := Fault{Nodes: []string{"h0"}, FillsDisk: true, From: at(100), To: at(200)}, Crash{at(150), "h0" + words}
	for name, c := range map[string]struct {
		first Crash
		// killedUntil ends an earlier fault of h0.
		killedUntil float64
		excused     bool
	}{
		"again":                  {Crash{at(110), "h0" + words}, 50, false},
		"after another hub":      {Crash{at(110), "h1" + words}, 50, true},
		"after an earlier fault": {Crash{at(40), "h0" + words}, 50, true},
		"without a reserve":      {Crash{at(110), "h0" + words}, 99, true},
	} {
		killed := Fault{Nodes: []string{"h0"}, From: at(30), To: at(c.killedUntil)}
		j := &judge{Record: &Record{Hubs: []string{"h0", "h1"}, Faults: []Fault{killed, full}, Crashes: []Crash{c.first, second}}}
		if j.stoppedForRoom(second) != c.excused {
			t.Errorf("%s: want excused = %t", name, c.excused)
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
	// power takes the times at which it fails and returns, by turns.
	power := func(times ...int64) (cuts []PowerCut) {
		for pair := range slices.Chunk(times, 2) {
			cuts = append(cuts, PowerCut{"p0", at(pair[0]), at(pair[1])})
		}
		return cuts
	}
	var reports []*Report
	for _, s := range l.saved {
		reports = append(reports, &Report{Cloudlet: "p0", Attempts: []Attempt{{Sent: s.sent, Done: s.confirmed}}})
	}
	for name, c := range map[string]struct {
		power   []PowerCut
		cut     uint64
		allowed bool
	}{
		"a boot with a report, then off across the end": {power(120, 130, 160, 240), 1, true},
		"that boot after the end":                       {power(160, 240, 260, 280), 1, true},
		"two epochs back":                               {power(160, 240, 260, 280), 0, false},
		"a later report":                                {power(120, 130, 160, 240), 3, false},
		"off only once":                                 {power(160, 240), 1, false},
		"a boot without a report":                       {power(160, 170, 180, 240), 1, false},
		"back before the end":                           {power(120, 130, 160, 180), 1, false},
		"off after a new receipt":                       {power(255, 258, 260, 280), 1, false},
		"never off":                                     {nil, 1, false},
	} {
		j := &judge{Record: &Record{Settings: Settings{EpochMs: 100_000}, Began: at(1), Watched: at(1000), PowerCuts: c.power, Reports: reports}}
		if j.isLastPlaced(l, c.cut, at(200)) != c.allowed {
			t.Errorf("%s: want allowed = %t", name, c.allowed)
		}
	}
}
