package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"time"

	"crest/internal/base/table"
	"crest/internal/model/reportfile"
	"crest/internal/workload"
)

// onlyCloudlet takes the rows that name no producer, if there is no fleet.
const onlyCloudlet = "file"

// Recording is a file as the reports that cloudlets received. A workload or an
// export is one as it stands. Any other file gives what importing it would.
type Recording struct {
	// Lines calls each with the reports, in the order that they were saved. It may be called again.
	Lines func(each func(workload.Line) error) error

	folder string
	log    io.Writer
	err    error
}

// Record reads a file for ranking. Its rows are spread over o.To, which may be empty.
func Record(ctx context.Context, file io.ReaderAt, o Options) (*Recording, error) {
	r := &Recording{folder: o.Folder, log: o.Log}
	f, err := o.open(file)
	switch {
	case errors.Is(err, table.ErrEmpty): // as is the export of a cloudlet that got nothing
		r.Lines = func(func(workload.Line) error) error { return nil }
	case err != nil:
		return nil, err
	case f.Layout.Own:
		r.Lines = func(each func(workload.Line) error) error { return r.recorded(ctx, f, each) }
	default:
		s, err := survey(ctx, f, false)
		if err != nil {
			return nil, err
		}
		if s.Unsettled != nil && s.Has("received") {
			return nil, s.Unsettled
		}
		if s.directionMatters, err = s.checkDirection(ctx); err != nil {
			return nil, err
		}
		if s.describe(o.Log); !s.Has("received") {
			fmt.Fprintln(o.Log, "All rows count in one epoch; --column received=NAME ranks them over time.")
		}
		if len(o.To) == 0 {
			o.To = []Cloudlet{{ID: onlyCloudlet}}
		}
		r.Lines = func(each func(workload.Line) error) error { return r.imported(ctx, s, newRouter(o.To), each) }
	}
	return r, nil
}

// Err says what was wrong with the rows that Lines left out.
func (r *Recording) Err() error { return r.err }

// quieten keeps a second reading from saying everything again.
func (r *Recording) quieten() { r.log = io.Discard }

// recorded stops at a bad line, since a ranking of the others would pass for the cluster's.
func (r *Recording) recorded(ctx context.Context, f *reportfile.File, each func(workload.Line) error) error {
	defer r.quieten()
	p := newProgress(r.log, 0)
	err := f.Each(ctx, func(row *reportfile.Row) error {
		line, err := workload.LineOf(row)
		if err == nil {
			err = each(line)
		}
		if err != nil {
			return fmt.Errorf("%v: %w", row.At, err)
		}
		for _, text := range row.Cautions {
			p.caution(row.At, text)
		}
		return nil
	})
	if err == nil {
		fmt.Fprintf(r.log, "Read crest's own %s, from these columns:\n%s", f.Layout.Format, f.Layout.Columns())
		_ = p.notes() // A cloudlet took these positions as they are.
	}
	return err
}

func (r *Recording) imported(ctx context.Context, s *source, to router, each func(workload.Line) error) error {
	defer r.quieten()
	p, timed := newProgress(r.log, s.Rows), s.Has("received")
	seed, saved := maphash.MakeSeed(), map[uint64]digest{}
	// Without received times, all arrive in the hour that the first row claims, or at the start of 2000.
	const earliest = 946_684_800
	var now time.Time
	read := func(each func(*item) error) error { return s.items(ctx, p, each) }
	err := s.trend.inOrder(read, func(it *item) error {
		it.locatePhotos(r.folder)
		producer := cmp.Or(it.Producer, to.cloudlets[to.route(it)].ID)
		to.address(it, producer)
		it.Producer = producer
		if !timed {
			if now.IsZero() {
				now = time.Unix(max(it.Claimed.Unix(), earliest), 0).Truncate(time.Hour)
			}
			it.Received = now
		}
		// As at a cloudlet, an id that is taken does not make a different report a retry.
		key, d := maphash.Comparable(seed, [3]string{it.Producer, it.Reporter, it.ID}), it.gist()
		if saved[key] = cmp.Or(saved[key], d); saved[key] != d {
			it.ID = it.renamed()
		}
		line, err := workload.LineOf(it.Row)
		if err != nil {
			p.bad(it.At, fmt.Errorf("%w, or count all rows in one epoch with --column received=", err))
			return nil
		}
		return each(line)
	})
	if r.err = p.notes(); p.counts.Bad > 0 {
		r.err = fmt.Errorf("%d of %d rows are bad, and are not ranked: correct the rows named above", p.counts.Bad, s.Rows)
	}
	if err == nil && p.counts.Bad == s.Rows {
		return r.err
	}
	return err
}
