package clock

import (
	"slices"
	"time"
)

const (
	// Slack is how far the anchor in use may stray from the saved one.
	Slack = 25 * time.Millisecond
	// MaxLead is how far ahead of the hub's clock a cut may be promised.
	MaxLead = time.Second
	// tolerance is how late a report may be stamped before the cuts that then
	// lack it count as wrong.
	tolerance = Stamp(time.Second)
	// longestStandstill is how long stamps wait for a clock that was set back.
	longestStandstill = Stamp(time.Hour)
)

// Reading is the time kept with a report: its Stamp if the timeline was anchored
// when it was saved, and otherwise the machine's uptime.
type Reading int64

// Timeline places a log's reports in the hub's time. A copy is independent of
// the original, so a change can be tried and dropped if it cannot be saved.
type Timeline struct {
	// Boot is the machine's boot, in which the log was first opened at uptime Opened.
	Boot   string        `json:"boot"`
	Opened time.Duration `json:"opened_ns"`
	// Seen is the uptime at which the timeline was last saved, or 0 if that is not known.
	Seen time.Duration `json:"seen_ns,omitempty"`
	// Anchor is nil until the hub has been heard in this boot.
	Anchor  *Anchor `json:"anchor,omitempty"`
	Battery Battery `json:"battery,omitzero"`

	// Floor is the lowest stamp that a report can still get, so every cut up to it is final.
	Floor Stamp `json:"floor_ns"`
	// Promised is a cut up to which Floor may rise without being saved again.
	Promised Stamp `json:"promised_ns"`

	// Stamped is the last report that has a stamp. Later ones wait for an anchor.
	Stamped uint64 `json:"stamped"`
	// Inherited is the last report of earlier boots.
	Inherited uint64 `json:"inherited"`
	// Last is the reading of the newest report of this boot that waits for an anchor.
	Last    Reading   `json:"last_ns,omitempty"`
	Unheard []Unheard `json:"unheard,omitempty"`

	Spans []Span `json:"spans,omitempty"`
	Gaps  []Gap  `json:"gaps,omitempty"`
	Caps  []Cap  `json:"caps,omitempty"`
	Leaps []Leap `json:"leaps,omitempty"`
}

// Cap lowers to At any later stamp of the reports up to Through.
type Cap struct {
	Through uint64 `json:"through"`
	At      Stamp  `json:"at_ns"`
}

// Span stamps the reports after After up to Through, whose readings are uptimes.
type Span struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	Anchor  Anchor `json:"anchor"`
	Min     Stamp  `json:"min_ns"`
	Max     Stamp  `json:"max_ns"`
	// CountsFrom is the stamp of them all if their times are only upper bounds: the end of their gap.
	CountsFrom Stamp `json:"counts_from_ns,omitempty"`
}

// Gap holds the cuts after After up to Through, which may lack reports that
// were saved before them.
type Gap struct {
	After   Stamp `json:"after_ns"`
	Through Stamp `json:"through_ns"`
}

// Resume continues a saved timeline whose log ends at head. It raises Floor
// over every cut that can have been given out since the timeline was saved.
// It returns by how much a reboot has set the uptime back.
func (t *Timeline) Resume(boot string, uptime time.Duration, head uint64) (setBack time.Duration) {
	if t.rebooted(boot, uptime) {
		t.endBoot(head)
		setBack = t.Seen - uptime
		t.Boot, t.Opened, t.Seen, t.Anchor, t.Inherited = boot, uptime, uptime, nil, head
	}
	reached := t.Promised
	if now, ok := t.Now(uptime); ok {
		reached = min(reached, now+Stamp(Slack))
	}
	t.Floor = max(t.Floor, reached)
	return setBack
}

func (t *Timeline) rebooted(boot string, uptime time.Duration) bool {
	// A machine restored from a snapshot keeps its boot, but its uptime goes back.
	rewound := uptime < max(t.Opened, t.Seen) || t.Anchor != nil && uptime < t.Anchor.Uptime
	return boot != t.Boot || rewound
}

// Now returns the hub's time at an uptime, if the timeline is anchored.
func (t *Timeline) Now(uptime time.Duration) (Stamp, bool) {
	if t.Anchor == nil {
		return 0, false
	}
	return t.Anchor.At(uptime), true
}

// Append returns the reading for the new reports up to head, saved at an uptime.
func (t *Timeline) Append(uptime time.Duration, head uint64) Reading {
	now, ok := t.Now(uptime)
	if !ok {
		t.Last = Reading(uptime)
		return t.Last
	}
	t.Stamped = head
	return Reading(t.advance(now))
}

// Recover is Append for a report that has its reading already.
func (t *Timeline) Recover(r Reading, head uint64) {
	if t.Anchor == nil {
		t.Last, t.Seen = r, max(t.Seen, time.Duration(r))
	} else {
		t.Stamped, t.Floor = head, max(t.Floor, Stamp(r))
	}
}

// AppendHeld is Append for reports that have waited outside the log since an earlier uptime.
// They are stamped with that, but pass no report and no final cut.
func (t *Timeline) AppendHeld(arrived, uptime time.Duration, head uint64) Reading {
	if t.Anchor == nil {
		if followsOne := head-1 > max(t.Stamped, t.Inherited); !followsOne || t.Last < Reading(arrived) {
			t.Last = Reading(arrived)
		}
		return t.Last
	}
	t.Stamped = head
	return Reading(t.advance(max(t.Anchor.At(arrived), min(t.Floor, t.Anchor.At(uptime)))))
}

// Observe takes a sample of the hub's clock. The first of a boot stamps the
// reports up to head that were waiting for it; uptime is the present one.
func (t *Timeline) Observe(sample Anchor, uptime time.Duration, head uint64) {
	if t.Anchor != nil && !t.Anchor.yieldsTo(sample) {
		return
	}
	t.noteLeap(sample)
	t.Anchor = &sample
	opened := sample.At(t.Opened)
	if t.Stamped < t.Inherited {
		// A boot that never heard the hub can have come at any time after the floor and before this boot.
		t.addGap(t.Floor, opened)
		t.stampUnheard(opened)
	}
	if t.Stamped < head {
		t.noteSetBack(opened)
		t.stampBy(head, sample, sample.At(uptime))
	}
	t.fold()
}

// StampOf returns the stamp of report seq, which must be at most Stamped.
func (t *Timeline) StampOf(seq uint64, r Reading) Stamp {
	stamp, countsFrom := t.times(seq, r)
	return max(stamp, countsFrom)
}

// SavedBy is StampOf, but for a report of a boot that never heard the hub it is when that was saved at the latest.
func (t *Timeline) SavedBy(seq uint64, r Reading) Stamp {
	stamp, _ := t.times(seq, r)
	return stamp
}

func (t *Timeline) times(seq uint64, r Reading) (stamp, countsFrom Stamp) {
	stamp = Stamp(r)
	for _, s := range t.Spans {
		if s.After < seq && seq <= s.Through {
			stamp, countsFrom = min(max(s.Anchor.At(time.Duration(r)), s.Min), s.Max), s.CountsFrom
		}
	}
	for _, c := range t.Caps {
		if seq <= c.Through {
			stamp, countsFrom = min(stamp, c.At), min(countsFrom, c.At)
		}
	}
	return stamp, countsFrom
}

// Stranded reports whether Floor is too far ahead of the hub's time to wait for.
func (t *Timeline) Stranded(uptime time.Duration) bool {
	now, ok := t.Now(uptime)
	return ok && max(t.Floor, t.Promised) > now+longestStandstill
}

// Recall takes back every stamp and cut after now. Report sound, with the given
// stamp, is the last one before now. Those after it were saved at some time since.
func (t *Timeline) Recall(now Stamp, sound uint64, stamp Stamp) {
	gaps := t.Gaps
	t.Floor, t.Promised, t.Gaps = now, now, nil
	for _, g := range gaps {
		t.addGap(g.After, min(g.Through, now))
	}
	if sound < t.Stamped {
		t.Caps = append(slices.Clip(t.Caps), Cap{t.Stamped, now})
		t.addGap(stamp, now)
	}
}

// Trim forgets the reports after head, whose seqs will go to others.
func (t *Timeline) Trim(head uint64) {
	t.Stamped, t.Inherited = min(t.Stamped, head), min(t.Inherited, head)
	t.Spans, t.Caps, t.Unheard = slices.Clone(t.Spans), slices.Clone(t.Caps), slices.Clone(t.Unheard)
	for i, boot := range t.Unheard {
		t.Unheard[i].After, t.Unheard[i].Through = min(boot.After, head), min(boot.Through, head)
	}
	for i := range t.Spans {
		t.Spans[i].Through = min(t.Spans[i].Through, head)
	}
	for i := range t.Caps {
		t.Caps[i].Through = min(t.Caps[i].Through, head)
	}
}

// Placed reports whether a cut is known to hold the reports saved before it.
func (t *Timeline) Placed(cut Stamp) bool {
	return !slices.ContainsFunc(t.Gaps, func(g Gap) bool { return g.After < cut && cut <= g.Through })
}

// LastPlaced turns the end of an epoch that is not placed into the last one before it
// that is. The reports between then take their age from the next epoch that is
// placed, which is the first that can count them. Any other time is left as it is.
func (t *Timeline) LastPlaced(cut Stamp, epoch time.Duration) Stamp {
	for cut%Stamp(epoch) == 0 {
		i := slices.IndexFunc(t.Gaps, func(g Gap) bool { return g.After < cut && cut <= g.Through })
		if i < 0 {
			break
		}
		cut = t.Gaps[i].After - t.Gaps[i].After%Stamp(epoch)
	}
	return cut
}

// advance returns the stamp for a report saved now.
func (t *Timeline) advance(now Stamp) Stamp {
	t.noteSetBack(now)
	t.Floor = max(t.Floor, now)
	return t.Floor
}

// noteSetBack must come before a report of now is stamped. After the hub's clock was
// corrected backwards its stamp is later than now, and the cuts between lack it.
func (t *Timeline) noteSetBack(now Stamp) {
	if t.Floor > now+tolerance {
		t.addGap(now, t.Floor)
	}
}

func (t *Timeline) addGap(after, through Stamp) {
	covers := func(g Gap) bool { return g.After <= after && through <= g.Through }
	if after < through && !slices.ContainsFunc(t.Gaps, covers) {
		t.Gaps = append(slices.Clip(t.Gaps), Gap{after, through})
	}
}
