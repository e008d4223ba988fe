package ledger

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/step"
)

func TestACloudletKeepsItsSeatWhoeverIsMissing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, seats := &step.Snapshot{Events: make([]step.Shares, 1)}, []int(nil)
		var missing []ranking.Missing
		for seat, part := range rapid.SliceOf(rapid.SampledFrom([]string{"missing", "holds", "counted"})).Draw(t, "fleet") {
			id := fmt.Sprintf("p%04d", seat)
			if part == "missing" {
				missing = append(missing, ranking.Missing{ID: id})
				continue
			}
			if part == "holds" {
				s.Events[0].Holders, seats = append(s.Events[0].Holders, len(s.Producers)), append(seats, seat)
			}
			s.Producers = append(s.Producers, id)
		}
		stored := seated(s, rapid.Permutation(missing).Draw(t, "order"))
		if got := stored.Events[0].Holders; !reflect.DeepEqual(got, seats) {
			t.Fatalf("the holders in the seats %v are stored as %v", seats, got)
		}
		text, _ := json.Marshal(stored)
		var read seatedSnapshot
		if err := json.Unmarshal(text, &read); err != nil || !reflect.DeepEqual(read.unseated(), s) {
			t.Fatalf("%+v is read as %+v (%v)", s, read, err)
		}
	})
}
