package ledger

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/operation"
)

// Neither cloudlet's form had said "exercise" by its third report, and the post p1 knows that only of its own.
func TestAPostKnowsThatItsNeighboursUnwarnedCallerIsReal(t *testing.T) {
	began := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	post := Seed{Operations: operation.List{{}, {ID: operation.ID(began.UnixMilli()), Drill: true}}, Warnings: map[string]operation.Warning{"p1": {Unwarned: 3}}}
	isAnActor := func(cloudlet string) error {
		if !post.isReal(cloudlet, &call.Call{Seq: 3, Received: began.Add(time.Second)}) {
			return errors.New("the post takes the caller for an actor")
		}
		return nil
	}
	if err := isAnActor("p1"); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "post-takes-a-neighbour-for-an-actor", isAnActor("p2"))
}
