package hubs

import (
	"net/http"
	"testing"

	"crest/internal/model/ranking"
)

func TestARestoreGetsBackTheCallsOfACloudletThatWasRetiredSince(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.await(0, complete)
	backup := r.backup()
	if status, reply := r.atCloudlet(t.Context(), 1, http.MethodPost, "/v1/reports", `{"id": "a", "reporter": "a", "text": "We are trapped in the attic at 12 Elm Street"}`); status/100 != 2 {
		t.Fatalf("the plea gets %d: %s", status, reply)
	}
	r.shows("/v1/calls", "12 Elm")
	r.mustCrest("retire", "p1")
	without := func(got *ranking.Ranking) bool { return got.Complete && len(got.Producers) == 1 }
	r.await(0, without)
	r.nodes.Cloudlets[1].Kill()
	r.restore(backup)
	r.await(0, without)
	r.nodes.Cloudlets[1].Revive()
	r.shows("/v1/calls", "12 Elm")
	r.await(0, without)
}

func TestARestoreKeepsTheCallsOfACloudletThatWasRevokedSince(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.await(0, complete)
	backup := r.backup()
	if status, reply := r.atCloudlet(t.Context(), 1, http.MethodPost, "/v1/reports", `{"id": "a", "reporter": "a", "text": "We are trapped in the attic at 12 Elm Street"}`); status/100 != 2 {
		t.Fatalf("the plea gets %d: %s", status, reply)
	}
	r.shows("/v1/calls", "12 Elm")
	r.mustCrest("revoke", "p1")
	r.mustCrest("retire", "p1")
	r.await(0, func(got *ranking.Ranking) bool { return got.Complete && len(got.Producers) == 1 })
	r.nodes.Cloudlets[1].Kill()
	for range 2 { // The first restore must not use the calls up.
		r.kill(0)
		r.replaceDisk(0, t.TempDir())
		r.restore(backup)
		r.shows("/v1/calls", "12 Elm")
	}
}
