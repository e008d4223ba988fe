package carrier

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"crest/internal/cloudlet/store"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// denials keeps a sender's denial in the window for as long as the reports that it ends. Reports fade in the
// log's order, so when an older report enters the log after a denial, the denial is saved again behind it.
type denials struct {
	log   *store.Store
	rules func() *rules.Rules

	mu sync.Mutex
	// reader is of the vocabulary with that version.
	reader  *feature.Extractor
	version string
	// bySender has the last entry of each denial in the log after from, up to through. The log had hash there.
	bySender            map[string]map[report.OriginID]denial
	from, through, hash uint64
}

type denial struct {
	seq    uint64
	origin report.Origin
	// leans means that it may take its meaning from its sender's last message.
	leans bool
	// pin is its own, if it says what is over.
	pin *report.Location
	// over is what it ends, if it names no place.
	over *feature.Ending
}

// sameSpotM is how far apart two pins of one spot may lie.
const sameSpotM = 100

// isAt reports whether the denial's pin alone makes it speak of a report's spot.
func (no denial) isAt(r *report.Report) bool {
	return no.pin != nil && r.Location != nil && geo.FromDegrees(no.pin.Lat, no.pin.Lon).Distance(geo.FromDegrees(r.Location.Lat, r.Location.Lon)) <= sameSpotM
}

// newDenials reads reports by the rules.
func newDenials(log *store.Store, r func() *rules.Rules) *denials {
	return &denials{log: log, rules: r}
}

// follow sees to it that the reports at some seqs come before their senders' later denials. A second call adds nothing.
func (d *denials) follow(ctx context.Context, seqs []uint64) error {
	var late []store.Saved
	from := d.log.Head()
	for _, seq := range seqs {
		saved, err := d.log.Get(seq)
		if err != nil && !errors.Is(err, store.ErrNotFound) { // A drill may just have ended.
			return err
		}
		if r := &saved.Report; r.Precedes != 0 && r.Reporter != "" && !r.CountedElsewhere {
			late, from = append(late, saved), min(from, r.Precedes-1)
		}
	}
	if len(late) == 0 {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.readFrom(ctx, from); err != nil {
		return err
	}
	var overtaken []uint64
	said := sync.OnceValues(func() (map[string][]store.Saved, error) { return d.saidBy(ctx, late, from) })
	for _, saved := range late {
		r, theirs := &saved.Report, d.bySender[saved.Report.Reporter]
		if _, isDenial := theirs[r.Origin.ID]; isDenial {
			continue
		}
		for _, no := range theirs {
			if saidLater := no.origin.Latest.IsZero() || no.origin.Compare(r.Origin) > 0; !saidLater || no.seq > saved.Seq {
				continue
			}
			if no.leans && !no.isAt(r) {
				others, err := said()
				if err != nil {
					return err
				}
				// Without the message that it speaks of, it would end this report in that one's place.
				if meant, ends := d.lastBetween(others[r.Reporter], r, no); ends {
					overtaken = append(overtaken, meant)
				} else if meant != 0 {
					continue
				}
			}
			overtaken = append(overtaken, no.seq)
		}
	}
	slices.Sort(overtaken)
	return d.log.Renew(ctx, slices.Compact(overtaken))
}

// lastBetween returns the seq of the sender's last report of trouble between a late one and a denial, or zero.
// ends is true if the denial surely ends that report, which can then be saved again without counting.
func (d *denials) lastBetween(said []store.Saved, late *report.Report, no denial) (seq uint64, ends bool) {
	last := late.Origin
	for _, saved := range said {
		other := &saved.Report
		if other.Origin.ID == late.Origin.ID || other.Origin.Compare(last) < 0 || other.Origin.Compare(no.origin) >= 0 {
			continue
		}
		if f := d.reader.Extract(other, nil); f.Stance == feature.Happening {
			seq, last = saved.Seq, other.Origin
			ends = no.over != nil && no.over.Ends(f.Trouble()) && (no.pin == nil || no.isAt(other))
		}
	}
	return seq, ends
}

// saidBy returns the messages after a seq of the senders of some reports.
func (d *denials) saidBy(ctx context.Context, some []store.Saved, after uint64) (map[string][]store.Saved, error) {
	said := map[string][]store.Saved{}
	for _, saved := range some {
		said[saved.Report.Reporter] = nil
	}
	return said, d.log.Scan(after, d.log.Head(), func(saved store.Saved) error {
		if theirs, wanted := said[saved.Report.Reporter]; wanted {
			said[saved.Report.Reporter] = append(theirs, saved)
		}
		return ctx.Err()
	})
}

// readFrom has bySender cover the log from a seq on.
func (d *denials) readFrom(ctx context.Context, from uint64) error {
	if words := d.rules().Vocabulary(); words.Version != d.version {
		d.reader, d.version, d.bySender = feature.ExtractorOf(words), words.Version, nil
	}
	if hash, err := d.log.Hash(d.through); d.bySender == nil || err != nil || hash != d.hash {
		d.bySender, d.from, d.through = map[string]map[report.OriginID]denial{}, from, from
	}
	head := d.log.Head()
	hash, err := d.log.Hash(head)
	if err = cmp.Or(err, d.read(ctx, from, d.from), d.read(ctx, d.through, head)); err == nil {
		d.from, d.through, d.hash = min(from, d.from), head, hash
	}
	return err
}

func (d *denials) read(ctx context.Context, after, through uint64) error {
	for ; after < through; after += readAtOnce {
		var some []store.Saved
		err := d.log.Scan(after, min(after+readAtOnce, through), func(saved store.Saved) error {
			if r := &saved.Report; r.Reporter != "" && !r.Replaced && !r.Withdraws && !r.CountedElsewhere {
				some = append(some, saved)
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		read := parallel.Map(some, func(saved store.Saved) feature.Features { return d.reader.Extract(&saved.Report, nil) })
		for i, saved := range some {
			if read[i].Stance == feature.Disputing {
				d.note(saved, &read[i])
			}
		}
	}
	return nil
}

func (d *denials) note(saved store.Saved, f *feature.Features) {
	r := &saved.Report
	if d.bySender[r.Reporter] == nil {
		d.bySender[r.Reporter] = map[report.OriginID]denial{}
	}
	theirs := d.bySender[r.Reporter]
	namesItsTarget := r.CorrectsID != "" || !r.CorrectsOrigin.IsZero()
	no := denial{seq: max(saved.Seq, theirs[r.Origin.ID].seq), origin: r.Origin, leans: !namesItsTarget && (len(f.Phrases) == 0 || f.Over.Sweeps())}
	if !f.Over.Sweeps() {
		no.pin = r.Location
	}
	if len(f.Phrases) == 0 {
		no.over = f.Over
	}
	theirs[r.Origin.ID] = no
}
