package rounds

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
)

func TestAnAcceptanceCoversNoLaterLoss(t *testing.T) {
	lostAfterAcceptance := func(log uint64) bool {
		p := &peer{Member: Member{ID: "p0"}, mark: &ranking.Mark{Log: 1, Cut: 5}, markSaved: true}
		p.recognise(message.Hello{Log: 2, Damaged: true})
		(&Coordinator{peers: []*peer{p}}).SetMarks(map[string]ranking.Mark{"p0": {Log: 1, Accepted: true}})
		p.recognise(message.Hello{Log: log, Damaged: true})
		return p.lost
	}
	if lostAfterAcceptance(2) {
		t.Error("the log whose loss was accepted is not counted")
	}
	var wrong error
	if !lostAfterAcceptance(3) {
		wrong = errors.New("a log that lost more after the acceptance is counted")
	}
	knownbug.Always(t, "accept-loss-covers-a-later-loss", wrong)
}
