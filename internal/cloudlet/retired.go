package cloudlet

import (
	"context"
	"encoding/binary"

	"crest/internal/cloudlet/status"
	"crest/internal/link"
)

// retirement holds for one link, since a cloudlet that is enrolled again gets a new one.
type retirement struct {
	conn      *link.Conn
	fromEpoch int64
}

func (h *health) hearRetired(_ context.Context, question []byte) ([]byte, error) {
	fromEpoch, _ := binary.Varint(question)
	h.retired.Store(&retirement{h.conn.Load(), fromEpoch})
	return nil, nil
}

// serves reports whether a hub answers the cloudlet, and has not said that its reports have stopped counting.
func (h *health) serves() bool {
	if word := h.retired.Load(); word != nil && word.conn == h.conn.Load() {
		now, known := h.log.Now()
		if !known || h.rules.Load().Settings.EpochOf(now) >= word.fromEpoch {
			return false
		}
	}
	return status.LinkOf(h.dialer.State()).Up
}
