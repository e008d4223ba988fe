package carrier

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"crest/internal/cloudlet/store"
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
		if err != nil {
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
	for _, saved := range late {
		r, theirs := &saved.Report, d.bySender[saved.Report.Reporter]
		if _, isDenial := theirs[r.Origin.ID]; isDenial {
			continue
		}
		for _, no := range theirs {
			if saidLater := no.origin.Latest.IsZero() || no.origin.Compare(r.Origin) > 0; saidLater && no.seq < saved.Seq {
				overtaken = append(overtaken, no.seq)
			}
		}
	}
	slices.Sort(overtaken)
	return d.log.Renew(ctx, slices.Compact(overtaken))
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
		denies := parallel.Map(some, func(saved store.Saved) bool { return d.reader.Extract(&saved.Report, nil).Stance == feature.Disputing })
		for i, saved := range some {
			if denies[i] {
				d.note(saved)
			}
		}
	}
	return nil
}

func (d *denials) note(saved store.Saved) {
	r := &saved.Report
	if d.bySender[r.Reporter] == nil {
		d.bySender[r.Reporter] = map[report.OriginID]denial{}
	}
	theirs := d.bySender[r.Reporter]
	theirs[r.Origin.ID] = denial{max(saved.Seq, theirs[r.Origin.ID].seq), r.Origin}
}
