package rounds

import (
	"maps"
	"time"

	"crest/internal/model/ranking"
)

// A message that the hub cannot use ends its link, and a new link usually cures that. If it does not, the same question would get the
// same answer for ever. So a cloudlet that fails twice over one epoch counts as away for that epoch, and is asked ever more rarely.
// One whose stand-in fails twice answers for itself, so that a fault in its votes costs only the epochs that need them.

// failures are one cloudlet's.
type failures struct {
	byEpoch map[int64]*failure
	// standIn counts those of its stand-ins, the last of which was while standInAt was the latest ranked epoch.
	standIn   int
	standInAt int64
}

type failure struct {
	times int
	// restsUntil is zero unless the cloudlet is being spared the epoch's questions.
	restsUntil time.Time
}

// noteBadAnswer follows an answer about an epoch that has cost the link.
func (f *failures) noteBadAnswer(epoch int64, now time.Time) {
	const mostDoublings = 6
	if f.byEpoch == nil {
		f.byEpoch = map[int64]*failure{}
	}
	if f.byEpoch[epoch] == nil {
		f.byEpoch[epoch] = &failure{}
	}
	own := f.byEpoch[epoch]
	if own.times++; own.times > 1 {
		own.restsUntil = now.Add(refusedFor << min(own.times-2, mostDoublings))
	}
}

// refusal returns why the cloudlet is not asked about an epoch, or nothing.
func (f *failures) refusal(epoch int64) ranking.Reason {
	if own := f.byEpoch[epoch]; own != nil && !own.restsUntil.IsZero() {
		return ranking.Unreachable
	}
	return ""
}

// endRest has a cloudlet asked about an epoch again, once it has rested.
func (c *Coordinator) endRest(p *peer, epoch int64) {
	if own := p.failures.byEpoch[epoch]; own != nil && !own.restsUntil.IsZero() && c.reached(own.restsUntil) {
		own.restsUntil = time.Time{}
	}
}

// forgetFailures keeps those of the epochs that are still wanted.
func (f *failures) forgetFailures(isWanted func(epoch int64) bool) {
	maps.DeleteFunc(f.byEpoch, func(epoch int64, _ *failure) bool { return !isWanted(epoch) })
}

func (c *Coordinator) noteFailedStandIn(p *peer) {
	if c.state.Epoch > p.failures.standInAt+settleEpochs {
		p.failures.standIn = 0
	}
	p.failures.standIn, p.failures.standInAt = p.failures.standIn+1, c.state.Epoch
}

// canBeQuiet reports whether a linked cloudlet may have a stand-in.
func (c *Coordinator) canBeQuiet(p *peer) bool {
	keepsFailing := p.failures.standIn > 1 && c.state.Epoch <= p.failures.standInAt+awaitedEpochs
	return p.link.canBeQuiet && !keepsFailing
}
