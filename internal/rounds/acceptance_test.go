package rounds

import (
	"math/rand/v2"
	"testing"

	"crest/internal/model/fork"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
)

func acceptLossOf(p *peer) {
	(&Coordinator{peers: []*peer{p}}).SetMarks(map[string]ranking.Mark{p.ID: {Accepted: true}})
}

func TestAnAcceptanceCoversNoLaterLoss(t *testing.T) {
	lostAfterAcceptance := func(log uint64) bool {
		p := &peer{Member: Member{ID: "p0"}, mark: &ranking.Mark{Log: 1, Cut: 5}, markSaved: true}
		p.recognise(message.Hello{Log: 2, Damaged: true})
		acceptLossOf(p)
		p.recognise(message.Hello{Log: log, Damaged: true})
		return p.lost
	}
	if lostAfterAcceptance(2) {
		t.Error("the log whose loss was accepted is not counted")
	}
	if !lostAfterAcceptance(3) {
		t.Error("a log that lost more after the acceptance is counted")
	}
}

// A cloudlet restarts, loses its folder and calls, and an operator accepts, in any order.
func TestACloudletCountsOnlyIfItsLastLossWasAccepted(t *testing.T) {
	for seed := range uint64(500) {
		d := rand.New(rand.NewPCG(seed, 1))
		p, hello := &peer{Member: Member{ID: "p0"}}, message.Hello{Log: 1, Starts: fork.Chain{{Number: 1, Nonce: 1}}}
		p.recognise(hello)
		p.markSaved = true
		// unheard means that no hub has seen the last loss, and settled that it was accepted after one had.
		unaccepted, unheard, settled := false, false, true
		for turn := range 30 {
			next := fork.Start{Number: hello.Starts.Last().Number + 1, Nonce: 1}
			switch d.IntN(5) {
			case 0:
				hello.Starts = hello.Starts.Then(next)
			case 1:
				hello = message.Hello{Log: hello.Log + 1, Damaged: true, Starts: fork.Chain{next}}
				unaccepted, unheard, settled = true, true, false
			case 2:
				if unaccepted || p.lost {
					acceptLossOf(p)
					unaccepted, settled = false, !unheard
				}
			default:
				p.recognise(hello)
				if p.markSaved, unheard = true, false; unaccepted && !p.lost || settled && p.lost {
					t.Fatalf("seed %d, turn %d: the loss is accepted: %t, and the cloudlet counts: %t", seed, turn, !unaccepted, !p.lost)
				}
			}
		}
	}
}
