package photoserver

import (
	"context"
	"sort"

	"crest/internal/photo"
)

// List answers a photo.Listing.
func (a *Server) List(ctx context.Context, question []byte) ([]byte, error) {
	q, err := photo.DecodeListing(question)
	if err != nil {
		return nil, err
	}
	members, counted := a.counts.Members(ctx, q.Question)
	listed := photo.Listed{Uncounted: !counted, Total: len(members)}
	if before := q.Before.Received.UnixMilli(); !q.Before.Received.IsZero() {
		members = members[sort.Search(len(members), func(i int) bool {
			at := a.saved(members[i]).Received.UnixMilli()
			return at < before || at == before && members[i] < q.Before.Seq
		}):]
	}
	for _, seq := range members[:min(len(members), q.Limit)] {
		listed.Stamps = append(listed.Stamps, photo.Stamp{Seq: seq, Received: a.saved(seq).Received})
	}
	return listed.Encode(), nil
}

// Pick answers a photo.Pick. A report that alone is too long comes as an excerpt.
func (a *Server) Pick(_ context.Context, question []byte) (answer []byte, _ error) {
	pick, err := photo.DecodePick(question)
	for _, seq := range pick.Seqs {
		r := forHub(a.saved(seq))
		if r.Bytes() > pick.Bytes {
			r.Content.Text, r.Content.Place, r.Content.Tags = photo.Excerpt(r.Content.Text), photo.Excerpt(r.Content.Place), nil
		}
		more := photo.AppendReport(answer, r)
		if len(answer) > 0 && len(more) > pick.Bytes {
			break
		}
		answer = more
	}
	return answer, err
}
