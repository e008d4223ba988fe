package cloudlet

import (
	"log/slog"

	"crest/internal/cloudlet/ranked"
	"crest/internal/rounds/message"
)

// noteRanked takes the hub's word of the rankings that have counted this log.
func (u *uplink) noteRanked(counted []message.Ranked) {
	for _, run := range counted {
		holds, err := taskLog{u: u}.Holds(run.Check)
		if holds {
			err = ranked.Note(u.held.dir, u.log, run.After, run.Cut)
		}
		if err != nil {
			slog.Debug("cannot note which reports are ranked", "error", err)
		}
	}
}

// noteOffer remembers an answer's cut, in case the hub's word never comes. The caller holds u.mu.
func (u *uplink) noteOffer(o ranked.Offer) {
	isAside, addsNothing := u.censuses != nil, o.Cut == u.offered.Cut && o.Epoch >= u.offered.Epoch
	if isAside || addsNothing {
		return
	}
	u.offered = o
	if err := ranked.NoteOffer(u.log.Dir(), o); err != nil {
		slog.Debug("cannot note which reports may be ranked", "error", err)
	}
}
