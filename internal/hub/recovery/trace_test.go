package recovery

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/hub/membership"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/operation"
)

func newHub(t *testing.T) *config.Hub {
	cfg := &config.Hub{ID: "h0", Dir: t.TempDir(), Witness: t.TempDir(), Rules: filepath.Join(t.TempDir(), "rules.json"), Key: filepath.Join(t.TempDir(), "key")}
	must(link.NewKey(cfg.Key))
	must(0, os.WriteFile(cfg.Rules, must(json.Marshal(lt.Open(t, t.TempDir()).FirstRules())), 0o600))
	return cfg
}

// The restored ledger has a ranking, and is not withheld, for a moment before the leader begins the storm again.
func TestALedgerOfAnEndedOperationLeavesTheRunningOnesTrace(t *testing.T) {
	cfg := newHub(t)
	storm := operation.Operation{ID: operation.ID(lt.During(lt.Epoch + 1).UnixMilli()), Name: "storm", By: "Ana"}
	must(0, os.WriteFile(filepath.Join(cfg.Witness, traceFile), must((&ledger.Trace{Operation: storm.ID, Facts: 9}).Pack()), 0o600))
	restored := lt.Open(t, cfg.Dir)
	lt.Commit(t, restored, lt.Next(restored, lt.Epoch, "a"))
	must(0, restored.Reincarnate(ledger.Reach{Facts: 9, Operations: operation.List{{Drill: true}, storm}}, lt.During(lt.Epoch+2)))

	ctx, cancel := context.WithCancel(t.Context())
	cancel() // It looks once.
	keeper := must(membership.NewKeeper(cfg))
	s := &Service{Config: cfg, Ledger: restored, Members: &membership.Service{Keeper: keeper, Router: new(edge.Router)}}
	if must(0, s.keepTrace(ctx)); s.Withheld() != nil || s.ownTrace(0).Operation != storm.ID {
		t.Errorf("the trace is %+v, and the ledger is withheld for %v", s.ownTrace(0), s.Withheld())
	}
}

func TestARestoreKeepsTheEventsOfARankingThatLeftNoTraceYet(t *testing.T) {
	cfg := newHub(t)
	killed := lt.Open(t, cfg.Dir)
	must(0, killed.Claim(must(newStopped(cfg)).Cluster))
	lt.Commit(t, killed, lt.Next(killed, lt.Epoch, "a"))
	saveTrace(cfg.Witness, killed)
	lt.Commit(t, killed, lt.Next(killed, lt.Epoch+1, "a", "b"))
	must(0, killed.Close())
	must(Restore([]*config.Hub{cfg}, nil, lt.During(lt.Epoch+2)))
	if trace := traceIn(cfg.Witness, 0); trace.Epoch != lt.Epoch+1 {
		t.Errorf("the trace is %+v", trace)
	}
}
