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
