package alarm

import (
	"slices"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestARepeatThatComesAgainByItselfCountsOnceAndReopensNothing(t *testing.T) {
	const repeats = usualRun + 4
	home := newBoard(newBench(t))
	home.save(slices.Repeat([]report.Report{says("a", atElm, "")}, repeats)...)
	must(0, home.decide(home.settle()[0], call.Closed))
	carrier := home.neighbour()
	carrier.save(home.export(repeats)[usualRun-2:]...)
	if rows := carrier.settle(); len(rows) != 1 || rows[0].Calls != repeats || rows[0].State != call.Closed {
		t.Errorf("the rows are %s, and the first has %d calls", summary(rows), rows[0].Calls)
	}
}

// The hubs tell a cloudlet that these were seen.
func TestEachRepeatIsNamedToTheHubs(t *testing.T) {
	const repeats = usualRun + 4
	b, named := newBench(t), map[report.OriginID]bool{}
	b.save(slices.Repeat([]report.Report{says("a", atElm, "")}, repeats)...)
	for _, c := range b.drain() {
		for _, origin := range append(c.Witnesses(), c.Origin) {
			named[origin] = true
		}
	}
	if len(named) != repeats {
		t.Errorf("%d of %d are named", len(named), repeats)
	}
}
