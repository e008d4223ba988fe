package membership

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
func (s *Service) introduceLeader(challenge []byte) ([]byte, error) {
	status := s.Node.Status()
	leader := s.Roster().Find(status.Leader)
	if status.CatchingUp || !s.IsInTouch() || leader.State != config.Voting {
		return nil, errNoLeaderKnown
	}
	return s.Port.Introduce(leader.PublicKey, challenge)
}

// FetchIntroduction returns the first that another hub gives, or nil.
func (s *Service) FetchIntroduction(ctx context.Context, challenge []byte) []byte {
	others := s.Network.Others()
	given := make(chan []byte, len(others))
	for _, id := range others {
		go func() {
			introduction, _ := askIntroduction.Call(ctx, s.Network, id, challenge) // the cloudlet asks again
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
