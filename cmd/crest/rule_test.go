package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

func TestRuleCommands(t *testing.T) {
	_, run := ruledHub(t)
	for _, c := range [][2]string{
		{"merge|E-1|E-2|--by|Sector 4|--note|one bridge", `Ruling 1 holds from epoch 11: merge E-1 E-2 (note: "one bridge")`},
		{"split|E-3|--lat|29.3|--lon|-89.9|--by|ops", "split E-3 at 29.3, -89.9"},
		{"split|E-3|--name|north span|--by|ops", `split E-3 "north span"`},
		{"keep-apart|E-1|E-3|--by|ops", "keep-apart E-1 E-3"},
		{"rename|E-1|Peñón\x1b[2J|--by|ops", `rename E-1 "Peñón\x1b[2J"`},
		{"add-place|Pier|--lat|0|--lon|0|--alias|a, b|--by|ops", `add-place "Pier" at 0, 0 also called ["a, b"]`},
		{"add-alias|--place|pier|muelle|--by|ops", `add-alias "pier" also called ["muelle"]`},
		{"add-alias|E-1|x|y|--by|ops", `add-alias E-1 also called ["x" "y"]`},
		{"resolve|E-1|--by|ops", "resolve E-1"},
		{"mark-false|E-3|--by|ops", "mark-false E-3"},
		{"mute|device-1|--by|ops", `mute "device-1"`},
		{"undo|1|--by|ops", "Ruling 12 holds from epoch 11: undo ruling 1"},
		{"list", `undone    "Sector 4"  merge E-1 E-2`},

		{"merg|E-1|E-2", `Error: unknown command "merg"`},
		{"undo|E-1", `Error: "E-1" is not the number of a ruling`},
		{"split|E-1|--by|ops", "Error: split takes one event, and"},
		{"add-place|X|--lat|NaN|--lon|0|--by|ops", "not on the map"},
		{"resolve|E-9|--by|ops", "Error: there is no event E-9"},
		{"list|--token|wrong", "Error: the token is missing or wrong"},
	} {
		if got := run(ruleCommand(), c[0]); !strings.Contains(got, c[1]) {
			t.Errorf("%q printed %q, want %q", c[0], got, c[1])
		}
	}
}

func TestRuleSaveAndLoad(t *testing.T) {
	l, run := ruledHub(t)
	dir := t.TempDir()
	rulesFile, places := filepath.Join(dir, "rules.yaml"), filepath.Join(dir, "places.csv")
	both := "|--rules|" + rulesFile + "|--places|" + places
	for _, c := range []struct {
		places, command, want string
		versions              int
	}{
		{"", "save" + both, "Wrote " + places, 1},
		{"", "save" + both, "exists", 1},
		{"name,aliases,lat,lon\nPier,,north,0\n", "load|--by|ops" + both, "Error: " + places, 1},
		{"name,aliases,lat,lon\nPier,,29,-89\n", "load|--by|ops" + both, places + " holds from epoch 11", 3},
		{"", "load|--by|ops" + both, places + " is what the hub has already", 3},
	} {
		if c.places != "" {
			if err := os.WriteFile(places, []byte(c.places), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if got := run(ruleCommand(), c.command); !strings.Contains(got, c.want) || len(l.RulesVersions()) != c.versions {
			t.Errorf("%q printed %q, and left %d versions", c.command, got, len(l.RulesVersions()))
		}
	}
}

func TestALapsedRulingIsNotListedAsInForce(t *testing.T) {
	l, run := ruledHub(t)
	run(ruleCommand(), "resolve|E-1")
	for i, c := range [][2]string{{"", "in force"}, {"no longer holds", "lapsed"}, {ranking.HoldsAgain.Note(), "in force"}} {
		e := lt.Next(l, int64(11+i))
		e.Ranking.Changes = []ranking.Change{{Seq: uint64(i + 1), Type: ranking.Ruling, Ruling: 1, Note: c[0]}}
		lt.Commit(t, l, e)
		if got := run(ruleCommand(), "list"); !strings.Contains(got, c[1]) {
			t.Errorf("want %q in %s", c[1], got)
		}
	}
}
