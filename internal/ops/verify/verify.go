// Package verify recomputes a stopped cluster's rankings from its cloudlets'
// raw reports. It trusts no catalog or score that the cluster produced, but
// for a checkpoint after steps whose reports are gone, or that another version made.
package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/ops/central"
	"crest/internal/ops/cluster"
	"crest/internal/step"
)

// Cluster checks every published ranking of every operation of the cluster in dir, and tells out
// what it found. It reads nothing outside dir, and returns nil only if all were checked and are equal.
func Cluster(ctx context.Context, dir string, out io.Writer) error {
	return Check(ctx, dir, Options{}, out)
}

// SinceUpgrade is Cluster for the rankings that this version of the computation made.
func SinceUpgrade(ctx context.Context, dir string, out io.Writer) error {
	return Check(ctx, dir, Options{SinceUpgrade: true}, out)
}

var (
	errNoRanking   = errors.New("the ledger holds no ranking to check; let the cluster run for an epoch first")
	errOnlyEarlier = errors.New("an earlier release made every ranking; verify with that release, or let the cluster run for an epoch first")
)

// checkLedger checks one operation.
func checkLedger(ctx context.Context, c *cluster.Cluster, book *ledger.Ledger, absent []string, sinceUpgrade bool, out io.Writer) error {
	steps, err := book.Steps()
	if err != nil {
		return err
	}
	rankings := countRankings(steps.Steps)
	if rankings == 0 {
		return errNoRanking
	}
	logs := newLogs(c, book.Fleet(), book.Operation().ID)
	defer logs.close()

	a := &audit{book: book, steps: steps, fleet: c.Cloudlets, replaced: logs.replaced(book.Marks()), fold: central.NewFoldOf(logs, steps), out: out}
	if err := a.run(ctx, a.check); err != nil {
		return fmt.Errorf("%d of %d rankings were verified; then: %w", a.checked, rankings, err)
	}
	if a.checked+a.earlier < rankings {
		return fmt.Errorf("%d rankings equal the centralized computation, but %d could not be checked, for the reasons given", a.checked, rankings-a.checked)
	}
	if len(absent) > 0 {
		return fmt.Errorf("%d rankings equal the centralized computation, but the ledger of hub %s could not be compared; copy its state here", a.checked, absent[0])
	}
	if a.earlier == rankings {
		return errOnlyEarlier
	}
	if a.earlier > 0 && !sinceUpgrade {
		return fmt.Errorf("all %d rankings since the upgrade equal the centralized computation, but only the earlier release could check the %d before it; "+
			"give --since-upgrade to leave those out", a.checked, a.earlier)
	}
	_, err = fmt.Fprintf(out, "verified %d rankings (%d partial): each equals the centralized computation\n", a.checked, a.partial)
	return err
}

func countRankings(steps []ranking.Step) (n int) {
	for i := range steps {
		if steps[i].Type != ranking.Learn {
			n++
		}
	}
	return n
}

// audit is one pass over a ledger's steps.
type audit struct {
	book  *ledger.Ledger
	steps *ranking.Steps
	fleet []cluster.Node
	// replaced are the cloudlets whose log is not the one that the hubs last counted.
	replaced []string
	fold     *central.Fold
	out      io.Writer

	// earlier counts the rankings that another version made, that of the step which took over its state, and those whose moves rest on it.
	checked, partial, earlier int
	// earlierSteps is the last step of another version, and earlierCuts are the highest cuts of its steps, by cloudlet.
	earlierSteps uint64
	earlierCuts  map[string]uint64
}

func (a *audit) run(ctx context.Context, check func(*ranking.Step) error) error {
	done, err := a.skipOtherVersions()
	if err != nil {
		return err
	}
	// A replaced log may have grown past its cuts again. A step that reads it can then pass and
	// still leave another catalog, so the doubt lasts until the fold agrees with a checkpoint, or resumes from one.
	doubt := ""
	for done < len(a.steps.Steps) && ctx.Err() == nil {
		record := &a.steps.Steps[done]
		if doubt == "" {
			doubt = a.lossIn(record)
		}
		err := check(record)
		if err == nil {
			if doubt != "" && record.Type != ranking.Learn { // A later revision starts from this epoch's catalog.
				snapshot, err := a.book.Snapshot(record.Index)
				if err != nil {
					return err
				}
				a.fold.Pass(record, snapshot)
			}
			if done++; doubt != "" && a.atCheckpoint(record.Index) {
				doubt = ""
			}
			continue
		}
		cause := doubt
		if doubt = ""; cause == "" && errors.Is(err, errGone) {
			cause = err.Error()
		}
		if cause == "" {
			return fmt.Errorf("epoch %d, revision %d: %w", record.Epoch, record.Revision, err)
		}
		if done, err = a.skip(done, done+1); err != nil {
			return err
		}
		fmt.Fprintf(a.out, "skipped steps %d to %d (epoch %d on): %s\n", record.Index, done, record.Epoch, cause)
	}
	return ctx.Err()
}

// atCheckpoint reports whether the ledger kept the state after a step, and the fold has reached the same.
func (a *audit) atCheckpoint(index uint64) bool {
	kept, err := a.book.Checkpoint(index)
	if kept == nil || err != nil {
		return false
	}
	stored, _ := json.Marshal(kept) // it was decoded from JSON
	reached, err := json.Marshal(a.fold.State())
	return err == nil && bytes.Equal(stored, reached)
}

// skipOtherVersions passes over the steps that another version of Step made, since
// this one would not repeat them, and returns the number of steps done.
func (a *audit) skipOtherVersions() (done int, err error) {
	_, state, _ := a.book.Head()
	others := len(a.steps.Steps)
	if state.Version == step.Version {
		others = slices.IndexFunc(a.steps.Steps, func(s ranking.Step) bool { return s.Epoch >= state.VersionFrom })
	}
	if others <= 0 {
		return 0, nil
	}
	a.earlierSteps, a.earlierCuts = a.steps.Steps[others-1].Index, map[string]uint64{}
	for _, s := range a.steps.Steps[:others] {
		for _, p := range s.Producers {
			a.earlierCuts[p.ID] = max(a.earlierCuts[p.ID], p.Cut)
		}
	}
	a.earlier = countRankings(a.steps.Steps[:min(others+1, len(a.steps.Steps))])
	if done, err = a.skip(0, others); err == nil {
		fmt.Fprintf(a.out, "skipped steps 1 to %d: another version of crest made the first %d, and only that version can check them\n", done, others)
	}
	return done, err
}

func (a *audit) check(record *ranking.Step) error {
	outcome, err := a.fold.Next(record)
	if outcome == nil {
		return err
	}
	got, err := a.book.Revision(record.Epoch, record.Revision)
	if err == nil {
		outcome.Ranking.Districts = outcome.Districts
		check := func(got, want *ranking.Ranking) error {
			return compare(got, want, a.fleetIn(record.Epoch), a.returnedAfter(record.Epoch))
		}
		if err = check(got, &outcome.Ranking); err != nil {
			// Another version may have read its reports otherwise, so this one cannot tell where it counted them.
			unsure := a.fold.NotCountedSince(a.earlierSteps, a.earlierCuts)
			if len(unsure) > 0 && check(got, withUnsureMovesOf(got, outcome.Ranking, unsure)) == nil {
				a.earlier++
				fmt.Fprintf(a.out, "skipped the moves of step %d: they are from where another version of crest counted the reports. The rest of its ranking is equal\n", record.Index)
				return nil
			}
		}
	}
	if err != nil {
		return err
	}
	if a.checked++; !got.Complete {
		a.partial++
	}
	return nil
}

// fleetIn returns the sorted IDs of the cloudlets that an epoch must list. A ledger
// that holds no fleet has that of cluster.json throughout.
func (a *audit) fleetIn(epoch int64) (ids []string) {
	if len(a.book.Fleet()) > 0 {
		return a.book.FleetIn(epoch)
	}
	for _, node := range a.fleet {
		ids = append(ids, node.ID)
	}
	slices.Sort(ids)
	return ids
}

// returnedAfter returns the cloudlets that an epoch need not list, but may count.
func (a *audit) returnedAfter(epoch int64) (ids []string) {
	for _, member := range a.book.Fleet() {
		if member.ReturnedAfter(epoch) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// lossIn says which of a step's producers has lost reports since, or returns "".
func (a *audit) lossIn(record *ranking.Step) string {
	counts := func(id string) bool {
		return slices.ContainsFunc(record.Sources(), func(p ranking.StepProducer) bool { return p.ID == id })
	}
	for _, loss := range a.book.Losses() {
		if counts(loss.Cloudlet) && record.Index <= loss.Step {
			return fmt.Sprintf("cloudlet %s lost reports, which %s accepted", loss.Cloudlet, loss.By)
		}
	}
	if i := slices.IndexFunc(a.replaced, counts); i >= 0 {
		return fmt.Sprintf("cloudlet %s has lost reports since: its log is not the one that was counted", a.replaced[i])
	}
	for _, m := range a.book.Latest().Missing {
		if m.Reason == ranking.DataLost && counts(m.ID) {
			return fmt.Sprintf("cloudlet %s has lost reports since, as the latest ranking says", m.ID)
		}
	}
	return ""
}

// skip passes over the steps after done, through least and on to the next checkpoint,
// and resumes from that. It returns the number of steps done.
func (a *audit) skip(done, least int) (int, error) {
	for done < len(a.steps.Steps) {
		record := &a.steps.Steps[done]
		if done++; record.Type != ranking.Learn {
			snapshot, err := a.book.Snapshot(record.Index)
			if err != nil {
				return done, err
			}
			a.fold.Skip(record, snapshot)
		}
		if state, err := a.book.Checkpoint(record.Index); err != nil || state != nil && done >= least {
			a.fold.Resume(state)
			return done, err
		}
	}
	return done, nil
}

func compare(published, recomputed *ranking.Ranking, enrolled, returned []string) error {
	diff := cmp.Diff(recomputed, published, cmpopts.EquateEmpty(), cmpopts.IgnoreFields(ranking.Ranking{}, "PublishedAt"))
	if diff != "" {
		return fmt.Errorf("the rankings differ (-recomputed +published):\n%s", diff)
	}
	var named []string
	for _, p := range published.Producers {
		if !slices.Contains(returned, p.ID) {
			named = append(named, p.ID)
		}
	}
	for _, m := range published.Missing {
		named = append(named, m.ID)
	}
	slices.Sort(named)
	if !slices.Equal(named, enrolled) {
		return errors.New("its producers and its missing cloudlets together are not the fleet")
	}
	return nil
}
