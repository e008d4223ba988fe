package clock

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

// The model is each report's true time. Between two boots that hear a hub lie some that do not.
func TestABatteryClockDatesNoReportTooEarlyAndASoundOneDatesItClosely(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now, line, sound := Stamp(1e18), Timeline{}, true
		battery := now + Stamp(rapid.Int64Range(-1e16, 1e16).Draw(t, "offset"))
		drift := Stamp(rapid.IntRange(-90, 90).Draw(t, "parts in a million"))
		pass := func() Stamp {
			span := Stamp(rapid.Int64Range(1e9, 1e14).Draw(t, "span"))
			now, battery = now+span, battery+span+span/1e6*drift
			return span
		}
		var saved []Stamp
		var readings []Reading
		began, boots := now, rapid.IntRange(3, 6).Draw(t, "boots")
		for boot := range boots {
			off, set := pass(), rapid.IntRange(0, 7).Draw(t, "set by a time service") == 5
			switch rapid.IntRange(0, 9).Draw(t, "while it was off") {
			case 5:
				battery, sound = battery-off, false
			case 6:
				battery, sound = Stamp(time.Second), false
			}
			if set {
				battery, sound = now, false
			}
			booted := now
			m := Machine{
				fmt.Sprint(boot), func() time.Duration { return time.Duration(now - booted) },
				func() Stamp { return battery - battery%Stamp(time.Second) }, func() bool { return set },
			}
			pass()
			line.ResumeOn(m, uint64(len(saved)))
			if pass(); boot == 0 || boot == boots-1 {
				line.Observe(Anchor{Hub: now, Uptime: m.Uptime()}, m.Uptime(), uint64(len(saved)))
				line.CompareBattery(m)
			} else {
				saved, readings = append(saved, now), append(readings, line.Append(m.Uptime(), uint64(len(saved)+1)))
			}
			if boot > 0 && rapid.IntRange(0, 7).Draw(t, "set while it ran") == 5 {
				battery, set, sound = now, true, false
			}
			line.See(m)
		}
		for i, at := range saved {
			if late := line.SavedBy(uint64(i+1), readings[i]) - at; late < 0 || sound && late > 3*(batteryError+(now-began)/driftDivisor) {
				t.Fatalf("report %d is dated %v late; the clock is sound: %t", i+1, time.Duration(late), sound)
			}
		}
	})
}
