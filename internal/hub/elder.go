package hub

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

func (h *hub) signHere(r unsignedReturn) (*homeward.Signed[homeward.Question], error) {
	key, err := link.PrivateKey(h.cfg.Key)
	if err != nil {
		return nil, err
	}
	return homeward.Sign(r.Node, r.Reply, key), nil
}

// signByEldest has the eldest hub that answers sign a return bundle.
func (h *hub) signByEldest(ctx context.Context, r unsignedReturn) (*homeward.Signed[homeward.Question], error) {
	for _, m := range h.roster().Hubs {
		if !m.Added.Before(h.roster().Find(h.cfg.ID).Added) {
			break
		}
		if signed, err := signReturn.Call(ctx, h.network, m.ID, r); err == nil {
			return signed, nil
		}
	}
	return h.signHere(r)
}
