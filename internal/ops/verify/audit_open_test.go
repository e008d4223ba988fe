package verify

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/excerpt"
	"crest/internal/cloudlet/store"
	"crest/internal/hub/ledger"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/ops/client"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// The hub gives the dossier of the ended operation, as it does if the switch comes while the audit waits for a cloudlet.
func TestAnAuditAcrossASwitchCallsNoRightRankingWrong(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	log, err := store.Open(t.TempDir(), store.WithProducer("p1"))
	check(err)
	defer log.Close()
	check(log.SetClock(time.Now(), time.Now(), 0))
	_, _, err = log.Save(t.Context(), &report.Report{Reporter: "ana", Text: "Fire at Heron Market"}, nil)
	check(err)
	hash, err := log.Hash(1)
	check(err)
	saved, err := log.Get(1)
	check(err)

	p := ranking.StepProducer{ID: "p1", Hash: hash, Cuts: ranking.Cuts{Cut: 1, LearnCut: 1, Earlier: make([]uint64, rules.Default().Settings.Window)}}
	d := &ledger.Dossier{Snapshot: &step.Snapshot{Catalog: &catalog.Catalog{}}, Steps: ranking.Steps{
		Version: step.Version, Rules: map[string]*rules.Rules{"first": rules.Default()},
		Steps: []ranking.Step{{Index: 1, Rules: "first", Producers: []ranking.StepProducer{p}}},
	}}
	d.Ranking, err = central.Recount(farLogs{p.ID: {producer: p, reports: []store.Saved{saved}}}, &d.Steps, d.Snapshot, nil)
	check(err)
	hub := httptest.NewServer(hubOf(t, d, log))
	defer hub.Close()
	c := client.New(hub.URL, "")
	defer c.Close()
	audit := func() error {
		return Audit(t.Context(), func(context.Context) (*client.Client, error) { return c, nil }, 0, 0, io.Discard)
	}
	check(audit())

	now, _ := log.Now()
	next := operation.ID(now.UnixMilli() + 2)
	handovers := map[operation.ID]operation.Handover{next: {Counted: 1, Sent: 1, Cut: 1, Hash: hash}}
	check(log.Follow(t.Context(), operation.Order{List: operation.List{{}, {ID: next}}, Handovers: handovers}, store.Reader{}))
	var wrong error
	if err := audit(); err != nil && strings.Contains(err.Error(), "differs from its raw reports") {
		wrong = err
	}
	knownbug.Always(t, "audit-across-a-switch", wrong)
}

// hubOf serves a dossier, and a log of one report.
func hubOf(t *testing.T, d *ledger.Dossier, log *store.Store) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var answer any = d
		if r.URL.Path != "/v1/audit" {
			packed, err := (&excerpt.Server{Log: log}).Answer(r.Context(), excerpt.Question{Through: 1}.Encode(1<<16))
			piece, failure := excerpt.DecodePiece(packed)
			if answer, err = piece, errors.Join(err, failure); err != nil {
				t.Error(err)
			}
		}
		if err := json.NewEncoder(w).Encode(answer); err != nil {
			t.Error(err)
		}
	}
}
