// Package verify recomputes a stopped cluster's rankings from its cloudlets'
// raw reports. It trusts no catalog or score that the cluster produced.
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
// what it found. It returns nil only if all were checked and are equal.
func Cluster(ctx context.Context, dir string, out io.Writer) error {
	c, err := cluster.Load(dir)
	if err != nil {
		return err
	}
	book, err := ledger.OpenReadOnly(c.Hubs[0].Dir)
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

	checked, partial := 0, 0
	err = central.Follow(logs, steps, func(o *central.Outcome) error {
		want := &o.Ranking
		got, err := book.Revision(want.Epoch, want.Revision)
		if err == nil {
			err = compare(got, want, c.Cloudlets)
		}
		if err != nil {
			return fmt.Errorf("epoch %d, revision %d: %w", want.Epoch, want.Revision, err)
		}
		if checked++; !got.Complete {
			partial++
		}
		return ctx.Err()
	})
	if err != nil {
		return fmt.Errorf("%d of %d rankings were verified; then: %w", checked, len(steps.Steps), err)
	}
	_, err = fmt.Fprintf(out, "verified %d rankings (%d partial): each equals the centralized computation\n", checked, partial)
	return err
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
