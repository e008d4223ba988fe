package calls

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestALateDenialRecallsOnlyItsSendersMessagesAndOnlyOnce(t *testing.T) {
	for name, c := range map[string]struct {
		isClosed bool
		after    time.Duration
		want     []string
	}{
		"open":                {false, time.Hour, []string{"#30 ash"}},
		"open for a day":      {false, 24 * time.Hour, []string{"#30 ash"}},
		"closed as an actors": {true, time.Hour, []string{"#30 ash"}},
		"closed a day before": {true, 24 * time.Hour, nil},
	} {
		t.Run(name, func(t *testing.T) {
			db := check(openStore(t.TempDir()))
			defer db.Close()
			drill := newDraftIndex(db)
			if own := drill.plead(1, 1, "ana", "#30 ash"); c.isClosed {
				drill.close(own)
			}
			drill.plead(2, 1, "actor", "#40 oak")
			storm, _ := drill.switched(db, Choice{IsReal: func(string, *call.Call) bool { return false }})
			word := call.Call{Seq: 1, Origin: report.OriginID{Producer: "p2", Boot: 1, Counter: 1}, Received: noon.Add(c.after), Reporter: "ana", Text: report.NoDrill}
			word.Key, word.DeniesDrill = call.KeyOf(word.Origin), true
			delivered := &call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "p2", Batch: call.Batch{Calls: []call.Call{word}, Through: call.Mark{Seq: 1}}}}}
			storm.take(delivered)
			denials := storm.recalls()
			if len(denials) != 1 {
				t.Fatalf("the denials are %+v", denials)
			}
			recalled := &call.Entry{Format: call.Format, Recalls: []uint64{word.Key}, Quotes: drill.leftBehind(denials[0], true).Quotes}
			for range 2 {
				storm.take(recalled)
				storm.take(delivered)
				var houses []string
				for _, row := range storm.asRead() {
					if row.Name != "" {
						houses = append(houses, row.Name)
					}
				}
				if !slices.Equal(houses, c.want) || storm.recalls() != nil {
					t.Errorf("the storm has %+v, and the denials %+v", storm.asRead(), storm.recalls())
				}
			}
		})
	}
}
