package rules

import (
	"fmt"
	"time"
)

// WindowAll as Settings.Window counts every saved report, unfaded.
const WindowAll = 0

// The limits of the settings.
const (
	MinEpoch = time.Second
	MaxEpoch = 366 * 24 * time.Hour
	// MaxWindow is a week of five-minute epochs.
	MaxWindow = 2016
	MaxK      = 10_000

	maxEvidencePerEvent = 1_000_000
	maxSceneM           = 20_000
	maxSiteM            = 5_000
)

// Settings are the numbers that shape a ranking.
type Settings struct {
	// EpochMs is the length of an epoch.
	EpochMs int64 `json:"epoch_ms" yaml:"-"`
	// Window is how many epochs a report counts for, or WindowAll.
	Window int `json:"window" yaml:"-"`
	// K is the length of a ranking.
	K int `json:"k" yaml:"-"`

	// EvidencePerEvent is how many reports are sampled from an event as heavy
	// as the last one ranked. Zero makes every report evidence.
	EvidencePerEvent uint64 `json:"evidence_per_event" yaml:"evidence_per_event"`
	// SceneM is how far from a compact event its pinned reports usually fall.
	SceneM int64 `json:"scene_m" yaml:"scene_m"`
	// SiteM is how near its cloudlet a pin must be to count as the sender's
	// position at the shelter, and not the event's.
	SiteM int64 `json:"site_m" yaml:"site_m"`

	// Drill marks everything as an exercise. It is never unset, since actors' reports and calls stay in the cluster.
	Drill bool `json:"drill,omitempty" yaml:"-"`

	// FleetLead is set only by Rules.Timing.
	FleetLead time.Duration `json:"-" yaml:"-"`
}

// The lead leaves time for evidence to go up and a catalog to come down a slow, lossy link
// before the epoch ends. Both grow with the ranking, by about 8 KB for each hundred events.
// A cloudlet must also count its window under the new catalog, which takes seconds for a long one.
const (
	usualLead, leadPerHundred = 10 * time.Second, 2 * time.Second
	longWindow, leadToCount   = 12 * time.Hour, 20 * time.Second
)

// Epoch returns the length of an epoch.
func (s Settings) Epoch() time.Duration { return time.Duration(s.EpochMs) * time.Millisecond }

// EpochOf returns the epoch that holds t. Epoch n starts at n epoch lengths of
// Unix time, and holds that instant but not its end.
func (s Settings) EpochOf(t time.Time) int64 { return t.UnixMilli() / s.EpochMs }

// End returns when an epoch ends.
func (s Settings) End(epoch int64) time.Time { return time.UnixMilli((epoch + 1) * s.EpochMs).UTC() }

// LearnAt returns the time of an epoch's learning cut.
func (s Settings) LearnAt(epoch int64) time.Time { return s.End(epoch).Add(-s.Lead()) }

// LearnAgainAt returns the time of an epoch's second learning cut, and whether the lead is long enough to have one.
func (s Settings) LearnAgainAt(epoch int64) (at time.Time, hasOne bool) {
	const shortestLead, timeToSpread = 40 * time.Second, 15 * time.Second
	return s.End(epoch).Add(-max(s.Lead()/4, timeToSpread)).Truncate(time.Millisecond), s.Lead() >= shortestLead
}

// OldestOwed returns the oldest missed epoch that is still published once the given one
// is due: a day's worth of five-minute epochs, and at least half an hour's.
func (s Settings) OldestOwed(epoch int64) int64 {
	const epochs, atLeast = 288, 30 * time.Minute
	return epoch - max(epochs, int64(atLeast/s.Epoch()))
}

// Lead returns how long before each epoch's end its learning cut comes.
func (s Settings) Lead() time.Duration {
	lead := usualLead + s.FleetLead + time.Duration(s.K/100)*leadPerHundred
	if s.Window == WindowAll || int64(s.Window)*s.EpochMs > longWindow.Milliseconds() {
		lead += leadToCount
	}
	return min(lead, s.Epoch()*2/5).Truncate(time.Millisecond)
}

func (s Settings) validate() error {
	switch {
	case s.EpochMs < MinEpoch.Milliseconds() || s.EpochMs > MaxEpoch.Milliseconds():
		return fmt.Errorf("the epoch is %d ms: use %v to %v, such as 5m", s.EpochMs, MinEpoch, MaxEpoch)
	case s.Window < 0 || s.Window > MaxWindow:
		return badWindow(fmt.Sprint(s.Window))
	case s.K < 1 || s.K > MaxK:
		return fmt.Errorf("k is %d: use 1 to %d", s.K, MaxK)
	case s.EvidencePerEvent > maxEvidencePerEvent:
		return fmt.Errorf("evidence_per_event is %d: use at most %d, or 0 for every report", s.EvidencePerEvent, maxEvidencePerEvent)
	case s.SceneM < 1 || s.SceneM > maxSceneM:
		return fmt.Errorf("scene_m is %d: use 1 to %d metres", s.SceneM, maxSceneM)
	case s.SiteM < 0 || s.SiteM > maxSiteM:
		return fmt.Errorf("site_m is %d: use 0 to %d metres", s.SiteM, maxSiteM)
	}
	return nil
}

func badWindow(window string) error {
	return fmt.Errorf("the window is %q: use a number of epochs from 1 to %d, or all", window, MaxWindow)
}
