package consensus

import (
	"context"
	"errors"

	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
)

const valueAt peers.Method[ledger.Place, []byte] = "/value"

var errNotLevel = errors.New("this hub has not been level with a leader since it started")

// level reports whether the hub's ledger is known to be of the same history as the leader's.
func (n *Node) level() bool {
	s := n.Status()
	return !s.CatchingUp && !s.FreshAt.IsZero()
}

func (n *Node) ownValue(at ledger.Place) ([]byte, error) {
	if !n.level() {
		return nil, errNotLevel
	}
	return n.Ledger.SoundValue(at)
}

// othersValue returns a value of the ledger from the first other hub that has it, or nil.
func (n *Node) othersValue(at ledger.Place) []byte {
	if !n.level() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), commitPatience)
	defer cancel()
	others := n.Network.Others()
	values := make(chan []byte, len(others))
	for _, id := range others {
		go func() {
			value, _ := valueAt.Await(ctx, n.Network, id, at) // the others may have it
			values <- value
		}()
	}
	for range others {
		if value := <-values; value != nil {
			return value
		}
	}
	return nil
}
