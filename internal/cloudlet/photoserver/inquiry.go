package photoserver

import (
	"cmp"
	"context"
	"sort"
	"time"

	"crest/internal/photo"
)

// List answers a photo.Listing.
func (a *Server) List(ctx context.Context, question []byte) ([]byte, error) {
	q, err := photo.DecodeListing(question)
	if err != nil {
		return nil, err
	}
	const longestWait = 2 * time.Second // Someone is waiting for the page.
	waiting, stop := context.WithTimeout(ctx, longestWait)
	defer stop()
	members, counted := a.counts.Members(waiting, q.Question)
	listed := photo.Listed{Uncounted: !counted, Total: len(members)}
	if !counted {
		listed.Touches = a.touches(q.Question)
	}
	received := func(seq uint64) time.Time {
		saved, readErr := a.saved(seq)
		err = cmp.Or(err, readErr)
		return saved.Received
	}
	if before := q.Before.Received.UnixMilli(); !q.Before.Received.IsZero() {
		members = members[sort.Search(len(members), func(i int) bool {
			at := received(members[i]).UnixMilli()
			return at < before || at == before && members[i] < q.Before.Seq
		}):]
	}
	for _, seq := range members[:min(len(members), q.Limit)] {
		listed.Stamps = append(listed.Stamps, photo.Stamp{Seq: seq, Received: received(seq)})
	}
	return listed.Encode(), err
}

// Pick answers a photo.Pick. A report that alone is too long comes as an excerpt.
func (a *Server) Pick(_ context.Context, question []byte) (answer []byte, _ error) {
	pick, err := photo.DecodePick(question)
	for _, seq := range pick.Seqs {
		saved, err := a.saved(seq)
		if err != nil {
			return nil, err
		}
		r := photo.Picked{Report: forHub(saved)}
		if r.Shortened = r.Bytes() > pick.Bytes; r.Shortened {
			r.Content.Text, r.Content.Place, r.Content.Tags = photo.Excerpt(r.Content.Text), photo.Excerpt(r.Content.Place), nil
			r.Content.Contact = photo.Excerpt(r.Content.Contact)
		}
		more := photo.AppendReport(answer, r)
		if len(answer) > 0 && len(more) > pick.Bytes {
			break
		}
		answer = more
	}
	return answer, err
}
