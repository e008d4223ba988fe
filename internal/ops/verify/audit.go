package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/sync/errgroup"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/votes"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/ops/central"
	"crest/internal/ops/client"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// progressGap spaces the lines that say how far an audit has come.
const progressGap = 30 * time.Second

// Hubs returns a client of a hub that is fit to be asked.
type Hubs func(context.Context) (*client.Client, error)

// Audit counts one ranking of a running cluster again, from the raw reports that it fetches through the hubs. It returns nil only if
// every row and total is equal. Unlike Cluster, it takes the catalog on trust. A zero epoch or revision means the newest.
func Audit(ctx context.Context, hubs Hubs, epoch int64, revision int, out io.Writer) error {
	via := &route{hubs: hubs}
	hub, err := via.hub(ctx, nil)
	if err != nil {
		return err
	}
	d, err := hub.Dossier(ctx, epoch, revision)
	if err != nil {
		return err
	}
	if d.Steps.Version != step.Version || len(d.Steps.Steps) == 0 || d.Ranking == nil || d.Snapshot == nil {
		return errors.New("the hubs run another version of the computation; audit with their release of crest")
	}
	all := logsOf(ctx, via, d)
	fmt.Fprintf(out, "epoch %d, revision %d: fetching %d reports from %d cloudlets\n", d.Ranking.Epoch, d.Ranking.Revision, all.reports(), len(all))
	if err := all.fetch(ctx, out); err != nil {
		return err
	}
	counted, err := central.Recount(all, &d.Steps, d.Snapshot, d.Scopes)
	if err != nil {
		return err
	}
	if diff := cmp.Diff(countsOf(counted), countsOf(d.Ranking), cmpopts.EquateEmpty()); diff != "" {
		return fmt.Errorf("the ranking differs from its raw reports (-counted +published):\n%s", diff)
	}
	_, err = fmt.Fprintf(out, "equal: %d events, %d districts' rankings and the totals, from %d bytes of reports\n", len(counted.Events), len(counted.Districts), via.bytes.Load())
	return err
}

// counts is what an audit checks. The rows of the whole region are under "".
type counts struct {
	Rows   map[string][]string
	Totals map[string]ranking.Total
}

func countsOf(r *ranking.Ranking) counts {
	c := counts{map[string][]string{}, r.Totals}
	for _, list := range append(slices.Clip(r.Districts), ranking.District{Events: r.Events}) {
		for _, e := range list.Events {
			c.Rows[list.ID] = append(c.Rows[list.ID], fmt.Sprintf("%d. %s: score %d, %d reporters at %d cloudlets, %d disputing", e.Rank, e.ID, e.Score, e.Reporters, e.Cloudlets, e.Disputed))
		}
	}
	return c
}

// route is the way to the cloudlets, through one hub for as long as that answers.
type route struct {
	hubs  Hubs
	bytes atomic.Int64

	mu      sync.Mutex
	current *client.Client
}

// hub chooses anew if the current one is the one that has failed.
func (r *route) hub(ctx context.Context, failed *client.Client) (*client.Client, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == failed {
		next, err := r.hubs(ctx)
		if err != nil {
			return nil, err
		}
		r.current = next
	}
	return r.current, nil
}

// farLogs are by cloudlet.
type farLogs map[string]*farLog

// logsOf returns the logs of a dossier's producers, each with the stretch that its window and censuses need.
func logsOf(ctx context.Context, via *route, d *ledger.Dossier) farLogs {
	all := farLogs{}
	for _, p := range d.Steps.Steps[len(d.Steps.Steps)-1].Producers {
		all[p.ID] = &farLog{ctx: ctx, via: via, producer: p, from: tally.Start(p.Cuts)}
	}
	for _, record := range d.Steps.Steps {
		for _, p := range record.Producers {
			for _, census := range p.Censuses {
				if l := all[p.ID]; l != nil && l.producer.Closed[census.Ruling] > 0 {
					l.from = min(l.from, census.After)
				}
			}
		}
	}
	return all
}

func (all farLogs) reports() (n uint64) {
	for _, l := range all {
		n += l.producer.Cut - l.from
	}
	return n
}

// fetch gets them all at once, since each link sets its own pace.
func (all farLogs) fetch(ctx context.Context, out io.Writer) error {
	var group errgroup.Group
	for _, l := range all {
		group.Go(l.fetch)
	}
	telling, stop := context.WithCancel(ctx)
	var teller sync.WaitGroup
	teller.Go(func() {
		for sleep.For(telling, progressGap) {
			fmt.Fprintln(out, all.awaited())
		}
	})
	err := group.Wait()
	stop()
	if teller.Wait(); ctx.Err() != nil {
		return fmt.Errorf("the audit was not finished: %s", all.awaited())
	}
	return err
}

func (all farLogs) awaited() string {
	var waits []string
	for id, l := range all {
		if why := l.wait.Load(); why != nil {
			waits = append(waits, id+" ("+*why+")")
		}
	}
	slices.Sort(waits)
	return fmt.Sprintf("waiting for %d cloudlets: %s", len(waits), strings.Join(waits[:min(len(waits), 5)], ", "))
}

// Windows implements central.Reports.
func (all farLogs) Windows(reader *tally.Reader, producers []ranking.StepProducer) (windows []*tally.Window, _ error) {
	for _, p := range producers {
		window, err := votes.New(all[p.ID], p.ID, nil).Window(reader, p.Cuts, tally.Final)
		if err != nil {
			return nil, err
		}
		windows = append(windows, window)
	}
	return windows, nil
}
