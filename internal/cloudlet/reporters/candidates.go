package reporters

import (
	"context"
	"errors"

	"crest/internal/cloudlet/store"
	"crest/internal/step/tally"
)

// ErrTooMany means that the scheme would take fewer bytes than the candidates.
var ErrTooMany = errors.New("too many reports may bear on the search")

// Candidates returns the votes that the search would match, for a cloudlet without the scheme to have the hub do that.
// They are the reports of trouble after Since, and the earlier ones of the same senders or texts.
func (s Search) Candidates(ctx context.Context, log Log, most int) (votes []tally.Vote, err error) {
	sought := known{}
	scan := func(after, through uint64, wanted func(voice) bool) error {
		return log.Scan(min(after, through), through, func(saved store.Saved) error {
			if v := voiceOf(saved); wanted(v) {
				if vote, isTrouble := s.troubleOf(saved); isTrouble {
					if votes = append(votes, vote); saved.Seq > s.Since {
						sought.add(v)
					}
				}
			}
			if len(votes) > most {
				return ErrTooMany
			}
			return ctx.Err()
		})
	}
	if err = scan(s.Since, s.Through, func(voice) bool { return true }); err == nil && len(votes) > 0 {
		err = scan(s.From, s.Since, sought.has)
	}
	return votes, err
}
