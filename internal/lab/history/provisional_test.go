package history

import "testing"

func TestOnlyAProvisionalRankingFollowsARulingOfALaterEpoch(t *testing.T) {
	step := Step{Rulings: []Ruling{{Seq: 1, Action: Mute, Reporter: "spammer", FromEpoch: 8}}}
	for _, provisional := range []bool{false, true} {
		e := entry{Ranking: &Ranking{Edition: Edition{7, 1}}, step: step, provisional: provisional}
		if muted := new(judge).rulesOf(e).muted["spammer"]; muted != provisional {
			t.Errorf("with provisional = %t, muted is %t", provisional, muted)
		}
	}
}
