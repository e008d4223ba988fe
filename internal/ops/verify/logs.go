package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"crest/internal/cloudlet/store"
	"crest/internal/cloudlet/votes"
	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/ops/cluster"
	"crest/internal/step/tally"
)

var errGone = errors.New("they are gone")

// logs reads the cloudlets' own stores, each opened when a step first names it.
type logs map[string]*log

type log struct {
	dir   string
	in    operation.ID
	store *store.Store
	votes *votes.Cache
}

// newLogs finds the logs of a cluster. A cloudlet that was enrolled while
// the hubs ran need not be in cluster.json.
func newLogs(c *cluster.Cluster, enrolled []ledger.Member, in operation.ID) logs {
	all := logs{}
	for _, m := range enrolled {
		all[m.ID] = &log{dir: c.StateOf(config.CloudletKind, m.ID), in: in}
	}
	for _, node := range c.Cloudlets {
		all[node.ID] = &log{dir: c.StateOf(config.CloudletKind, node.ID), in: in}
	}
	return all
}

// Windows implements central.Reports.
func (all logs) Windows(reader *tally.Reader, producers []ranking.StepProducer) ([]*tally.Window, error) {
	windows := make([]*tally.Window, len(producers))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, p := range producers {
		group.Go(func() (err error) {
			if all[p.ID] == nil {
				return fmt.Errorf("cloudlet %s is not in cluster.json", p.ID)
			}
			if windows[i], err = all[p.ID].window(reader, p); err != nil {
				return fmt.Errorf("the reports of cloudlet %s, up to %d: %w", p.ID, p.Cut, err)
			}
			return nil
		})
	}
	return windows, group.Wait()
}

// replaced returns the cloudlets whose log does not pass through its mark. One that
// cannot be opened shows that when a step needs it.
func (all logs) replaced(marks map[string]ledger.Mark) (ids []string) {
	for _, id := range slices.Sorted(maps.Keys(marks)) {
		l, mark := all[id], marks[id]
		if l == nil || mark.Cut == 0 || l.open(id) != nil {
			continue
		}
		if hash, err := l.store.Hash(mark.Cut); err != nil || hash != mark.Hash {
			ids = append(ids, id)
		}
	}
	return ids
}

func (l *log) open(id string) (err error) {
	if l.store != nil {
		return nil
	}
	l.store, err = store.OpenReadOnly(l.dir, store.WithProducer(id), store.InOperation(l.in))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errGone, err)
	}
	if err == nil {
		l.votes = votes.New(l.store, id, nil)
	}
	return err
}

func (l *log) window(reader *tally.Reader, p ranking.StepProducer) (*tally.Window, error) {
	if err := l.open(p.ID); err != nil {
		return nil, err
	}
	if head := l.store.Head(); head < p.Cut {
		return nil, fmt.Errorf("%w: its log ends at %d", errGone, head)
	}
	if start := tally.Start(p.Cuts); len(p.Earlier) > 0 && start < l.store.Floor() {
		return nil, fmt.Errorf("the step's window begins at report %d, in an earlier operation", start+1)
	}
	return l.votes.Window(reader, p.Cuts, tally.Final)
}

func (all logs) close() {
	for _, l := range all {
		if l.store != nil {
			l.store.Close()
		}
	}
}
