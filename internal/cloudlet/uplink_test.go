package cloudlet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// logOfFires returns a log with some reports of a fire at one latitude.
func logOfFires(t *testing.T, lat float64, reports int) *store.Store {
	log, err := store.Open(t.TempDir())
	must(t, err)
	t.Cleanup(func() { _ = log.Close() })
	for i := range reports {
		_, _, err := log.Save(t.Context(), &report.Report{Reporter: fmt.Sprint(i), Text: "Fire", Location: &report.Location{Lat: lat, Lon: -90}}, nil)
		must(t, err)
	}
	return log
}

func uplinkOf(log *store.Store, responder *rounds.Responder) *uplink {
	health := &health{id: "p0", log: log}
	health.rules.Store(rules.Default())
	return newUplink(&config.Cloudlet{ID: "p0", Dir: log.Dir()}, health, responder, nil)
}

func newResponder() *rounds.Responder {
	return rounds.NewResponder("p0", rounds.NewLibrary(), rules.Default(), rounds.Sets{}, nil)
}

func TestNoSumsOutliveTheLogThatTheyAreOf(t *testing.T) {
	fire := catalog.Event{ID: 7, Kind: "fire", Shape: []catalog.Disc{{Centre: geo.FromDegrees(29.3, -90), RadiusM: 160}}}
	scheme, err := tally.NewScheme(rules.Default(), &catalog.Catalog{Events: []catalog.Event{fire}, LastID: 7}, nil)
	must(t, err)
	question := &message.Question{
		ID: 1, Epoch: 10, Scheme: message.Placed{Update: message.NewUpdate(nil, scheme.Entries)}, Sums: &bounds.Request{Events: []int{0}},
	}
	resume := func(log *store.Store, responder *rounds.Responder) []byte {
		u := uplinkOf(log, responder)
		u.responder.Hello(message.Hello{Resumed: question})
		got, err := u.responder.Receive(question.Encode())
		must(t, err)
		window, err := u.window(got.Task, ranking.Cuts{Cut: log.Head(), Earlier: []uint64{0}})
		must(t, err)
		return u.responder.Answer(got.Task, window, 0)
	}
	before, merged, responder := logOfFires(t, 29.3, 3), logOfFires(t, 29.9, 5), newResponder()
	resume(before, responder)
	if got, want := resume(merged, responder), resume(merged, newResponder()); !bytes.Equal(got, want) {
		t.Errorf("after the merge it answers %x, and after a restart %x", got, want)
	}
}

func TestOnlyALastingCauseIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for cause, want := range map[error]ranking.Reason{
			syscall.EIO: "", syscall.EMFILE: "", store.ErrDiskFull: "", store.ErrNoClock: ranking.Clock, store.ErrCorrupt: ranking.DataLost,
		} {
			heals, answered := time.Now().Add(time.Hour), false
			got := persevere(t.Context(), 1, func() bool { return true }, func() error {
				if answered = time.Now().After(heals); !answered {
					return cause
				}
				return nil
			})
			if got != want || answered != (want == "") {
				t.Errorf("after %v: refused for %q, answered %t", cause, got, answered)
			}
		}
	})
}

func TestALogThatCannotBeReadIsNotCalledShort(t *testing.T) {
	log := logOfFires(t, 29.3, 1)
	hash, err := log.Hash(1)
	must(t, errors.Join(err, log.Close()))
	ctx, cancel := context.WithTimeout(t.Context(), diskPause/10)
	defer cancel()
	if uplinkOf(log, newResponder()).passesThrough(ctx, &message.Check{Cut: 1, Hash: hash}); ctx.Err() == nil {
		t.Error("a failed read gave a verdict")
	}
}
