package verify

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"slices"

	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/ops/cluster"
)

// hubLedger is the ledger of one hub.
type hubLedger struct {
	*ledger.Ledger
	hub string
}

type hubLedgers []hubLedger

// openLedgers opens every hub's, and names the hubs of several that have none.
func openLedgers(c *cluster.Cluster) (all hubLedgers, absent []string, _ error) {
	for _, hub := range c.Hubs {
		book, err := ledger.OpenReadOnly(c.StateOf(config.HubKind, hub.ID))
		if errors.Is(err, fs.ErrNotExist) && len(c.Hubs) > 1 {
			absent = append(absent, hub.ID)
			continue
		}
		if err != nil {
			all.close()
			return nil, nil, err
		}
		all = append(all, hubLedger{book, hub.ID})
	}
	if len(all) == 0 {
		return nil, nil, errors.New("no hub has a ledger; let the cluster run for an epoch first")
	}
	return all, absent, nil
}

func (all hubLedgers) close() {
	for _, book := range all {
		book.Close()
	}
}

func (all hubLedgers) longest() hubLedger {
	return slices.MaxFunc(all, func(a, b hubLedger) int { return cmp.Compare(a.Facts(), b.Facts()) })
}

// compare checks that each is a beginning of the longest.
func (all hubLedgers) compare() error {
	longest := all.longest()
	for _, book := range all {
		if book == longest {
			continue
		}
		if err := book.isBeginningOf(longest); err != nil {
			return fmt.Errorf("the ledgers of hubs %s and %s: %w", book.hub, longest.hub, err)
		}
	}
	return nil
}

func (l hubLedger) isBeginningOf(longer hubLedger) error {
	steps, _, _ := l.Head()
	for index := uint64(1); index <= steps; index++ {
		mine, errMine := l.published(index)
		theirs, errTheirs := longer.published(index)
		if err := errors.Join(errMine, errTheirs); err != nil {
			return err
		}
		if !reflect.DeepEqual(mine, theirs) {
			return fmt.Errorf("they differ at step %d", index)
		}
	}
	return nil
}

// published returns a step and its ranking.
func (l hubLedger) published(index uint64) ([2]any, error) {
	step, err := l.Step(index)
	if err != nil || step.Revision == 0 {
		return [2]any{step}, err
	}
	ranking, err := l.Revision(step.Epoch, step.Revision)
	return [2]any{step, ranking}, err
}
