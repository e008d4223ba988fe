package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// A text is its sender, a colon and its words. "again" at its end corrects the first report, and "copy" was saved at p2.
func logOf(t *testing.T, texts ...string) *Store {
	s, err := Open(t.TempDir(), WithProducer("p1"))
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	must(t, s.SetClock(time.Now(), time.Now(), 0))
	for i, text := range texts {
		r := &report.Report{ID: fmt.Sprint(i)}
		if r.Reporter, r.Text, _ = strings.Cut(text, ": "); strings.HasSuffix(text, "again") {
			r.Corrects, r.CorrectsID = 1, "0"
		} else if strings.HasSuffix(text, "copy") {
			r.Origin = report.Origin{ID: report.OriginID{Producer: "p2", Boot: 7, Counter: uint64(i + 1)}}
		}
		_, _, err := s.Save(t.Context(), r, nil)
		must(t, err)
	}
	return s
}

// soon is after all that a log has, by its own clock.
func soon(s *Store) operation.ID {
	now, _ := s.Now()
	return operation.ID(now.UnixMilli() + 2)
}

func shownSeqs(t *testing.T, s *Store) (seqs []uint64) {
	must(t, s.Scan(0, s.Head(), func(saved Saved) error { seqs = append(seqs, saved.Seq); return nil }))
	return seqs
}

func TestWhatASwitchKeepsOfACountedLog(t *testing.T) {
	type seqs = []uint64
	purged := operation.Operation{Purged: operation.Purge{At: 1}}
	rolledBack := func(hashOff uint64) func(*Store, *operation.Handover, *Reader) {
		return func(s *Store, h *operation.Handover, _ *Reader) {
			first, _ := s.Hash(1)
			h.Cut, h.Counted, h.Sent, h.Marks = 9, 9, 9, []call.Mark{{Seq: 9}, {Seq: 1, Hash: first + hashOff}}
		}
	}
	for name, c := range map[string]struct {
		texts []string
		ended operation.Operation
		// change gets a handover that has counted the whole log, and been sent its first report.
		change      func(*Store, *operation.Handover, *Reader)
		shown, owed seqs
	}{
		"a closed call, and a stranger's remark":        {texts: []string{"ana: placed", "ben: hello"}},
		"a closed call that has been corrected":         {texts: []string{"ana: placed", "ana: word again"}, shown: seqs{1, 2}, owed: seqs{1}},
		"a closed call, and its sender's remark":        {texts: []string{"ana: placed", "ana: hello"}, shown: seqs{1, 2}, owed: seqs{1}},
		"a closed call, and a plea without an address":  {texts: []string{"ana: placed", "ana: plea"}, shown: seqs{1, 2}, owed: seqs{1}},
		"a closed call, and a plea for another address": {texts: []string{"ana: placed", "ana: placed"}, shown: seqs{2}},
		"the words that lead up to a plea that is owed": {texts: []string{"ben: hello", "ana: hello", "ana: plea"}, shown: seqs{2, 3}},
		"an actor": {texts: []string{"ana: placed", "ana: plea"}, ended: operation.Operation{Drill: true}},
		"a caller who has since said that it's no drill": {texts: []string{"ana: placed", "ana: hello", "ana: REAL"}, ended: operation.Operation{Drill: true}, shown: seqs{1, 2, 3}, owed: seqs{1}},
		"a real caller whose call was closed":            {texts: []string{"ana: REAL", "ana: placed", "ben: placed"}, ended: operation.Operation{Drill: true}, shown: seqs{2}},
		"a plea before its sender says that it's no drill": {
			texts: []string{"ben: hello", "ana: placed", "ben: placed", "ana: REAL"}, ended: operation.Operation{Drill: true}, shown: seqs{2, 4},
		},
		"a caller who has said so at another cloudlet": {
			texts: []string{"ben: hello", "ana: placed", "ben: placed"}, ended: operation.Operation{Drill: true}, shown: seqs{2},
			change: func(_ *Store, h *operation.Handover, _ *Reader) { h.RealCallers = seqs{call.SenderKey("ana")} },
		},
		"a closed call of several pleas, after one for another house": {
			texts: []string{"ana: placed at 3", "ana: placed at 7", "ana: plea", "ana: placed at 7", "ana: hello"}, shown: seqs{2, 3, 4, 5}, owed: seqs{2, 3, 4},
			change: func(_ *Store, h *operation.Handover, _ *Reader) { h.Sent = 4 },
		},
		"a closed call whose address came later": {
			texts: []string{"ana: plea", "ana: placed at 7", "ana: hello"}, shown: seqs{1, 2, 3}, owed: seqs{1, 2},
			change: func(_ *Store, h *operation.Handover, _ *Reader) { h.Sent = 2 },
		},
		"a first drill of which the form said nothing": {
			texts: []string{"ben: hello", "ana: plea", "ben: hello"}, ended: operation.Operation{Drill: true}, shown: seqs{2, 3},
			change: func(_ *Store, h *operation.Handover, r *Reader) { h.Counted, r.SaysExercise = 2, false },
		},
		"a carried call, and its sender's remark": {
			texts: []string{"ana: placed", "ana: hello"}, shown: seqs{1, 2},
			change: func(_ *Store, h *operation.Handover, _ *Reader) { h.Carried = seqs{1} },
		},
		"calls that came by hand and were closed": {
			texts: []string{"ben: hello", "cy: placed", "ana: placed", "ana: plea"}, shown: seqs{3, 4}, owed: seqs{3},
			change: func(s *Store, h *operation.Handover, _ *Reader) {
				for _, seq := range (seqs{2, 3}) {
					saved, _ := s.Get(seq)
					h.Closed = append(h.Closed, call.Stub{Origin: saved.Report.Origin.ID})
				}
			},
		},
		"an address whose call may wait elsewhere, and one that went with its call": {
			texts: []string{"ana: place 12", "ben: plea", "ben: place 40"}, shown: seqs{1},
			change: func(_ *Store, h *operation.Handover, _ *Reader) { h.Sent, h.CallsFrom = 3, time.Now().Add(-time.Hour) },
		},
		"a plea that an earlier release has passed over": {
			texts: []string{"ana: plea"}, shown: seqs{1}, owed: seqs{1},
			change: func(_ *Store, h *operation.Handover, r *Reader) {
				h.Earlier, r.Overlooked = true, func(through uint64) seqs { return seqs{through} }
			},
		},
		"reports that were counted behind a gap": {
			texts: []string{"a: hello", "b: hello", "c: hello", "d: hello", "e: hello"}, shown: seqs{2, 4},
			change: func(_ *Store, h *operation.Handover, _ *Reader) { h.Counted, h.Gaps = 1, [][2]uint64{{1, 2}, {3, 4}} },
		},
		"copies, of which one has not been counted": {
			texts: []string{"a: a copy", "b: a copy", "c: hello"}, shown: seqs{2},
			change: func(_ *Store, h *operation.Handover, _ *Reader) {
				h.Uncounted.AddRun(report.Run{First: report.OriginID{Producer: "p2", Boot: 7, Counter: 2}, Count: 1})
			},
		},
		"an older disk":                {texts: []string{"ana: placed", "ben: hello"}, change: rolledBack(0), shown: seqs{2}},
		"another disk":                 {texts: []string{"ana: placed", "ben: hello"}, change: rolledBack(1), shown: seqs{1, 2}},
		"an older disk, after a purge": {texts: []string{"ana: placed", "ben: hello"}, ended: purged, change: rolledBack(0)},
		"another disk, after a purge":  {texts: []string{"ana: placed", "ben: hello"}, ended: purged, change: rolledBack(1), shown: seqs{1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := logOf(t, c.texts...)
			reader, next := byFirstWord(c.ended.Drill), soon(s)
			h := operation.Handover{Counted: s.Head(), Cut: s.Head(), Sent: 1, CountedUntil: next.Time()}
			if h.Hash, _ = s.Hash(h.Cut); c.change != nil {
				c.change(s, &h, &reader)
			}
			order := operation.Order{List: operation.List{c.ended, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}
			must(t, s.Follow(t.Context(), order, reader))
			if shown, owed := shownSeqs(t, s), s.Owed(h.Sent); !slices.Equal(shown, c.shown) || !slices.Equal(owed, c.owed) || s.Owed(h.Sent+1) != nil {
				t.Errorf("the next operation has %v, and the hubs are owed %v", shown, owed)
			}
		})
	}
}

func TestAnUnsentDenialOfADrillOutlastsEverySwitchThatItsCloudletMisses(t *testing.T) {
	for name, later := range map[string][]bool{"real": {false}, "real, real": {false, false}, "real, drill, real": {false, true, false}} {
		t.Run(name, func(t *testing.T) {
			s := logOf(t, "ben: hello", "ana: "+report.NoDrill, "ben: hello")
			order := operation.Order{List: operation.List{{Drill: true}}, Handovers: map[operation.ID]operation.Handover{}}
			for i, isDrill := range later {
				next, h := soon(s)+operation.ID(i), operation.Handover{Counted: s.Head(), Cut: s.Head(), Sent: 1}
				h.Hash, _ = s.Hash(h.Cut)
				order.List, order.Handovers[next] = append(order.List, operation.Operation{ID: next, Drill: isDrill}), h
			}
			must(t, s.Follow(t.Context(), order, byFirstWord(true)))
			if shown := shownSeqs(t, s); !slices.Equal(shown, []uint64{2}) {
				t.Errorf("the last operation has %v", shown)
			}
		})
	}
}

func TestManyCarriedCallsLeaveTheRestBehind(t *testing.T) {
	s := logOf(t, "ben: hello")
	next := soon(s)
	pleas, h := make([]Submission, 21_000), operation.Handover{}
	for i := range pleas {
		pleas[i].Report, h.Carried = &report.Report{Text: "plea"}, append(h.Carried, uint64(i+2))
	}
	s.SaveAll(t.Context(), pleas)
	h.Counted, h.Sent, h.Cut = s.Head(), s.Head(), s.Head()
	h.Hash, _ = s.Hash(h.Cut)
	must(t, s.Follow(t.Context(), operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}, byFirstWord(false)))
	if shown := shownSeqs(t, s); !slices.Equal(shown, h.Carried) || s.Floor() != s.Head() {
		t.Errorf("the next operation has %d reports, and the floor %d", len(shown), s.Floor())
	}
}

func TestStretchesAreASetOfSeqs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var all stretches
		var plain [22]bool
		for range 10 {
			after, through, adds := rapid.Uint64Max(20).Draw(t, "after"), rapid.Uint64Max(20).Draw(t, "through"), rapid.Bool().Draw(t, "adds")
			if all = all.without(after, through); adds {
				all = all.with(after, through)
			}
			for seq := range uint64(len(plain)) {
				if after < seq && seq <= through {
					plain[seq] = adds
				}
				if all.has(seq) != plain[seq] {
					t.Fatalf("%v is wrong about %d", all, seq)
				}
			}
			for i := 1; i < len(all); i++ {
				if all[i-1][1] >= all[i][0] {
					t.Fatalf("%v touch", all)
				}
			}
		}
	})
}
