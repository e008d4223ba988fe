package store

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// handOver ends a real operation. Its handover gets the hash of its cut.
func handOver(t *testing.T, s *Store, h operation.Handover) {
	list, _ := s.Operations()
	next := soon(s)
	h.Hash, _ = s.Hash(h.Cut)
	must(t, s.Follow(t.Context(), operation.Order{List: list.Join(operation.List{{}, {ID: next}}), Handovers: map[operation.ID]operation.Handover{next: h}}, byFirstWord(false)))
}

func wrongIfShown(t *testing.T, s *Store, after, through uint64, what string) (wrong error) {
	must(t, s.Scan(after, through, func(saved Saved) error { wrong = fmt.Errorf("report %d %s", saved.Seq, what); return nil }))
	return wrong
}

func TestACarriedCallVotesInNoLaterOperation(t *testing.T) {
	s := logOf(t, "ana: placed")
	handOver(t, s, operation.Handover{Counted: 1, Cut: 1, Sent: 1, Carried: []uint64{1}})
	votes := func(window int) error {
		r := rules.Default()
		r.Settings.Window = window
		cuts := tally.CutsOf(r, r.Settings.EpochOf(time.Now()), func(time.Time) uint64 { return s.Floor() })
		return wrongIfShown(t, s, tally.Start(cuts), cuts.Cut, "is in the next operation's window")
	}
	must(t, votes(12))
	knownbug.Always(t, "window-all-counts-carried-calls", votes(rules.WindowAll))
}

// The call has reached the hubs by hand, and no ranking has counted it. A site's own board lists the calls that its log shows.
func TestACallThatWasClosedBeforeItWasSentStaysBehindAtItsSite(t *testing.T) {
	s := logOf(t, "ana: placed")
	saved, err := s.Get(1)
	must(t, err)
	handOver(t, s, operation.Handover{Closed: call.Stubs{{Origin: saved.Report.Origin.ID}}})
	knownbug.Always(t, "site-shows-a-call-closed-unsent", wrongIfShown(t, s, 0, 1, "is a call of the next operation there"))
}

func TestOneCarriedCallTooManyLeavesTheRestBehind(t *testing.T) {
	s := logOf(t, "ana: placed", "ben: hello")
	full := share{Operation: 1, Kept: make(seqList, mostKept)}
	for i := range full.Kept {
		full.Kept[i] = uint64(i + 3)
	}
	must(t, s.changeTime(t.Context(), func(next state) error {
		next.division = division{operation.List{{}, {ID: full.Operation}}, []share{full}}
		return s.commit(next)
	}))
	handOver(t, s, operation.Handover{Counted: 2, Cut: 2, Sent: 2, Carried: []uint64{1}})
	if s.IsOfAnEndedOperation(1) {
		t.Fatal("the call is not carried")
	}
	knownbug.Always(t, "many-carried-calls-keep-all", wrongIfShown(t, s, 1, 2, "goes on, although it was counted and is no call"))
}
