package cloudlet

import (
	"testing"

	"crest/internal/cloudlet/ranked"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
)

func TestOnlyTheHubsWordOfARankingMarksReportsAsCounted(t *testing.T) {
	log := logOfFires(t, 29.3, 3)
	hash, err := log.Hash(2)
	must(t, err)
	told := message.Question{Notes: []message.Note{
		{Cuts: ranking.Cuts{Cut: 2, Earlier: []uint64{1}}, Under: &message.Question{Check: &message.Check{Cut: 2, Hash: hash}}},
		{Cuts: ranking.Cuts{Cut: 3}, Under: &message.Question{Check: &message.Check{Cut: 3, Hash: hash}}}, // of another log
	}}
	uplinkOf(log, newResponder()).noteRanked(told.Ranked())
	if runs := ranked.Load(log.Dir(), log); runs.Has(1) || !runs.Has(2) || runs.Has(3) {
		t.Errorf("the runs are %v", runs)
	}
}
