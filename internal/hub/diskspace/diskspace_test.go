package diskspace

import (
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestTheCopiesLeaveRoomOnTheVolumeAndInTheDeclaredSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		upTo := func(most int64, name string) int64 { return rapid.Int64Range(0, most).Draw(t, name) }
		total := 1000 + upTo(1<<40, "total")
		record := upTo(total, "record")
		copies := upTo(total-record, "copies")
		others, declared := upTo(total-record-copies, "others"), upTo(2*total, "declared")
		allowed := roomOn(disk{total - record - copies - others, total}, declared, record, copies).forCopies()
		limit := total - others
		if declared > 0 {
			limit = min(limit, declared)
		}
		if allowed > 0 && record+allowed > limit || record+allowed+copiesMargin < limit {
			t.Fatalf("the copies may take %d beside %d, of %d", allowed, record, limit)
		}
	})
}
