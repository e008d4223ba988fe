package carrier

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"

	"crest/internal/cloudlet/store"
	"crest/internal/model/holding"
	"crest/internal/model/report"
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
	isOrdered := func(saved *store.Saved) bool {
		isOrEndsOne := order.Copies.Has(saved.Report.Origin.ID) || order.Copies.Has(saved.Report.CorrectsOrigin)
		return isOrEndsOne && (!order.Unfaded || !e.hasFaded(*saved))
	}
	senders, err := h.sendersOf(order, isOrdered)
	if err != nil {
		return nil, 0, err
	}
	err = h.log.Scan(order.After, h.log.Head(), func(saved store.Saved) error {
		// A sender's lapsed reports go along, since they show whether a closed event is news to that sender.
		r := &saved.Report
		hasLapsed := r.CountedElsewhere || order.Copies.Has(r.Origin.ID) && !isOrdered(&saved)
		goesAlong := hasLapsed && !order.Previews && senders[senderOf(r)]
		if !goesAlong && !isOrdered(&saved) || order.Previews && saved.Photos == 0 {
			return ctx.Err()
		}
		digests, err := h.log.Digests(saved.Seq)
		if err != nil {
			return err
		}
		line := e.line(exported{saved, digests})
		if line.Lapsed = line.Lapsed || goesAlong; order.Previews {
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

// sender is a reporter at the cloudlet that they wrote to.
type sender struct{ cloudlet, reporter string }

func senderOf(r *report.Report) sender { return sender{r.Origin.ID.Producer, r.Reporter} }

// sendersOf returns those of an order's copies. It reads the log once for all of the order's parcels.
func (h *Holdings) sendersOf(order holding.Order, isOrdered func(*store.Saved) bool) (map[sender]bool, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if order.After > 0 && h.ordered != nil {
		return h.ordered, nil
	}
	h.ordered = map[sender]bool{}
	return h.ordered, h.log.Scan(0, h.log.Head(), func(saved store.Saved) error {
		if saved.Report.Reporter != "" && isOrdered(&saved) {
			h.ordered[senderOf(&saved.Report)] = true
		}
		return nil
	})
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
