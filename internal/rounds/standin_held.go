package rounds

import (
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/tally"
)

// heldLog is the part of a logCopy that outlasts its link. The next link's stand-in adopts it, if the same process shows that its log still reaches as far.
type heldLog struct {
	instance, log uint64
	// reach is the furthest of the epochs' own cuts that the cloudlet has affirmed.
	reach message.Check
	votes map[votesKey]*replica.Replica
	// censuses has nil for one that the cloudlet lacks.
	censuses tally.Censuses
	excerpt  heldExcerpt
}

func newHeldLog(of message.Hello) *heldLog {
	return &heldLog{instance: of.Instance, log: of.Log, votes: map[votesKey]*replica.Replica{}, censuses: tally.Censuses{}}
}

func (h *heldLog) isOf(hello message.Hello) bool {
	return h.instance == hello.Instance && h.log == hello.Log
}

func (h *heldLog) noteReach(check message.Check) {
	if check.Cut >= h.reach.Cut {
		h.reach = check
	}
}

func (h *heldLog) replica(key votesKey) *replica.Replica {
	if h.votes[key] == nil {
		h.votes[key] = &replica.Replica{}
	}
	return h.votes[key]
}

// adopt takes all that another has of the log up to a seq.
func (h *heldLog) adopt(other *heldLog, through uint64) {
	for key, votes := range other.votes {
		for _, run := range runsOf(votes.Window(nil, ranking.Cuts{}), votes.Held().Within(replica.Spans{{Through: through}})) {
			h.replica(key).Add(run)
		}
	}
	for scope, census := range other.censuses {
		if census != nil && h.censuses[scope] == nil && max(census.Through, census.Late.Through) <= through {
			h.censuses[scope] = census
		}
	}
}
