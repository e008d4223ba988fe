// Package importer sends the reports in other programs' files to cloudlets. Package transfer carries crest's own exports.
//
// Import sends a file's rows to running cloudlets, oldest first. Every report gets an id and
// a cloudlet that depend only on what its row says, and the cloudlets are asked for
// it before it is sent, so a second run adds nothing.
package importer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// Options says how to read a file and where its reports go.
type Options struct {
	reportfile.Options
	// To holds the cloudlets to spread the reports over.
	To []Cloudlet
	// Strays, unless empty, is the file that StraysIn names.
	Strays string
	// Over, if it is not zero, sends the reports in time order over that long.
	Over time.Duration
	// Patience is how long a failing cloudlet is tried for.
	Patience time.Duration
	// Twins is TwinsSaved or TwinsNew, or empty to send no row that may be either.
	Twins string
	// Folder is where the photos that rows name are looked for.
	Folder string
	// OnlyReads has Preview pass over what keeps a row from being sent, but not from being read.
	OnlyReads bool
	// Log gets the columns taken, progress and the bad rows.
	Log io.Writer
}

// Import sends the reports of a file. It saves every row that it can, and then
// returns an error if there was one that it could not, or one that may never count.
func Import(ctx context.Context, file io.ReaderAt, o Options) (Counts, error) {
	if !slices.ContainsFunc(o.To, func(c Cloudlet) bool { return !c.Retired }) {
		return Counts{}, errors.New("the cluster has no cloudlets to send reports to")
	}
	s, p, err := start(ctx, file, o, true)
	if err != nil {
		return Counts{}, err
	}
	to, err := newSender(o, p, s)
	if err != nil {
		return Counts{}, err
	}
	defer to.client.CloseIdleConnections()
	to.searchAll(ctx)
	err = sendAll(ctx, s, to, o.Over)
	to.wait(ctx)
	uncounted := to.checkCounted(ctx)
	counts, incomplete := p.finish()
	if ctx.Err() != nil && counts.Unsent > 0 {
		err = errors.New("interrupted: import the file again to send the rest; no row is saved twice")
	}
	return counts, errors.Join(cmp.Or(err, incomplete), uncounted)
}

func sendAll(ctx context.Context, s *source, to *sender, over time.Duration) error {
	read := s.asSent(ctx, to.progress)
	if over == 0 {
		return s.trend.inOrder(read, func(it *item) error { to.add(ctx, it); return ctx.Err() })
	}
	return s.trend.sorted(read, replay(ctx, s.Rows, over, to))
}

// asSent goes through the rows in the form in which they are sent.
func (s *source) asSent(ctx context.Context, p *progress) func(each func(*item) error) error {
	return func(each func(*item) error) error {
		return s.items(ctx, p, func(it *item) error {
			if !s.Layout.Own {
				it.makePlain()
				it.Report.Row, it.Marks = it.rowKey(), it.marks()
			}
			return each(it)
		})
	}
}

// Guess returns the mapping by which Import would read a file.
func Guess(ctx context.Context, file io.ReaderAt, o Options) (*reportfile.Mapping, error) {
	f, err := o.open(file)
	if err != nil {
		return nil, err
	}
	return f.Guess(ctx)
}

// Preview writes the reports that Import would send, as JSON Lines in the file's order.
func Preview(ctx context.Context, file io.ReaderAt, o Options, out io.Writer) error {
	s, p, err := start(ctx, file, o, false)
	if err != nil {
		return err
	}
	ids, idsRepeat := map[report.Key]bool{}, false
	err = s.items(ctx, p, func(it *item) error {
		if s.hasRemarks {
			id := report.IDKey(report.Plain(it.ID))
			idsRepeat, ids[id] = idsRepeat || ids[id], true
		}
		if err := it.findPhotos(o.Folder); err != nil && !o.OnlyReads {
			p.bad(it.At, err)
			return nil
		}
		p.add(Counts{Saved: 1})
		it.locatePhotos(o.Folder)
		_, err := out.Write(append(it.preview(), '\n'))
		return err
	})
	if err == nil && !o.OnlyReads && idsRepeat {
		err = s.rehearseNotes(ctx, p)
	}
	_, incomplete := p.finish()
	return cmp.Or(err, incomplete)
}
