package fork

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/base/wire"
)

// log is the model: every report and start is a number that is never given twice.
type log struct {
	chain           Chain
	reports, starts []uint32
}

func TestChainsTellWhereCopiesOfALogPart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var unique uint32
		start := func(l log) log {
			unique++
			l.chain = l.chain.Then(Start{l.chain.Last().Number + 1, unique, uint64(len(l.reports))})
			l.starts, l.reports = append(slices.Clone(l.starts), unique), slices.Clone(l.reports)
			return l
		}
		logs := []log{start(log{})}
		pick := func(t *rapid.T) *log { return &logs[rapid.IntRange(0, len(logs)-1).Draw(t, "log")] }
		t.Repeat(map[string]func(*rapid.T){
			"save":    func(t *rapid.T) { l := pick(t); unique++; l.reports = append(l.reports, unique) },
			"restart": func(t *rapid.T) { l := pick(t); *l = start(*l) },
			"copy":    func(t *rapid.T) { logs = append(logs, start(*pick(t))) },
			"": func(t *rapid.T) {
				a, b := pick(t), pick(t)
				if a == b {
					return
				}
				both, same := min(len(a.reports), len(b.reports)), 0
				for same < both && a.reports[same] == b.reports[same] {
					same++
				}
				whole := max(len(a.starts), len(b.starts)) <= Kept
				if got := int(a.chain.Shared(b.chain)); got > same || whole && got != same {
					t.Fatalf("%v and %v share %d reports, not %d", a, b, same, got)
				}
				forgot := !slices.Contains(a.starts, b.chain.Last().Nonce)
				if got := a.chain.Forgot(b.chain.Last()); got != forgot && (whole || got) {
					t.Fatalf("%v has forgotten the last start of %v: %t", a, b, got)
				}
			},
		})
	})
}

func TestAStartThatTheWitnessOrAMergeAnswersForIsNotForgotten(t *testing.T) {
	first, ours, theirs := Start{1, 11, 0}, Start{2, 22, 5}, Start{2, 33, 5}
	if skipping := (Chain{first, {3, 44, 5}}); skipping.Forgot(ours) {
		t.Error("a start on another folder is forgotten")
	}
	own := Chain{first, ours, {3, 55, 6}}
	merged := own
	for range 2 { // once for each extract
		merged = Chain{first, theirs}.Joining(merged, 9)
	}
	if slices.ContainsFunc(append(own, theirs), merged.Forgot) || merged.Shared(own) != 5 {
		t.Errorf("the merged chain is %v", merged)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{1, 1, 0, 0, 0, 7, 3})
	f.Fuzz(func(t *testing.T, data []byte) {
		var again wire.Writer
		c := Decode(wire.NewReader(data))
		if c.Encode(&again); !slices.Equal(c, Decode(wire.NewReader(again))) {
			t.Errorf("%v does not survive", c)
		}
	})
}
