package carrier

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/store"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// A large bundle reaches its carrier in several requests.
func TestABundleBringsAPleaHoweverFarItIsFromItsDenial(t *testing.T) {
	ended := time.Now().Add(-time.Minute)
	var lines [][]byte
	for i, said := range []string{"We are trapped at 12 Elm Street", report.NoDrill} {
		origin := report.Origin{ID: report.OriginID{Producer: "p1", Boot: 1, Counter: uint64(i + 1)}, Earliest: ended.Add(-time.Minute), Latest: ended.Add(-time.Minute)}
		line := &Line{}
		line.Report = report.Report{Reporter: "ana", Text: said, Origin: origin}
		text, err := json.Marshal(line)
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, append(text, '\n'))
	}
	leavesThePlea := func(requests ...[]byte) error {
		log, err := store.Open(t.TempDir(), store.WithProducer("p2"))
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		order := operation.Order{List: operation.List{{Drill: true}, {ID: operation.ID(ended.UnixMilli())}}}
		err = errors.Join(log.SetClock(time.Now(), time.Now(), 0), log.Follow(t.Context(), order, store.Reader{SaysExercise: true}))
		for _, body := range requests {
			_, failure := saveLines(t.Context(), log, newDenials(log, rules.Default), func(context.Context, string) bool { return false }, body)
			err = errors.Join(err, failure)
		}
		if err != nil || log.Head() == 0 {
			t.Fatalf("%d are saved: %v", log.Head(), err)
		}
		if log.Head() == 1 {
			return errors.New("the carrier has only her denial")
		}
		return nil
	}
	if err := leavesThePlea(slices.Concat(lines...)); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "bundle-parts-a-plea-from-its-denial", leavesThePlea(lines...))
}
