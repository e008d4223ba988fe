package edge

import (
	"context"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
	"crest/internal/link"
)

const forwarding peers.Pipe = "/forward"

const (
	// directTime lets a new leader link the cloudlets that can reach it, before a follower offers them a longer way.
	directTime  = 2 * time.Second
	leaderCheck = 500 * time.Millisecond
)

// Forward has this hub carry cloudlets' links to whichever other hub leads, until its port closes.
func Forward(port *link.Port, network *peers.Network, leader func() string) {
	forwarding.Serve(network, port.TakeForwarded)
	go func() {
		for sleep.Tick(port.Context(), leaderCheck) {
			to := leader()
			if to == "" || to == network.Self {
				continue
			}
			ctx, end := context.WithCancel(port.Context())
			go func() {
				for sleep.For(ctx, directTime) {
					if stream, err := forwarding.Open(ctx, network, to); err == nil { // the consensus reports a hub that cannot be reached
						port.ForwardTo(ctx, stream)
					}
				}
			}()
			for sleep.Tick(ctx, leaderCheck) && leader() == to {
			}
			end()
		}
	}()
}
