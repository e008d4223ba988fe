package ledger_test

import (
	"cmp"
	"errors"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func TestAClosingIsNotTakenToKnowOfAMergeThatItsAuthorMissed(t *testing.T) {
	const refused = 99
	sawNone := ledger.Conditions{GivesLastChange: true}
	for name, c := range map[string]struct {
		event                    string
		change                   ranking.ChangeType
		lastChange, ruling, want uint64
		epochsLater              int64
		conditions               ledger.Conditions
	}{
		"no word of what was seen":           {event: "E-1", want: 2},
		"none seen":                          {event: "E-1", conditions: sawNone, want: refused},
		"a merge that was missed":            {event: "E-2", lastChange: 1, want: refused},
		"one that was missed long ago":       {event: "E-1", lastChange: 1, epochsLater: 9, want: refused},
		"the merged-away ID":                 {event: "E-2", want: 1},
		"that ID, with the newest number":    {event: "E-2", lastChange: 2, epochsLater: 1, want: 1},
		"an ID that has long redirected":     {event: "E-2", epochsLater: 2, want: 2},
		"an old view of an unchanged event":  {event: "E-3", conditions: sawNone, want: 0},
		"a split that was missed":            {event: "E-1", change: ranking.Split, lastChange: 1, want: refused},
		"a split that was seen":              {event: "E-1", change: ranking.Split, lastChange: 2, want: 2},
		"a ruling's merge, which was missed": {event: "E-1", lastChange: 1, ruling: 1, want: refused},
	} {
		t.Run(name, func(t *testing.T) {
			l := lt.Open(t, t.TempDir())
			e := lt.Next(l, lt.Epoch, "School", "Academy", "Market")
			e.Ranking.Changes = []ranking.Change{
				{Seq: 1, Epoch: lt.Epoch, Type: ranking.Rules},
				{Seq: 2, Epoch: lt.Epoch, Type: cmp.Or(c.change, ranking.Merge), From: []string{"E-1", "E-2"}, To: []string{"E-1"}, Ruling: c.ruling},
			}
			lt.Commit(t, l, e)
			asked := rules.Ruling{By: "ops", Action: rules.MarkFalse, Events: []string{c.event}, LastChange: c.lastChange}
			got, _, err := l.RuleIf(asked, "", lt.During(lt.Epoch+1+c.epochsLater), c.conditions)
			if _, isStale := errors.AsType[*ledger.Conflict](err); isStale {
				got.LastChange, err = refused, nil
			}
			if err != nil || got.LastChange != c.want {
				t.Errorf("got %d, %v; want %d", got.LastChange, err, c.want)
			}
		})
	}
}
