package rival

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/rules"
)

// onLinks returns a trial of 64 kbps links with a round trip of 600 ms.
func onLinks(links int, loss float64) *trial {
	t := &trial{Options: Options{Replays: 100, Seed: 1, Fleet: &fleet.Fleet{}}, settings: rules.Settings{EpochMs: 60_000}}
	for range links {
		t.logs = append(t.logs, &log{Producer: fleet.Producer{Kbps: 64, RTTMs: 600, Loss: loss}})
	}
	return t
}

func (t *trial) alike(exchanges ...exchange) []script {
	var s script
	for _, x := range exchanges {
		s.rounds = append(s.rounds, slices.Repeat([]exchange{x}, len(t.logs)))
	}
	return []script{s}
}

func mustMeasure(t *testing.T, on *trial, redundant bool, exchanges ...exchange) Row {
	t.Helper()
	row, err := on.measure("test", on.alike(exchanges...), Condition{}, redundant)
	if err != nil {
		t.Fatal(err)
	}
	return row
}

func TestDelayWithoutLossIsArithmetic(t *testing.T) {
	push := exchange{replies: []parcel{{bytes: 800}}}
	pull := exchange{parcel{bytes: 80}, []parcel{{bytes: 160}}}
	streamed := exchange{replies: []parcel{{bytes: 40_000, ahead: 20 * time.Second}, {bytes: 80}}}
	prepared := exchange{parcel{bytes: 4000}, []parcel{{bytes: 800, ahead: 10 * time.Second}}}
	for name, c := range map[string]struct {
		exchanges []exchange
		least     time.Duration
		rounds    float64
	}{
		"a push":              {[]exchange{push}, 400 * time.Millisecond, 1},
		"a push and pulls":    {[]exchange{push, pull, pull}, 1660 * time.Millisecond, 3},
		"a stream":            {[]exchange{streamed}, 310 * time.Millisecond, 1},
		"work before the cut": {[]exchange{prepared, push}, 400 * time.Millisecond, 1},
	} {
		const headers = 10 * time.Millisecond // of each packet, and of a keep-alive
		row := mustMeasure(t, onLinks(2, 0), false, c.exchanges...)
		if row.Least != c.least || row.Rounds != c.rounds || row.Delay[median] <= c.least || row.Delay[worst] > c.least+time.Duration(2*c.rounds)*headers {
			t.Errorf("%s: got %+v, want a little over %v in %v rounds", name, row, c.least, c.rounds)
		}
	}
}

func TestCopiesTradeBytesForDelay(t *testing.T) {
	on, push := onLinks(50, 0.02), exchange{replies: []parcel{{bytes: 500, urgent: true}}}
	twice, once := mustMeasure(t, on, true, push), mustMeasure(t, on, false, push)
	if twice.Delay[median] > 600*time.Millisecond || once.Delay[median] < time.Second || twice.IP.Mean < once.IP.Mean+500 || once.Payload != 500 {
		t.Errorf("with copies %+v, and without %+v", twice, once)
	}
	if again := mustMeasure(t, on, true, push); again != twice {
		t.Errorf("the same seed gave %+v and %+v", twice, again)
	}
}

func TestADeadLinkIsAnError(t *testing.T) {
	on := onLinks(1, 1)
	if _, err := on.measure("test", on.alike(exchange{replies: []parcel{{bytes: 1}}}), Condition{}, true); err == nil {
		t.Error("a message crossed a link that loses everything")
	}
}

func TestAConditionReplacesTheFleetsLoss(t *testing.T) {
	on := onLinks(50, 0.1)
	scripts := on.alike(exchange{replies: []parcel{{bytes: 500}}})
	row, err := on.measure("test", scripts, Condition{Loss: new(0.0)}, false)
	if err != nil || row.Delay[worst] > 400*time.Millisecond {
		t.Fatalf("without loss, got %+v, %v", row, err)
	}
	// One way takes 300 ms, the message 69, and the keep-alive in front of it 7.
	table := Percentiles([]Comparison{{Condition: Condition{Loss: new(0.0)}, Rows: []Row{row}}})
	if len(table) != 102 || table[0][1] != "Delay at 0% loss (s): test_once" || !slices.Equal(table[51], []string{"50", "0.38"}) {
		t.Errorf("got %v", table)
	}
}

func TestASharedLineTakesTheTimeOfAllItsLinksBytes(t *testing.T) {
	for name, x := range map[string]exchange{"in": {replies: []parcel{{bytes: 800}}}, "out": {parcel{bytes: 800}, []parcel{{bytes: 1}}}} {
		on := onLinks(20, 0)
		on.Fleet.HubLine = &fleet.HubLine{InKbps: 64, OutKbps: 64}
		atCut := exchange{replies: []parcel{{bytes: 1}}}
		if took := mustMeasure(t, on, false, atCut, x).Delay[median]; took < 2600*time.Millisecond || took > 4*time.Second {
			t.Errorf("%s: 2 s of bytes took %v", name, took)
		}
	}
}
