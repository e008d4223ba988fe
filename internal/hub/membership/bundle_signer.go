package membership

import (
	"context"

	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/homeward"
)

// A site that is served by hand knows only the hubs that there were when its link was cut. If it knows any that is left, it knows the eldest.

const signReturn peers.Method[unsignedReturn, *homeward.Signed[homeward.Question]] = "/sign-return"

type unsignedReturn struct {
	Node  string            `json:"node"`
	Reply homeward.Question `json:"reply"`
}

func (s *Service) signHere(r unsignedReturn) (*homeward.Signed[homeward.Question], error) {
	key, err := link.PrivateKey(s.Config.Key)
	if err != nil {
		return nil, err
	}
	return homeward.Sign(r.Node, r.Reply, key), nil
}

// SignByEldest has the eldest hub that answers sign a return bundle.
func (s *Service) SignByEldest(ctx context.Context, node string, reply homeward.Question) (*homeward.Signed[homeward.Question], error) {
	r := unsignedReturn{node, reply}
	for _, m := range s.Roster().Hubs {
		if !m.Added.Before(s.Roster().Find(s.Config.ID).Added) {
			break
		}
		if signed, err := signReturn.Call(ctx, s.Network, m.ID, r); err == nil {
			return signed, nil
		}
	}
	return s.signHere(r)
}
