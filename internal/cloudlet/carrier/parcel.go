package carrier

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"

	"crest/internal/cloudlet/store"
	"crest/internal/model/holding"
	"crest/internal/photo"
)

// packsTo is how many bytes of lines pack into one, at worst, since most of a line is alike in all.
const packsTo = 3

var errParcelIsFull = errors.New("the parcel is full")

// parcel returns the next of the copies that a hub has ordered, packed for Carry, and the seq of the last. It is empty if there are no more.
func (h *Holdings) parcel(ctx context.Context, order holding.Order) (packed []byte, through uint64, _ error) {
	previewBytes := photo.TargetBytes(int64(order.Room))
	if order.Previews && uint64(previewBytes) > order.Room {
		return nil, 0, nil
	}
	var lines bytes.Buffer
	e := newExporter(h.log, h.rules())
	err := h.log.Scan(order.After, h.log.Head(), func(saved store.Saved) error {
		unwanted := order.Unfaded && e.hasFaded(saved) || order.Previews && saved.Photos == 0
		if isOrEndsOne := order.Copies.Has(saved.Report.Origin.ID) || order.Copies.Has(saved.Report.CorrectsOrigin); unwanted || !isOrEndsOne {
			return ctx.Err()
		}
		digests, err := h.log.Digests(saved.Seq)
		if err != nil {
			return err
		}
		line := e.line(exported{saved, digests})
		if order.Previews {
			line.Previews = WithPreviews{h.log}.firstPreview(ctx, saved, previewBytes)
		}
		if err := json.NewEncoder(&lines).Encode(line); err != nil {
			return err
		}
		if through = saved.Seq; order.Previews || uint64(lines.Len()) >= packsTo*order.Room {
			return errParcelIsFull
		}
		return nil
	})
	if errors.Is(err, errParcelIsFull) {
		err = nil
	}
	if err != nil || through == 0 {
		return nil, 0, err
	}
	return Pack(lines.Bytes()), through, nil
}

// firstPreview returns, for a Line, that of a report's first photo that can be read.
func (l WithPreviews) firstPreview(ctx context.Context, saved store.Saved, size int) map[int][]byte {
	for n := range saved.Photos {
		if original, err := l.Photo(saved.Seq, n); err == nil {
			if preview, err := photo.Make(ctx, original, size); err == nil {
				return map[int][]byte{n: preview.Data}
			}
		}
	}
	return nil
}
