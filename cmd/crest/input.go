package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/model/reportfile"
)

// addFileFlags adds the flags of every command that reads a file of reports.
func addFileFlags(cmd *cobra.Command, o *reportfile.Options) {
	o.Now = time.Now()
	f := cmd.Flags()
	f.Func("mapping", "read the file as this `YAML` says, and guess nothing; crest import --print-mapping makes one", func(path string) error {
		data, err := os.ReadFile(path)
		if err == nil {
			o.Mapping, err = reportfile.ParseMapping(data)
		}
		return err
	})
	f.StringArrayVar(&o.Columns, "column", nil, "take column NAME for a field, or none if it is empty, as `FIELD=NAME`; fields: "+
		strings.Join(reportfile.FieldNames(), ", "))
	f.StringVar(&o.Sheet, "sheet", "", "read only this sheet of a workbook, or this list of a JSON file")
	f.StringVar(&o.Dates, "dates", "", reportfile.DayFirst+" or "+reportfile.MonthFirst+", if the file's dates do not settle it")
	f.StringVar(&o.Order, "order", "", reportfile.OldestFirst+" or "+reportfile.NewestFirst+", if the file's times and ids do not settle it")
	f.StringVar(&o.Incoming, "incoming", "", "the `CODE` that marks a citizen's message, if the file gives the direction as one, or "+reportfile.AnyIncoming)
	f.StringVar(&o.Zone, "zone", "", "the zone of the file's times, such as America/Chicago (default UTC)")
}

// openRereadable copies standard input or a pipe to a temporary file, which has
// no name and so vanishes however the process ends.
func openRereadable(ctx context.Context, path string) (in *os.File, err error) {
	if in = os.Stdin; path != "-" {
		if in, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	if info, err := in.Stat(); err == nil && info.Mode().IsRegular() {
		return in, nil
	}
	defer in.Close()
	spool, err := os.CreateTemp("", "crest-input-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(spool.Name()); err == nil {
		err = copyUntilDone(ctx, spool, in)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copy %s to a temporary file: %w", path, err), spool.Close())
	}
	return spool, nil
}

// copyUntilDone lets an interrupt end the wait on a terminal or an idle pipe.
func copyUntilDone(ctx context.Context, to io.Writer, from io.Reader) error {
	copied := make(chan error, 1)
	go func() {
		_, err := io.Copy(to, from)
		copied <- err
	}()
	select {
	case err := <-copied:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
