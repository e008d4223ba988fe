// Package verify recomputes a stopped cluster's rankings from its cloudlets'
// raw reports. It trusts no catalog or score that the cluster produced, but
// for a checkpoint after steps whose reports are gone.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"crest/internal/central"
	"crest/internal/cluster"
	"crest/internal/hub/ledger"
	"crest/internal/ranking"
)

// Cluster checks every published ranking of the cluster in dir, and tells out
// what it found. It reads nothing outside dir, and returns nil only if all were checked and are equal.
func Cluster(ctx context.Context, dir string, out io.Writer) error {
	c, err := cluster.LoadCopy(dir)
	if err != nil {
		return err
	}
	book, err := longestLedger(c.Hubs, out)
	if err != nil {
		return err
	}
	defer book.Close()
	steps, err := book.Steps()
	if err != nil {
		return err
	}
	if len(steps.Steps) == 0 {
		return errors.New("the ledger holds no ranking to check; let the cluster run for an epoch first")
	}
	logs := newLogs(c.Cloudlets)
	defer logs.close()

	a := &audit{book: book, steps: steps, fleet: c.Cloudlets, fold: central.NewFold(logs), out: out}
	if err := a.run(ctx); err != nil {
		return fmt.Errorf("%d of %d rankings were verified; then: %w", a.checked, len(steps.Steps), err)
	}
	if skipped := len(steps.Steps) - a.checked; skipped > 0 {
		return fmt.Errorf("%d rankings equal the centralized computation, but %d were skipped, since reports that they count are gone", a.checked, skipped)
	}
	_, err = fmt.Fprintf(out, "verified %d rankings (%d partial): each equals the centralized computation\n", a.checked, a.partial)
	return err
}

// audit is one pass over a ledger's steps.
type audit struct {
	book  *ledger.Ledger
	steps *ranking.Steps
	fleet []cluster.Node
	fold  *central.Fold
	out   io.Writer

	checked, partial int
}

func (a *audit) run(ctx context.Context) error {
	for done := 0; done < len(a.steps.Steps) && ctx.Err() == nil; {
		record := &a.steps.Steps[done]
		err := a.check(record)
		if err == nil {
			done++
			continue
		}
		cause := a.excuse(record, err)
		if cause == "" {
			return fmt.Errorf("epoch %d, revision %d: %w", record.Epoch, record.Revision, err)
		}
		if done, err = a.skip(done); err != nil {
			return err
		}
		fmt.Fprintf(a.out, "skipped steps %d to %d (epoch %d on): %s\n", record.Index, done, record.Epoch, cause)
	}
	return ctx.Err()
}

func (a *audit) check(record *ranking.Step) error {
	outcome, err := a.fold.Next(record, a.steps.Rules[record.Rules])
	if err != nil {
		return err
	}
	got, err := a.book.Revision(record.Epoch, record.Revision)
	if err == nil {
		err = compare(got, &outcome.Ranking, a.fleet)
	}
	if err != nil {
		return err
	}
	if a.checked++; !got.Complete {
		a.partial++
	}
	return nil
}

// excuse says why a step that failed cannot be checked, or returns "" if it is
// simply wrong. A replaced log may have grown past the cut again, so only the
// accepted loss tells that its reports are others.
func (a *audit) excuse(record *ranking.Step, failure error) string {
	for _, loss := range a.book.Losses() {
		counts := slices.ContainsFunc(record.Producers, func(p ranking.StepProducer) bool { return p.ID == loss.Cloudlet })
		if counts && record.Index <= loss.Step {
			return fmt.Sprintf("cloudlet %s lost reports, which %s accepted", loss.Cloudlet, loss.By)
		}
	}
	if errors.Is(failure, errGone) {
		return failure.Error()
	}
	return ""
}

// skip passes over steps up to the next checkpoint, and resumes from that. It
// takes and returns the number of steps done.
func (a *audit) skip(done int) (int, error) {
	for done++; done < len(a.steps.Steps); done++ {
		state, err := a.book.Checkpoint(uint64(done))
		if err != nil || state != nil {
			a.fold.Resume(state)
			return done, err
		}
	}
	return done, nil
}

func compare(published, recomputed *ranking.Ranking, fleet []cluster.Node) error {
	diff := cmp.Diff(recomputed, published, cmpopts.EquateEmpty(), cmpopts.IgnoreFields(ranking.Ranking{}, "PublishedAt"))
	if diff != "" {
		return fmt.Errorf("the rankings differ (-recomputed +published):\n%s", diff)
	}
	var named, enrolled []string
	for _, p := range published.Producers {
		named = append(named, p.ID)
	}
	for _, m := range published.Missing {
		named = append(named, m.ID)
	}
	for _, node := range fleet {
		enrolled = append(enrolled, node.ID)
	}
	slices.Sort(named)
	slices.Sort(enrolled)
	if !slices.Equal(named, enrolled) {
		return errors.New("its producers and its missing cloudlets together are not the fleet")
	}
	return nil
}
