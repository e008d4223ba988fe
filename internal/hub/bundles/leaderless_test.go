package bundles

import (
	"errors"
	"testing"

	"crest/internal/hub/edge"
	"crest/internal/hub/peers"
)

func TestWithoutALeaderABundleIsRefusedInPlainWords(t *testing.T) {
	s := Service{Router: &edge.Router{Leader: func() string { return "" }}}
	carry := s.API().Carry
	s.Router.Network = new(peers.Network)
	if _, err := carry(t.Context(), []byte("{}\n")); !errors.Is(err, edge.ErrNoLeader) {
		t.Error(err)
	}
}
