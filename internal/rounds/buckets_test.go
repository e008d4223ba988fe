package rounds

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
)

func TestWhatBucketsSave(t *testing.T) {
	first := newIdleFleet(t, 1).ledger.Newest()
	for _, size := range []int{3000, 30_000} {
		dice, all := rand.New(rand.NewPCG(1, 1)), *first
		for range size {
			all.Places = append(all.Places, rules.Place{Name: fmt.Sprintf("Heron %x School", dice.Uint64()), At: geo.FromDegrees(29+dice.Float64(), -89)})
		}
		to := (&rules.Rules{Settings: all.Settings, Lexicon: all.Lexicon, Places: all.Places}).Vocabulary().Entries()
		for _, edits := range []int{1, 10, 50, 300} {
			from := (&rules.Rules{Settings: all.Settings, Lexicon: all.Lexicon, Places: all.Places[edits:]}).Vocabulary().Entries()
			mask := new(to.Buckets()).Differing(new(from.Buckets()))
			t.Log(size, edits, len(message.PackVocabulary(to.Without(mask), to)), len(message.PackVocabulary(first.Vocabulary().Entries(), to)))
		}
	}
}
