package hub

import (
	"context"
	"errors"

	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

var errNoLeaderKnown = errors.New("this hub cannot say who leads")

// askIntroduction passes on the challenge of a cloudlet that does not know the leader's key.
var askIntroduction = peers.Method[[]byte, []byte]("/introduction")

// introduceLeader names the hub that this one follows, whoever asks. A hub that is removed, or out of touch with a majority, names none.
func (h *hub) introduceLeader(challenge []byte) ([]byte, error) {
	status := h.node.Status()
	leader := h.roster().Find(status.Leader)
	if status.CatchingUp || !h.isInTouch() || leader.State != config.Voting {
		return nil, errNoLeaderKnown
	}
	return h.port.Introduce(leader.PublicKey, challenge)
}

// fetchIntroduction returns the first that another hub gives, or nil.
func (h *hub) fetchIntroduction(ctx context.Context, challenge []byte) []byte {
	others := h.network.Others()
	given := make(chan []byte, len(others))
	for _, id := range others {
		go func() {
			introduction, _ := askIntroduction.Call(ctx, h.network, id, challenge) // the cloudlet asks again
			given <- introduction
		}()
	}
	for range others {
		if introduction := <-given; introduction != nil {
			return introduction
		}
	}
	return nil
}
