package operation

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

// Message is all that decides whether something which has reached a node by any way belongs to a drill.
type Message struct {
	// Home is the cloudlet that its sender reached, and Received the time by that one's clock. A zero time is unknown.
	Home     string
	Received time.Time
	// NoDrill is its sender's own word that it is real.
	NoDrill bool
}

// OfReport takes a saved report.
func OfReport(r *report.Report) Message {
	return Message{r.Origin.ID.Producer, r.Origin.Latest, !r.Origin.Latest.IsZero() && r.SaysNoDrill()}
}

// OfCall takes a message as a cloudlet has read it. One that is held gets no time unless its disk has known of a drill.
func OfCall(producer string, c *call.Call) Message {
	m := Message{Home: cmp.Or(c.Origin.Producer, producer), NoDrill: c.Plight.Signs&plight.NoDrill != 0}
	if c.Seq != 0 || c.HeldInADrill {
		m.Received = c.Received
	}
	return m
}

// EndedDrillOf returns the drill that has ended, and that a message was surely part of. In doubt there is none, and the message is real.
func (l List) EndedDrillOf(m Message) (_ Operation, found bool) {
	for i := 1; i < len(l) && !m.Received.IsZero() && !m.NoDrill; i++ {
		drill, next := l[i-1], l[i]
		if drill.Drill && !m.Received.Before(drill.ID.Time()) && m.Received.Before(next.ID.Time().Add(-next.Drift)) {
			return drill, !slices.Contains(drill.Unwarned, m.Home)
		}
	}
	return Operation{}, false
}

// WasPlayed reports whether there is an EndedDrillOf.
func (l List) WasPlayed(m Message) bool {
	_, found := l.EndedDrillOf(m)
	return found
}

// WasRealBefore reports whether a message is real, and from before some operation.
func (l List) WasRealBefore(id ID, m Message) bool {
	return !m.Received.IsZero() && m.Received.Before(id.Time()) && !l.WasPlayed(m)
}

// Fate is what has become of the operation that a message is of.
type Fate int

// The fates.
const (
	// Real is that of the running operation, and of a real one that has ended.
	Real Fate = iota
	// Played is that of an ended drill, whether or not it is purged.
	Played
	// Purged is that of a real operation whose records are to be deleted. The message may have gone on to the next.
	Purged
)

// FateOf gives Real in doubt.
func (l List) FateOf(m Message) Fate {
	if l.WasPlayed(m) {
		return Played
	}
	i, found := l.Index(ID(m.Received.UnixMilli()))
	if !found {
		i--
	}
	if i >= 0 && l[i].IsPurged() {
		return Purged
	}
	return Real
}

// HeedsNoDrill reports whether a sender who says at some time that it is no drill has made a call by that: in a drill,
// and while a call from one may still be followed up. An unknown time may be any.
func (l List) HeedsNoDrill(t time.Time) bool { return len(l.DrillsAt(t)) > 0 }

// DrillsAt returns those that such a sender may mean.
func (l List) DrillsAt(t time.Time) (drills []Operation) {
	for i, o := range l {
		isLast := i == len(l)-1
		if o.Drill && (t.IsZero() || !t.Before(o.ID.Time()) && (isLast || t.Before(l[i+1].ID.Time().Add(call.FollowFor)))) {
			drills = append(drills, o)
		}
	}
	return drills
}
