package cloudlet

import (
	"errors"
	"sync/atomic"
	"time"

	"crest/internal/cloudlet/mirror"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
)

// Status is the answer to GET /v1/status.
type Status struct {
	ID string `json:"id"`
	// Reports is what becomes of a new report: it is saved, held or refused.
	Reports string `json:"reports"`
	status.Log
	Link  LinkStatus  `json:"link"`
	Clock ClockStatus `json:"clock"`
	// Mirror is nil for a cloudlet that has none.
	Mirror *mirror.Status `json:"mirror"`
}

// LinkStatus describes the link to the hubs.
type LinkStatus struct {
	Up bool `json:"up"`
	// SilentS is how many seconds ago the hub was last heard by this process.
	SilentS *float64 `json:"silent_s"`
}

// ClockStatus compares the machine's wall clock, which decides nothing, with the hub's.
type ClockStatus struct {
	// HubTime and SkewS are nil until the hub has been heard in this boot.
	HubTime *time.Time `json:"hub_time"`
	SkewS   *float64   `json:"skew_s"`
}

// health is what the parts of a cloudlet show of themselves.
type health struct {
	id     string
	log    *store.Store
	keeper *mirror.Keeper // nil without a mirror

	conn atomic.Pointer[link.Conn] // the latest link
}

func (h *health) ready() error {
	switch mode, _ := h.log.Mode(); mode {
	case store.Paused:
		return errors.New("the cloudlet is checking its reports against its mirror; wait, or see /v1/status")
	case store.Holding:
		return errors.New("the cloudlet holds reports without ranking them, until its mirror confirms its log; see /v1/status")
	}
	return nil
}

func (h *health) describe() any {
	mode, _ := h.log.Mode()
	fates := map[store.Mode]string{store.Numbering: "saved", store.Holding: "held", store.Paused: "refused"}
	s := Status{ID: h.id, Reports: fates[mode], Log: status.Of(h.log)}
	if conn := h.conn.Load(); conn != nil {
		s.Link.SilentS = seconds(time.Since(conn.LastHeard()))
		select {
		case <-conn.Done():
		default:
			s.Link.Up = true
		}
	}
	if now, ok := h.log.Now(); ok {
		s.Clock = ClockStatus{new(now.UTC()), seconds(time.Since(now))}
	}
	if h.keeper != nil {
		s.Mirror = new(h.keeper.Status())
	}
	return s
}

func seconds(d time.Duration) *float64 { return new(d.Round(time.Millisecond).Seconds()) }
