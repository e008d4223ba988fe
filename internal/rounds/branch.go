package rounds

import (
	"slices"

	"crest/internal/model/fork"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
)

// keptInstances is how many of a cloudlet's processes the hub remembers.
const keptInstances = 8

// recognise decides from a Hello whether the log is one that may lack confirmed reports.
// If it is not, the link's first question still checks it against the mark's hash.
func (p *peer) recognise(hello message.Hello) {
	if p.mark == nil {
		p.mark = &ranking.Mark{Log: hello.Log, Forfeit: hello.Damaged}
		if was := p.accepted; was != nil {
			p.mark.Taught, p.mark.Former = was.Taught, slices.Concat(was.Former, was.Gaps)
			p.mark.Shared = hello.Starts.Shared(was.Starts)
			if p.mark.Forfeit = !acceptanceCovers(was, hello); p.mark.Forfeit {
				p.mark.Starts = was.Starts
			}
		}
	}
	if p.returnsAfterAnother(hello.Instance) {
		p.forfeit()
	}
	otherBranch := hello.Log != p.mark.Log || hello.Starts.Forgot(p.mark.Heard)
	if p.lost = p.mark.Forfeit || otherBranch; !p.lost {
		p.mark.Heard = hello.Starts.Last()
	} else {
		p.refuse(fork.Branch{Log: hello.Log, Start: hello.Starts.Last()})
	}
}

// refuse notes the log whose loss an operator may accept. While the ledger still
// has the acceptance of an earlier loss, only a forfeit mark can take its place.
func (p *peer) refuse(log fork.Branch) {
	p.mark.Refused, p.mark.Forfeit = log, p.mark.Forfeit || p.accepted != nil && !p.markSaved
}

// acceptanceCovers reports whether a log has lost no more than an operator gave up in accepting a mark's loss.
// An acceptance that came before any log was refused covers one that has lost only starts which the hubs had heard of.
func acceptanceCovers(was *ranking.Mark, hello message.Hello) bool {
	switch hello.Log {
	case was.Refused.Log:
		return !hello.Starts.Forgot(was.Refused.Start)
	case was.Log:
		return true
	}
	return was.Refused.Log == 0 && !hello.Starts.Skips(was.Heard)
}

// returnsAfterAnother notes a process that calls, and reports whether it shows a clone.
func (p *peer) returnsAfterAnother(instance uint64) bool {
	i := slices.Index(p.instances, instance)
	if i < 0 {
		p.instances = append(p.instances[max(len(p.instances)-keptInstances+1, 0):], instance)
		return false
	}
	return i < len(p.instances)-1
}

// followBranch keeps in the mark the starts of the log whose answers count.
func (p *peer) followBranch(refusal ranking.Reason) {
	failedCheck := refusal == ranking.DataLost && !p.link.answered
	if failedCheck && !p.lost {
		p.refuse(fork.Branch{Log: p.mark.Log, Start: p.mark.Heard})
	}
	switch {
	case refusal == "":
		p.mark.Starts, p.mark.Refused = p.link.starts, fork.Branch{}
	case failedCheck && p.link.starts.Last() == p.mark.Starts.Last():
		p.mark.Starts = nil // The log has forked without a start, so they do not tell where.
	}
}
