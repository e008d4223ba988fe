package roaming

import (
	"testing"
	"time"

	"crest/internal/model/report"
)

func TestNoSearchOvertakesAVerdict(t *testing.T) {
	const settled = 3 * verdictsAtOnce
	b := NewBoard(1)
	claimOf := func(at string, n uint64) Claim {
		id := report.OriginID{Producer: at, Boot: 1, Counter: n + 1}
		return Claim{Sender: n, Version: Ref{Origin: id}, Standing: report.Origin{ID: id}, Seeks: true}
	}
	for n := range uint64(settled) {
		b.Post("p0", []Claim{claimOf("p0", n)}, time.Time{})
	}
	stray := claimOf("p1", settled-1)
	stray.Corrects = claimOf("p0", settled-1).Version
	b.Post("p1", []Claim{stray}, time.Time{})
	verdicts, searches := 0, 0
	for n, ok := b.Next("p0", Cursor{}); ok; n, ok = b.Next("p0", n.Through) {
		if verdicts += len(n.Verdicts); verdicts == settled {
			searches += len(n.Sought)
		}
	}
	if searches != 1 {
		t.Errorf("%d searches follow the last of %d verdicts", searches, verdicts)
	}
}
