package album

import (
	"context"
	"io"
	"iter"
	"slices"
	"sort"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/photo"
)

const (
	// hurryAfter is how long into an ask each answer is made as good as it can
	// be. After that one offer will do, so that every event soon has its first.
	hurryAfter = 500 * time.Millisecond
	// The newest maxPhotos photos and maxTexts reports of an event are looked at.
	maxPhotos = 48
	maxTexts  = 64
	// A report travels whole, so one of over longReport bytes is a sample only for want of any other.
	longReport = 2000
)

func (a *Album) answerAll(ctx context.Context, to io.Writer, ask photo.Ask) error {
	hurryAt := time.Now().Add(hurryAfter)
	for _, q := range ask.Questions {
		members, counted := a.members(ctx, q)
		answer := photo.Answer{Uncounted: !counted, Texts: a.texts(q, members)}
		for _, seq := range q.Shown {
			if counted && !slices.Contains(members, seq) {
				answer.Withdrawn = append(answer.Withdrawn, seq)
			}
		}
		if q.Photos > 0 {
			recent := members[:sort.Search(len(members), func(i int) bool { return members[i] <= q.PhotosAfter })]
			answer.Offers, answer.More = a.offers(ctx, q, a.sources(recent, ask.Target), hurryAt)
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

// offers prefers previews that look unlike the hub's and unlike each other.
func (a *Album) offers(ctx context.Context, q photo.Question, sources iter.Seq[photo.Source], hurryAt time.Time) (offers []photo.Offer, more bool) {
	var alike []photo.Offer
	shown, seen := slices.Clone(q.Have), slices.Clone(q.Have)
	for source := range sources {
		if len(offers)+len(alike) > 0 && !a.previews.ready(source) && time.Now().After(hurryAt) {
			more = true
			break
		}
		p := a.previews.get(ctx, source)
		if p == nil || p.Among(seen) == photo.Same {
			continue
		}
		seen = append(seen, p.Shot)
		offer := photo.Offer{Shot: p.Shot, Source: source, Size: len(p.Data)}
		if p.Among(shown) == photo.Alike {
			alike = append(alike, offer)
			continue
		}
		offers, shown = append(offers, offer), append(shown, p.Shot)
		if len(offers) == q.Photos {
			return offers, true
		}
	}
	offers = append(offers, alike...)
	return offers[:min(len(offers), q.Photos)], more
}

// sources lists the members' newest photos. Those whose previews are made
// already come first: they cost nothing, and the hub may have fetched them ahead.
func (a *Album) sources(members []uint64, target int) iter.Seq[photo.Source] {
	return func(yield func(photo.Source) bool) {
		made := a.previews.made(members, target)
		for _, source := range made {
			if !yield(source) {
				return
			}
		}
		count := 0
		for _, seq := range members {
			for index := range a.saved(seq).Photos {
				source := photo.Source{Seq: seq, Index: index, Target: target}
				if count++; count > maxPhotos || !slices.Contains(made, source) && !yield(source) {
					return
				}
			}
		}
	}
}

// texts gives the newest reports whose texts differ, but for those that the hub has.
func (a *Album) texts(q photo.Question, members []uint64) []photo.Report {
	var short, long []photo.Report
	seen := map[string]bool{"": true}
	for _, seq := range members[:min(len(members), maxTexts)] {
		if len(short) == q.Texts {
			break
		}
		r := forHub(a.saved(seq))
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
		return long[:min(len(long), 1)]
	}
	return short
}

func forHub(saved store.Saved) photo.Report {
	saved.Report.ID = ""                                   // it serves only the sender's retries
	saved.Report.CorrectsID, saved.Report.Contact = "", "" // samples are shown to viewers
	return photo.Report{Seq: saved.Seq, Received: saved.Received, Content: saved.Report}
}

// saved reads a report. One that cannot be read has no text and no photos
// here; the ranking's own scan is what reports a damaged log.
func (a *Album) saved(seq uint64) (saved store.Saved) {
	_ = a.reports.Scan(seq-1, seq, func(s store.Saved) error {
		saved = s
		return nil
	})
	return saved
}
