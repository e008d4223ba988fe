package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"crest/internal/hub/ledger"
	"crest/internal/model/operation"
	"crest/internal/ops/cluster"
)

// Options narrow a check.
type Options struct {
	// Operation, unless empty, names the only one to check.
	Operation string
	// SinceUpgrade leaves out the rankings that another version of the computation made.
	SinceUpgrade bool
}

// Check is Cluster with Options.
func Check(ctx context.Context, dir string, o Options, out io.Writer) error {
	c, err := cluster.Load(dir)
	if err != nil {
		return err
	}
	hubs, absent, err := openLedgers(c)
	if err != nil {
		return err
	}
	defer hubs.close()
	for _, hub := range absent {
		fmt.Fprintf(out, "hub %s has no ledger\n", hub)
	}
	all := hubs.longest().Operations()
	if named, found := all.Named(o.Operation); found {
		all = operation.List{named}
	} else if o.Operation != "" {
		return fmt.Errorf("this cluster has no operation named %q", o.Operation)
	}
	check := func(of operation.Operation) error {
		return hubs.within(of.ID, func(book *ledger.Ledger) error { return checkLedger(ctx, c, book, absent, o.SinceUpgrade, out) })
	}
	if len(all) == 1 {
		return check(all[0])
	}
	var failures []error
	skipped := 0
	for _, of := range all {
		fmt.Fprintf(out, "operation %q, %s:\n", of.Title(), map[bool]string{true: "a drill", false: "real"}[of.Drill])
		if err := check(of); errors.Is(err, errNoRanking) || errors.Is(err, ledger.ErrNoRecord) || errors.Is(err, errOnlyEarlier) && o.SinceUpgrade {
			skipped++
			fmt.Fprintln(out, "nothing to check:", err)
		} else if err != nil {
			failures = append(failures, fmt.Errorf("operation %q: %w", of.Title(), err))
		}
	}
	if skipped == len(all) {
		return errNoRanking
	}
	return errors.Join(failures...)
}

// within compares the hubs' ledgers of one operation, and gives use the longest. A hub that has not come so far has nothing to compare.
func (hubs hubLedgers) within(id operation.ID, use func(*ledger.Ledger) error) error {
	scratch, err := os.MkdirTemp("", "crest-verify-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	var books hubLedgers
	var failure error
	newest := hubs.longest()
	for _, hub := range hubs {
		if held := hub.Operation().ID; held == id {
			books = append(books, hub)
		} else if held > id {
			ended, err := hub.OpenEnded(id, filepath.Join(scratch, hub.hub))
			if err == nil {
				defer ended.Close()
				books = append(books, hubLedger{ended, hub.hub})
			} else if errors.Is(err, ledger.ErrNoRecord) && hub == newest {
				return err
			}
			failure = errors.Join(failure, err)
		}
	}
	if len(books) == 0 {
		return cmp.Or(failure, errNoRanking)
	}
	if err := books.compare(); err != nil {
		return err
	}
	return use(books.longest().Ledger)
}
