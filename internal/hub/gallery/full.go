package gallery

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/photo"
)

// The states of a full-size photo.
const (
	None     = "none"
	Fetching = "fetching"
	Ready    = "ready"
	Failed   = "failed"
)

// Full is a full-size photo, or how far it has come.
type Full struct {
	State string
	// Data and ContentType are set once it is Ready.
	Data        []byte
	ContentType string
	// Size is zero until the cloudlet has prepared the photo.
	Received, Size int64
	// Reason gives the cause and the remedy, once it has Failed.
	Reason string
}

// RequestFull commits a request for the full-size photo of a preview. It may be
// called on any hub, and again after a failure. The error may be ErrNotFound,
// or one of the ledger's.
func (g *Gallery) RequestFull(photoID string, at time.Time) error {
	item, err := g.find(photoID)
	if err != nil || item.Cloudlet == "" {
		return err
	}
	return g.ledger.RequestFull(item.Photo.ID, at)
}

// Full gives the full-size photo of a preview, or ErrNotFound if there is no such preview.
func (g *Gallery) Full(photoID string) (Full, error) {
	item, err := g.find(photoID)
	if err != nil {
		return Full{}, err
	}
	if item.Cloudlet == "" {
		return Full{State: Failed, Reason: "an earlier release kept no note of which cloudlet has the original; choose a newer photo"}, nil
	}
	r, asked := g.request(item.Photo.ID)
	if !asked {
		return Full{State: None}, nil
	}
	full := Full{State: Fetching, Received: int64(g.files.size(r.Sum)), Size: int64(r.Size), Reason: r.Refusal}
	isHere := r.Arrived && full.Received == full.Size
	switch {
	case r.Refusal != "":
		full.State = Failed
	case !isHere && len(g.holdersOf(item.Photo.ID)) == 0:
		full.State, full.Reason = Failed, "the cloudlet that has the original is retired or revoked; choose another photo"
	case isHere:
		if full.Data, err = g.files.read(r.Sum); errors.Is(err, photo.ErrBadPreview) {
			return Full{State: Fetching, Size: full.Size}, nil
		}
		full.State, full.ContentType = Ready, photo.ContentType
	}
	return full, err
}

// request allows for one that another hub has just accepted.
func (g *Gallery) request(id photo.ID) (r ledger.FullRequest, asked bool) {
	for deadline := time.Now().Add(catchUpWait / 4); ; {
		changed, requests := g.ledger.Changed(), g.ledger.FullRequests()
		if i := slices.IndexFunc(requests, func(r ledger.FullRequest) bool { return r.Photo == id }); i >= 0 {
			return requests[i], true
		}
		if left := time.Until(deadline); !g.shared || left <= 0 || !sleep.TickOr(g.ctx, left, changed) {
			return r, false
		}
	}
}

// fetchSlice keeps what arrives, even of a slice that is cut short, and
// commits the photo's description and its end.
func (g *Gallery) fetchSlice(ctx context.Context, c *connection, h *holder, e backfill, length int) (received int, err error) {
	r, offset := *e.request, g.files.size(e.request.Sum)
	g.mu.Lock()
	target := photo.FullTargetBytes(h.uplink.BudgetBytes)
	g.mu.Unlock()
	slice := photo.Slice{Shot: e.item.Photo.Shot, Source: e.item.Photo.Source, FullTarget: target, Offset: offset, Length: length}
	err = c.exchange(ctx, slice, func(reply *bufio.Reader) error {
		sheet, err := photo.ReadSheet(reply)
		if err != nil {
			return err
		}
		if sheet != r.Sheet {
			// It is the first answer, a refusal, or other bytes than before, as another release may make.
			if r.Sheet, r.Arrived = sheet, false; offset > 0 {
				return nil
			}
		}
		data, err := io.ReadAll(io.LimitReader(reply, int64(min(length, sheet.Size-offset))))
		if received = len(data); received == 0 && offset < sheet.Size && err == nil {
			err = io.ErrUnexpectedEOF
		}
		return errors.Join(err, g.files.write(sheet.Sum, offset, data))
	})
	if r.Refusal == "" && r.Size > 0 && g.files.size(r.Sum) >= r.Size {
		data, _ := g.files.keep(r.Sum)
		if r.Arrived = photo.IsFull(data, r.Sum); !r.Arrived {
			r.Refusal = "the photo arrived damaged; ask for it again"
		}
	}
	if r != *e.request {
		err = errors.Join(err, g.ledger.UpdateFull(r))
	}
	return received, err
}
