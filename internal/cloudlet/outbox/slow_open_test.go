package outbox

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/homeward"
)

func TestASitesDecisionOnManyRowsIsHomeWithinAnEpoch(t *testing.T) {
	const epoch = 5 * time.Minute
	isLate := func(budget int64) (wrong error) {
		synctest.Test(t, func(t *testing.T) {
			box, err := Open(t.TempDir())
			messages, dice := make([]uint64, 1000), rand.New(rand.NewPCG(1, 1))
			for i := range messages {
				messages[i] = dice.Uint64()
			}
			if err != nil || box.Put(homeward.Item{Decision: new(decision(1, messages...))}) != nil {
				t.Fatal("the decision cannot be kept")
			}
			serve, began := box.Serve(budget, epoch), time.Now()
			var whole []byte
			for question, isWhole := (homeward.Question{}).Encode(), false; !isWhole; question = nil {
				piece, err := serve(t.Context(), question)
				if whole, isWhole = homeward.Join(whole, piece); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(began); took > epoch {
				wrong = fmt.Errorf("on %d bytes it takes %v", budget, took)
			}
		})
		return wrong
	}
	if err := isLate(256_000); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "site-decisions-trickle-home", isLate(12_000))
}
