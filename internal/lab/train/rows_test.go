package train

import (
	"testing"

	"crest/internal/step/sense"
)

// Training saw none of these messages. Each limit is a share, so that no one sentence has to be right.
func TestPleasGetARowAndOtherMessagesDoNotCrowdThem(t *testing.T) {
	judge := NewJudge(sense.Builtin())
	score := func(files ...string) (pleas, others Rows) {
		pleas, _, others = judge.ScoreRows(mustParse(t, Parse, files...))
		return pleas, others
	}
	if pleas, _ := score("unseen/tuned.txt", "unseen/judged.txt", "unseen/more.txt", "unseen/last.txt", "indirect/messages.txt", "typed/hard.txt"); pleas.Any().Value() < 0.98 {
		t.Errorf("pleas that only describe their danger: %v", pleas)
	}
	if pleas, _ := score("screen/foreign.txt"); pleas.Any().Value() < 0.98 {
		t.Errorf("pleas in other languages: %v", pleas)
	}
	if _, typos := score("screen/typos.txt"); 5*typos.Unread > typos.Of {
		t.Errorf("mistyped English and Spanish: %v", typos)
	}
	if _, alerts := score("screen/alerts.txt"); 10*alerts.Calls > alerts.Of {
		t.Errorf("public alerts, appeals and word that people are safe: %v", alerts)
	}
	if _, others := score("held-out.txt", "chatter.txt", "typed/en.txt", "typed/es.txt"); others.Any().Value() > 0.25 {
		t.Errorf("everyday messages: %v", others)
	}
}

func TestMostAllClearsAreHeardAndFewRemarksEndATrouble(t *testing.T) {
	talks := mustParse(t, ParsePairs, "indirect/pairs.txt", "typed/pairs.txt", "later/pairs.txt", "later/last-pairs.txt")
	if s := NewJudge(sense.Builtin()).ScoreTalks(talks); s.Heard.Value() < 0.85 || s.Ended.Value() > 0.01 {
		t.Error(s)
	}
}

func TestARetweetIsKnownByARunOfItsWords(t *testing.T) {
	seen := map[string]bool{}
	for _, c := range []struct {
		text string
		want bool
	}{
		{"family of six on a roof at 9 Pine Street", false},
		{"RT @USER: Family of six on a roof at 9 Pine #rescue", true},
		{"family of six needs food at 9 Pine Street", false},
	} {
		if repeats(c.text, seen) != c.want {
			t.Errorf("%q is a repeat: %t", c.text, !c.want)
		}
	}
}
