package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"crest/internal/cloudlet/clock"
	"crest/internal/model/report"
)

// A report that enters the log as it comes is stored without times, since the timeline gives those, also after
// the event. Any other is stored with its Earliest, which is unbounded if nothing is known.
var unbounded = clock.Stamp(0).Time()

// WithProducer gives the cloudlet's ID, for the origins of its reports. A log remembers it.
func WithProducer(id string) Option { return func(s *Store) { s.producer = id } }

// Producer returns the ID of the log's cloudlet, or "" if it was never given.
func (s *Store) Producer() string { return cmp.Or(s.producer, s.current.Load().Producer) }

// newOrigin never gives one twice, even if a commit fails. It belongs to the writer.
func (s *Store) newOrigin() report.Origin {
	now := s.current.Load()
	s.counter = max(cmp.Or(s.counter, now.Reach+now.Held.count()), now.Counter) + 1
	return report.Origin{ID: report.OriginID{Producer: s.Producer(), Boot: s.boot, Counter: s.counter}, Site: s.Site()}
}

// view reads records as one state of their log knows them.
type view struct {
	*state
	producer string
	// site is where the cloudlet stands now.
	site *report.Site
}

func (s *Store) view() view { return view{&s.current.Load().state, s.Producer(), s.Site()} }

// identify adds this cloudlet to an origin that names none.
func (v view) identify(id report.OriginID) report.OriginID {
	if id.IsZero() {
		return report.OriginID{}
	}
	id.Producer = cmp.Or(id.Producer, v.producer)
	return id
}

// saved reads a record that is no void.
func (v view) saved(seq uint64, r record) (Saved, error) {
	content, photos, err := decodeContent(r.content)
	if err != nil {
		return Saved{}, logTable.missing(seq)
	}
	saved, t := Saved{Seq: seq, Report: content, Photos: len(photos)}, &v.Timeline
	origin := &saved.Report.Origin
	if asMigrated(&content) {
		saved.Hash = r.hash
	}
	if !content.CarriedTo(v.producer) {
		origin.Site = cmp.Or(origin.Site, v.Sites.at(seq))
	}
	earliest, latest := t.Bounds(seq, r.reading)
	if origin.Earliest.IsZero() {
		origin.Earliest = earliest.Time().UTC()
	}
	if origin.Latest.IsZero() && latest != 0 {
		origin.Latest = latest.Time().UTC()
	}
	v.complete(&saved.Report)
	if seq <= t.Stamped {
		saved.Received = t.StampOf(seq, r.reading).Time()
	}
	if seq <= t.Stamped && t.OnlyBounds(seq) {
		saved.SavedBy = latest.Time()
	}
	return saved, nil
}

// complete adds to a report, held or not, what its origin implies.
func (v view) complete(r *report.Report) {
	r.Origin.ID, r.CorrectsOrigin = v.identify(r.Origin.ID), v.identify(r.CorrectsOrigin)
	if r.Origin.Earliest.Equal(unbounded) {
		r.Origin.Earliest = time.Time{}
	}
	if r.FormerSite = r.Origin.Site; !r.CarriedTo(v.producer) {
		r.FormerSite = v.Sites.named(r.Origin.Site, v.site)
	}
}

// unnumbered returns a report from a log as any log can take it: without what rests on seqs.
func unnumbered(r report.Report) *report.Report {
	r.Corrects, r.Precedes, r.Replaced, r.PhotosOnly, r.Again = 0, 0, false, false, false
	if r.Origin.Earliest.IsZero() {
		r.Origin.Earliest = unbounded
	}
	return &r
}

// unnumber returns a record that must give up its seq, since its log parted from another at the seq parting. It keeps
// its place among the reports that both have. If no clock tells, it will come before the other log's own if first, and else after them.
func (v view) unnumber(seq uint64, r record, parting uint64, first bool) arrival {
	v.producer = v.Producer
	saved, _ := v.saved(seq, r) // It has passed its checksum.
	moving := unnumbered(saved.Report)
	if cameLate := saved.Report.Precedes != 0; cameLate {
		moving.Precedes = min(saved.Report.Precedes, parting)
	} else if first || !moving.Origin.Latest.IsZero() {
		moving.Precedes = parting
	}
	return arrival{content: encodeContent(moving, r.photos())}
}

// FindOrigin returns the report in the log that has an origin, or ErrNotFound.
func (s *Store) FindOrigin(id report.OriginID) (Saved, error) {
	began := s.term.Load()
	saved, err := (&numbering{Store: s}).byOrigin(id)
	if saved.Seq == 0 && err == nil {
		err = fmt.Errorf("report %s is %w", id, ErrNotFound)
	}
	if began.mode != Numbering || began != s.term.Load() {
		return Saved{}, ErrPaused
	}
	return saved, err
}

// placeOf returns the seq before which a report belongs, by its Latest. The times of the log's reports
// may be only upper bounds, so it stays behind those that its Precedes knows to be older.
func (s *Store) placeOf(r *report.Report) (uint64, error) {
	last, err := s.position(&s.current.Load().Timeline, clock.StampOf(r.Origin.Latest)+1, (*clock.Timeline).SavedBy)
	if errors.Is(err, ErrNoClock) {
		err = nil
	}
	return max(last+1, r.Precedes), err
}
