package photoserver

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/photo"
	"crest/internal/step/feature"
)

const (
	// The newest maxTexts reports of an event are looked at.
	maxTexts = 64
	// A report travels whole, so one of over longReport bytes is a sample only for want of any other.
	longReport = 2000
)

func (a *Server) answerAll(ctx context.Context, to io.Writer, ask photo.Ask) error {
	for _, q := range ask.Questions {
		members, counted := a.counts.Members(ctx, q)
		texts, err := a.texts(q, members)
		if err != nil {
			return err
		}
		answer := photo.Answer{Uncounted: !counted, Texts: texts}
		if !counted {
			answer.Touches = a.touches(q)
		}
		for _, seq := range q.Shown {
			if counted && !slices.Contains(members, seq) {
				answer.Withdrawn = append(answer.Withdrawn, seq)
			}
		}
		if q.Photos {
			answer.Photos = newest(members, a.originals)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := photo.WriteAnswer(to, answer); err != nil {
			return err
		}
	}
	return nil
}

// texts gives the newest reports whose texts differ, but for those that the hub has.
func (a *Server) texts(q photo.Question, members []uint64) ([]photo.Report, error) {
	var short, long []photo.Report
	seen := map[string]bool{"": true}
	for _, seq := range members[:min(len(members), maxTexts)] {
		if len(short) == q.Texts {
			break
		}
		saved, err := a.saved(seq)
		if err != nil {
			return nil, err
		}
		r := forHub(saved)
		if !q.TextsAfter.IsZero() && r.Received.UnixMilli() <= q.TextsAfter.UnixMilli() {
			break
		}
		text := photo.Wording(r.Content.Typed())
		switch {
		case seen[text] || slices.Contains(q.HaveTexts, seq):
		case r.Bytes() > longReport:
			long = append(long, r)
		default:
			short = append(short, r)
		}
		seen[text] = true
	}
	if len(short) == 0 {
		return long[:min(len(long), 1)], nil
	}
	return short, nil
}

// forHub keeps of the contact only the words that the report repeats, which the hub takes out of what a viewer reads.
func forHub(saved store.Saved) photo.Report {
	saved.Report.ID, saved.Report.CorrectsID, saved.Report.CorrectsOrigin = "", "", report.OriginID{} // they serve only the sender's retries
	saved.Report.Contact = strings.Join(feature.RepeatedContact(&saved.Report), " ")
	return photo.Report{Seq: saved.Seq, Received: saved.Received, Content: saved.Report}
}

// saved reads a report. One that the log does not have is empty.
func (a *Server) saved(seq uint64) (saved store.Saved, err error) {
	err = a.reports.Scan(seq-1, seq, func(s store.Saved) error {
		saved = s
		return nil
	})
	if errors.Is(err, store.ErrNotFound) {
		return saved, nil
	}
	return saved, err
}
