package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"reflect"

	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/ops/cluster"
)

// hubLedger is the ledger of one hub.
type hubLedger struct {
	*ledger.Ledger
	hub string
}

// longestLedger returns the ledger that reaches furthest, once every other has
// proved to be a beginning of it, and the hubs that have none.
func longestLedger(c *cluster.Cluster) (_ *ledger.Ledger, absent []string, err error) {
	var all []hubLedger
	var longest hubLedger
	defer func() {
		for _, book := range all {
			if err != nil || book != longest {
				book.Close()
			}
		}
	}()
	for _, hub := range c.Hubs {
		book, err := ledger.OpenReadOnly(c.StateOf(config.HubKind, hub.ID))
		if errors.Is(err, fs.ErrNotExist) && len(c.Hubs) > 1 {
			absent = append(absent, hub.ID)
			continue
		}
		if err != nil {
			return nil, nil, err
		}
		if all = append(all, hubLedger{book, hub.ID}); len(all) == 1 || book.Reach().Facts > longest.Reach().Facts {
			longest = all[len(all)-1]
		}
	}
	if len(all) == 0 {
		return nil, nil, errors.New("no hub has a ledger; let the cluster run for an epoch first")
	}
	for _, book := range all {
		if book == longest {
			continue
		}
		if err := book.isBeginningOf(longest); err != nil {
			return nil, nil, fmt.Errorf("the ledgers of hubs %s and %s: %w", book.hub, longest.hub, err)
		}
	}
	return longest.Ledger, absent, nil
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
