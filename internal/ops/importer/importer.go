// Package importer moves reports between files and cloudlets.
//
// Import sends a file's rows to running cloudlets. Every report gets an id and
// a cloudlet that depend only on what its row says, so the cloudlets' own check
// for retries makes a second run add nothing. Export writes a stopped cloudlet's
// log in a form that Import reads back unchanged.
package importer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"crest/internal/model/reportfile"
)

// Options says how to read a file and where its reports go.
type Options struct {
	reportfile.Options
	// To holds the cloudlets to spread the reports over.
	To []Cloudlet
	// Over, if it is not zero, sends the reports in time order over that long.
	Over time.Duration
	// Patience is how long a failing cloudlet is tried for.
	Patience time.Duration
	// Folder is where the photos that rows name are looked for.
	Folder string
	// Log gets the columns taken, progress and the bad rows.
	Log io.Writer
}

// Import sends the reports of a file. It saves every row that it can, and then
// returns an error if there was one that it could not.
func Import(ctx context.Context, file io.ReaderAt, o Options) (Counts, error) {
	if len(o.To) == 0 {
		return Counts{}, errors.New("the cluster has no cloudlets to send reports to")
	}
	s, p, err := start(ctx, file, o)
	if err != nil {
		return Counts{}, err
	}
	to := newSender(o, p)
	if err = to.findFormer(ctx, s); err == nil {
		err = sendAll(ctx, s, to, o.Over)
	}
	to.close(ctx)
	counts, incomplete := p.finish()
	if ctx.Err() != nil && counts.Unsent > 0 {
		err = errors.New("interrupted: import the file again to send the rest; no row is saved twice")
	}
	return counts, cmp.Or(err, incomplete)
}

func sendAll(ctx context.Context, s *source, to *sender, over time.Duration) error {
	if over == 0 {
		return s.items(ctx, to.progress, func(it *item) error { to.add(ctx, it); return nil })
	}
	items, err := inTimeOrder(ctx, s, to.progress)
	if err != nil {
		return err
	}
	return replay(ctx, items, over, to)
}

// Preview writes the reports that Import would send, as JSON Lines.
func Preview(ctx context.Context, file io.ReaderAt, o Options, out io.Writer) error {
	s, p, err := start(ctx, file, o)
	if err != nil {
		return err
	}
	err = s.items(ctx, p, func(it *item) error {
		p.add(Counts{Saved: 1})
		it.locatePhotos(o.Folder)
		_, err := out.Write(append(it.preview(), '\n'))
		return err
	})
	_, incomplete := p.finish()
	return cmp.Or(err, incomplete)
}
