package hubs

import (
	"testing"

	"crest/internal/model/homeward"
)

func TestANewHubsReturnBundleOpensWithTheKeysThatASiteHad(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.await(0, complete)
	before, err := r.clients[0].Hubs(t.Context())
	r.must(err)
	signed, err := r.clients[r.addHub()].Visit(t.Context(), homeward.Visit{Node: "p0"})
	r.must(err)
	_, err = signed.Open(before.Keys()...)
	r.must(err)
}
