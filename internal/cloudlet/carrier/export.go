// Package carrier is a cloudlet's part in carrying reports by hand. It writes the log out as lines, takes such
// lines in with their origins, and tells the hub which copies it holds. Package custody says how those count.
package carrier

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"crest/internal/cloudlet/ranked"
	"crest/internal/cloudlet/replies"
	"crest/internal/cloudlet/store"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
	"crest/internal/workload"
)

// Line is a report in an export. It is a line of a workload too.
type Line struct {
	workload.Line
	// Photos name the copies of its photos, if those were made, and Digests the photos themselves.
	Photos  []string       `json:"photos,omitempty"`
	Digests []store.Digest `json:"photo_sha256,omitempty"`
	// Previews has those of some Digests, by their place, in a line that a hub passes on.
	Previews map[int][]byte `json:"previews,omitempty"`
	// RecordHash names a report that has no id, and was saved before there were origins.
	RecordHash string `json:"record_hash,omitempty"`
	// HereAt is the cloudlet's site, if the report puts its event there.
	HereAt *report.Site `json:"here_at,omitempty"`
	// Lapsed means that a ranking has counted it, and that it has left the window.
	Lapsed bool `json:"lapsed,omitempty"`
	// Seen means that a commander has acted on it as a call, so the hubs have had it.
	Seen bool `json:"seen,omitempty"`
}

// ErrDamaged ends an export that has all but some damaged reports.
var ErrDamaged = errors.New("some reports are damaged, and only those are left out; check the disk")

// Export calls each with the log's reports, and then the held ones. The rules, unless nil, give the window,
// and the cloudlet's site if its log lacks that. It fails if the log is rewritten meanwhile.
func Export(ctx context.Context, log *store.Store, r *rules.Rules, each func(*Line) error) error {
	_, rewritten := log.Mode()
	e := newExporter(log, r)
	// The held reports are read first, so that one which enters the log meanwhile is written twice rather than never.
	var held, waiting []exported
	heldErr := log.EachHeld(func(saved store.Saved, photos []store.Digest) error {
		held = append(held, exported{saved, photos})
		return nil
	})
	write := func(reports []exported) error {
		for _, line := range parallel.Map(reports, e.line) {
			if err := each(line); err != nil {
				return err
			}
		}
		return nil
	}
	var damage error
	err := store.ScanPastDamage(log, 0, log.Head(), func(saved store.Saved) (err error) {
		var photos []store.Digest
		if saved.Photos > 0 {
			photos, err = log.Digests(saved.Seq)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if waiting = append(waiting, exported{saved, photos}); len(waiting) == readAtOnce {
			err, waiting = write(waiting), waiting[:0]
		}
		return err
	}, func(uint64) { damage = ErrDamaged })
	if err = cmp.Or(write(waiting), err); err == nil {
		err = write(held)
	}
	select {
	case <-rewritten:
		return errRewritten
	default:
		return cmp.Or(err, heldErr, damage)
	}
}

// readAtOnce is how many reports are taken from the log, and then read on all cores.
const readAtOnce = 1024

type exported struct {
	store.Saved
	photos []store.Digest
}

type exporter struct {
	producer string
	// began stands in for the stamps that a cloudlet lacks until it has heard a hub.
	began  time.Time
	site   *report.Site
	reader *feature.Extractor
	// ranked holds the reports that are known to have counted. Those from before windowStart have surely left the window.
	ranked      ranked.Runs
	windowStart time.Time
	settings    rules.Settings
	// unconfirmed gives the log's hash at the cuts of the epochs that a ranking may have counted unheard.
	unconfirmed map[int64]uint64
	offers      []ranked.Offer
	replies     *replies.Box
}

func newExporter(log *store.Store, r *rules.Rules) *exporter {
	e := &exporter{producer: log.Producer(), began: time.Now().UTC().Truncate(time.Millisecond), ranked: ranked.Load(log.Dir(), log), replies: replies.Open(log.Dir())}
	if r == nil {
		return e
	}
	e.site, e.reader, e.settings = (*report.Site)(r.Site(e.producer)), feature.NewExtractor(r), r.Settings
	now, known := log.Now()
	if !known {
		newest, _ := log.Get(log.Head()) // Without a stamp, nothing has lapsed.
		now = newest.Received
	}
	if s := r.Settings; s.Window != rules.WindowAll && !now.IsZero() {
		e.windowStart = s.End(s.EpochOf(now) - int64(s.Window))
		e.findUnconfirmed(log)
	}
	return e
}

// unconfirmedEpochs is how many epochs with reports a cloudlet may answer for before it hears that the first was ranked.
const unconfirmedEpochs = 3

func (e *exporter) findUnconfirmed(log *store.Store) {
	e.unconfirmed, e.offers = map[int64]uint64{}, ranked.Offers(log.Dir(), log)
	cuts := map[int64]uint64{}
	_ = log.Scan(e.ranked.Last(), log.Head(), func(saved store.Saved) error { // A wrong cut has a hash that no ranking has.
		epoch := e.settings.EpochOf(saved.Received)
		if saved.Received.IsZero() || cuts[epoch] == 0 && len(cuts) == unconfirmedEpochs {
			return io.EOF
		}
		cuts[epoch] = saved.Seq
		return nil
	})
	for epoch, cut := range cuts {
		e.unconfirmed[epoch], _ = log.Hash(cut) // Without a hash, the epoch's reports count again.
	}
}

// cutsThatMayCount returns the hashes of the cuts at which a ranking may have given a report of an epoch half its value.
func (e *exporter) cutsThatMayCount(seq uint64, epoch int64) (hashes report.Hashes) {
	add := func(hash uint64) {
		if hash != 0 && !slices.Contains(hashes, hash) {
			hashes = append(hashes, hash)
		}
	}
	for _, o := range e.offers {
		if age := o.Epoch - epoch; seq <= o.Cut && age >= 0 && age <= int64(e.settings.Window/2) {
			add(o.Hash)
		}
	}
	add(e.unconfirmed[epoch])
	return hashes
}

func (e *exporter) hasFaded(saved store.Saved) bool {
	return !saved.Received.IsZero() && saved.Received.Before(e.windowStart)
}

func (e *exporter) line(saved exported) *Line {
	line := &Line{Digests: saved.photos, Line: workload.Line{
		Report: saved.Report, Producer: e.producer, Received: saved.Received.UTC(), PhotoCount: saved.Photos, Seq: saved.Seq,
	}}
	line.Seen = e.replies.StatusOf(line.Origin.ID, nil).Seen
	line.CountedElsewhere = line.CountedElsewhere || saved.IsKept // It is here only for its call.
	line.Format = 0                                               // It only serves retries at this cloudlet.
	if saved.Received.IsZero() {
		line.Received = e.began
	}
	// That a cut has passed over a copy does not show that it has counted.
	if !line.CarriedTo(e.producer) {
		line.Origin.Site = cmp.Or(line.Origin.Site, e.site)
		cameBack := !line.LapsesAt.IsZero() && line.LapsesIf == 0
		if s := e.settings; !cameBack && !saved.Received.IsZero() && !e.windowStart.IsZero() {
			epoch := s.EpochOf(saved.Received)
			if lapsesAt := s.End(epoch + int64(s.Window) - 1).UTC(); e.ranked.Has(saved.Seq) {
				line.Lapsed, line.LapsesAt, line.LapsesIf, line.LapsesIfLater = e.hasFaded(saved.Saved), lapsesAt, 0, nil
			} else if hashes := e.cutsThatMayCount(saved.Seq, epoch); len(hashes) > 0 {
				line.LapsesAt, line.LapsesIf, line.LapsesIfLater = lapsesAt, hashes[0], hashes[1:]
			}
		}
	}
	if site := (*geo.Point)(line.Origin.Site); site != nil && e.reader != nil {
		if f := e.reader.Extract(&line.Report, site); f.Meant && f.Place == *site {
			line.HereAt = line.Origin.Site
		}
	}
	if line.ID == "" && saved.Hash != 0 {
		line.RecordHash = strings.TrimPrefix(saved.Identity(), "~")
	}
	return line
}
