package alarm

import (
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

// A correction by ID may be saved before its call, when there is nothing for it to correct. So it travels again behind the call, in the same batch.

// overtakerOf returns the seq of the correction that came before a report, or 0 if the log has lost it.
func (a *Alarm) overtakerOf(got *reading) (seq uint64, err error) {
	const chunk = 200
	for through := got.Seq - 1; through > 0 && seq == 0 && err == nil; through -= min(through, chunk) {
		err = a.reports.Scan(through-min(through, chunk), through, func(saved store.Saved) error {
			if saved.Report.Reporter == got.Report.Reporter && saved.Report.CorrectsID == got.Report.ID {
				seq = saved.Seq
			}
			return nil
		})
	}
	return seq, err
}

// lateCorrection returns the correction that overtook a call, as a word on that call.
func (a *Alarm) lateCorrection(r reader, it *item, overtaken *call.Call) (call.Call, error) {
	plea, err := a.reports.Get(it.seq)
	if err != nil {
		return call.Call{}, err
	}
	saved, err := a.reports.Get(it.overtaker)
	if err != nil {
		return call.Call{}, err
	}
	got, w := r.read(saved), &word{says: call.FollowUp, corrects: overtaken.Key}
	if !got.Danger { // a plea has a row of its own already, and only adds to this one
		r.wordOnCorrected(w, got, r.read(plea))
	}
	c := r.callWith(got, w)
	// The hubs may have it already, as a word on nothing. Here it is its sender's last.
	c.Key, c.Flood = max(c.Key^overtaken.Key, 1), overtaken.Flood
	if c.Origin ^= overtaken.Origin; c.Origin == overtaken.Origin || overtaken.Origin == 0 { // one of the two has none
		c.Origin = 0
	}
	c.Received = time.UnixMilli(max(overtaken.Received.UnixMilli(), 0) + 1).UTC()
	return c, nil
}
