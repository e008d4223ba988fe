package store

import (
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// uptimePause is the time between notes of the uptime, while reports wait for a stamp.
const uptimePause = 5 * time.Second

// arrival is a held report, with what it keeps when it enters the log.
type arrival struct {
	content []byte
	// at is when it came, as state.lived counts, unless it is not timed.
	at    time.Duration
	timed bool
}

func (a arrival) encode() []byte {
	var w wire.Writer
	w.Bool(a.timed)
	w.Int(int64(a.at))
	return append(w, a.content...)
}

// decodeArrival takes a payload that has passed its checksum.
func decodeArrival(payload []byte) arrival {
	in := wire.NewReader(payload)
	return arrival{timed: in.Bool(), at: time.Duration(in.Int()), content: in.Rest()}
}

// lived turns an uptime into a time that runs on through reboots, and stands still while the machine is off.
func (s *state) lived(uptime time.Duration) time.Duration { return s.EarlierUptime + uptime }

// uptimeAt returns the latest uptime at which a held report can have come. It is negative for one of long before this boot.
func (s *state) uptimeAt(a arrival, now time.Duration) time.Duration {
	if !a.timed {
		return now
	}
	return min(a.at-s.EarlierUptime, now)
}

// arriving returns content as it comes now, with its new origin.
func (s *Store) arriving(next *state, content []byte) (arrival, report.OriginID) {
	r, photos, _ := decodeContent(content) // It was encoded here.
	uptime := s.machine.Uptime()
	r.Origin = s.newOrigin()
	r.Origin.Earliest = next.Timeline.Passed().Time()
	if now, known := next.Timeline.Now(uptime); known {
		r.Origin.Earliest, r.Origin.Latest = now.Time(), max(now, next.Timeline.Floor).Time()
	}
	return arrival{content: encodeContent(&r, photos), at: next.lived(uptime), timed: true}, r.Origin.ID
}

// awaitsStamps reports whether the next boot would need to know how long this one lasted.
func (s *Store) awaitsStamps() bool {
	now := s.current.Load()
	return now != nil && s.role != copied && s.role != reader && (now.Held.count() > 0 || now.Timeline.Waiting(now.Head))
}

// noteUptime saves the uptime. That is no commit: it must not make the log look newer than its twin.
func (s *Store) noteUptime() {
	if s.unsettled || !s.awaitsStamps() || s.space.after(0) == cutsOnly {
		return
	}
	next := s.current.Load().state
	if s.save(&next, nil) == nil { // Otherwise the reports are only stamped later.
		s.publish(next)
	}
}
