package swarm

import (
	"bytes"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"crest/internal/base/lagtest"
	"crest/internal/model/config"
	"crest/internal/ops/cluster"
)

// setApart has the hubs reach each other through relays that take a round trip.
func setApart(b *testing.B, hubs []cluster.Node, roundTrip time.Duration) {
	for _, hub := range hubs {
		own := must(config.LoadHub(hub.Config)).Peer
		relay := must(net.Listen("tcp", "127.0.0.1:0"))
		b.Cleanup(func() { relay.Close() })
		go lagtest.Relay(relay, own, roundTrip/2)
		at := func(address string) []byte { return []byte(`"address": ` + strconv.Quote(address)) }
		for _, other := range hubs {
			must(0, os.WriteFile(other.Config, bytes.ReplaceAll(must(os.ReadFile(other.Config)), at(own), at(relay.Addr().String())), 0o600))
		}
	}
}
