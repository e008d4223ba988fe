package clock

import "time"

// batteryError allows for the whole seconds of a battery clock, in the two readings that are compared.
const batteryError = Stamp(2 * time.Second)

// Battery is what a timeline knows of the clock that runs on while its machine is off. That clock
// dates a boot that heard no hub only if it has kept the hub's pace, from before that boot until after it.
type Battery struct {
	// Booted is its reading at uptime 0 of this boot, or 0 if it may have been set since.
	Booted Stamp `json:"booted_ns,omitempty"`
	// Set means that a time service may have set it in this boot, before the hub was heard.
	Set bool `json:"set,omitempty"`
	// Read is its reading when the hub was last heard, and Hub the hub's time then.
	Read Stamp `json:"read_ns,omitempty"`
	Hub  Stamp `json:"hub_ns,omitempty"`
}

// ResumeOn is Resume, and reads the machine's battery clock at the first start of a boot.
func (t *Timeline) ResumeOn(m Machine, head uint64) (setBack time.Duration) {
	uptime, reading := m.Uptime(), m.Battery()
	rebooted := t.rebooted(m.Boot, uptime)
	setBack = t.Resume(m.Boot, uptime, head)
	// A clock that stood still, and has just been put right, would seem to have kept pace.
	if t.See(m); rebooted && reading != 0 && !t.Battery.Set {
		t.Battery.Booted = reading - Stamp(uptime)
	}
	return setBack
}

// See notes how far the machine's boot has come. It must precede each save of the timeline.
func (t *Timeline) See(m Machine) {
	t.Seen, t.Battery.Set = m.Uptime(), t.Anchor == nil && (t.Battery.Set || m.Synchronized())
}

// afterBoot returns what the next boot can rely on.
func (b Battery) afterBoot() Battery {
	if b.Set {
		return Battery{}
	}
	return Battery{Read: b.Read, Hub: b.Hub}
}

// CompareBattery notes how the battery clock stands to the hub's. The timeline must be anchored.
func (t *Timeline) CompareBattery(m Machine) {
	t.Battery.Read, t.Battery.Hub = m.Battery(), t.Anchor.At(m.Uptime())
}

// latestEnd returns when an unheard boot was last seen at the latest, if the battery clock can tell.
func (b Battery) latestEnd(boot Unheard, now Anchor) (Stamp, bool) {
	inHubTime := func(reading Stamp) Stamp { return reading - b.Read + b.Hub }
	slack := batteryError + Stamp(now.Error) + (now.Hub-b.Hub)/driftDivisor
	allRead := b.Read != 0 && boot.Booted != 0 && b.Booted != 0
	keptPace := Stamp(time.Duration(inHubTime(b.Booted)-now.At(0)).Abs()) <= slack
	cameLater := inHubTime(boot.Booted)+slack >= b.Hub
	// It may have lost one slack unnoticed, and made up another by running fast.
	return inHubTime(boot.Booted) + Stamp(boot.Seen) + 2*slack, allRead && keptPace && cameLater
}
