package cloudlet

import (
	"log/slog"

	"crest/internal/cloudlet/ranked"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// noteRanked takes the hub's word of the rankings that have counted this log.
func (u *uplink) noteRanked(notes []message.Note) {
	for _, note := range notes {
		holds, err := taskLog{u: u}.Holds(*note.Under.Check)
		if holds {
			err = ranked.Note(u.held.dir, u.log, tally.Start(note.Cuts), note.Cuts.Cut)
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
