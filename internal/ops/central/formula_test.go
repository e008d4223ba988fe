package central

import (
	"cmp"
	"encoding/csv"
	"strings"
	"testing"
)

func TestASendersIDIsNoFormulaInCSV(t *testing.T) {
	var lines, rankings []string
	for _, id := range []string{"=1+1", "-SUM(A1)", "-5", "007"} {
		lines = append(lines, strings.Replace(line("p1", id, id, "10:00:00", 0), "Pelican Bridge is down", "we are trapped", 1))
	}
	var out strings.Builder
	file, calls := fileOf(lines...), csv.NewWriter(&out)
	err := cmp.Or(Rank(file, rulesOf(t, "2"), nil, summary(&rankings)), file.WriteCalls(calls))
	if calls.Flush(); err != nil || out.String() != "p1,'=1+1\np1,'-SUM(A1)\np1,-5\np1,007\n" {
		t.Errorf("%q, %v", &out, err)
	}
}
