package outbox

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/model/homeward"
)

func TestOneLargeDecisionKeepsToItsShareOfTheBudget(t *testing.T) {
	const budget, epoch = 12_000, 5 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		box, err := Open(t.TempDir())
		messages, dice := make([]uint64, 1000), rand.New(rand.NewPCG(1, 1))
		for i := range messages {
			messages[i] = dice.Uint64()
		}
		made := decision(1, messages...)
		if err != nil || box.Put(homeward.Item{Decision: &made}) != nil {
			t.Fatal("the decision cannot be kept")
		}
		serve, began := box.Serve(budget, epoch), time.Now()
		var whole []byte
		for question, isWhole := (homeward.Question{}).Encode(), false; !isWhole; question = nil {
			piece, err := serve(t.Context(), question)
			whole, isWhole = homeward.Join(whole, piece)
			if epochs := 1 + int(time.Since(began)/epoch); err != nil || len(whole) > epochs*budget/budgetShare {
				t.Fatalf("%d bytes have left in %d epochs (%v)", len(whole), epochs, err)
			}
		}
		if answer, err := homeward.DecodeAnswer(whole); err != nil || len(answer.Items) != 1 || !reflect.DeepEqual(*answer.Items[0].Decision, made) {
			t.Errorf("the hub gets %d items (%v)", len(answer.Items), err)
		}
	})
}
