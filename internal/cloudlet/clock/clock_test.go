package clock

import (
	"testing"
	"time"
)

const start = Stamp(1_800_000_000 * time.Second)

// sample is an anchor taken at an uptime, which is off by some time.
func sample(uptime, off, uncertainty time.Duration) Anchor {
	return Anchor{start + Stamp(uptime+off), uptime, uncertainty}
}

func TestWhichSampleIsBelieved(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		next  Anchor
		taken bool
	}{
		"a shorter round trip":          {sample(time.Second, 20*ms, 280*ms), true},
		"one held up in a queue":        {sample(time.Minute, 2000*ms, 2300*ms), false},
		"a slower one, soon":            {sample(time.Minute, 30*ms, 330*ms), false},
		"a slower one, after drift":     {sample(time.Hour, 30*ms, 330*ms), true},
		"a slow one that proves a jump": {sample(time.Minute, time.Hour, 2300*ms), true},
	} {
		var line Timeline
		line.Observe(sample(0, 0, 300*ms), 0, 0)
		line.Observe(c.next, c.next.Uptime, 0)
		if taken := *line.Anchor == c.next; taken != c.taken {
			t.Errorf("%s: taken = %t", name, taken)
		}
	}
}

func TestDriftIsFollowedAndStampsNeverGoBack(t *testing.T) {
	var line Timeline
	var last Reading
	for minute := range 24 * 60 {
		uptime := time.Duration(minute) * time.Minute
		truth := sample(uptime, -uptime/20_000, 300*time.Millisecond+time.Duration(minute%7)*10*time.Millisecond)
		line.Observe(truth, uptime, 0)
		if off := line.Anchor.Distance(truth); off > Slack {
			t.Fatalf("off by %v after %v", off, uptime)
		}
		reading := line.Append(uptime, uint64(minute+1))
		if reading < last {
			t.Fatalf("the stamp went back after %v", uptime)
		}
		last = reading
	}
}

func TestAnAnchorLastsForItsBoot(t *testing.T) {
	for name, c := range map[string]struct {
		boot     string
		uptime   time.Duration
		anchored bool
	}{
		"restart":             {"a", 2 * time.Hour, true},
		"reboot":              {"b", 2 * time.Hour, false},
		"a restored snapshot": {"a", time.Minute, false},
	} {
		line := Timeline{Boot: "a"}
		line.Observe(sample(time.Hour, 0, 0), time.Hour, 0)
		line.Resume(c.boot, c.uptime, 0)
		if _, anchored := line.Now(c.uptime); anchored != c.anchored {
			t.Errorf("%s: anchored = %t", name, anchored)
		}
	}
}

func TestLocalKeepsPace(t *testing.T) {
	m := Local()
	before := m.Uptime()
	time.Sleep(10 * time.Millisecond)
	if passed := m.Uptime() - before; m.Boot == "" || passed < 10*time.Millisecond {
		t.Errorf("boot %q counted %v", m.Boot, passed)
	}
}
