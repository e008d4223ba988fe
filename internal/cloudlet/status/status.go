// Package status is what a cloudlet and a mirror tell their operator: the same
// facts as JSON, as lines for a person, and as Prometheus metrics.
package status

import (
	"fmt"
	"time"

	"crest/internal/cloudlet/lan"
	"crest/internal/cloudlet/newcomer"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/model/health"
)

// Node is a Cloudlet or a Mirror.
type Node interface {
	Title() string
	Lines() []Line
	gauges() []gauge
}

// Cloudlet is a cloudlet's answer to GET /v1/status.
type Cloudlet struct {
	ID string `json:"id"`
	// Reports is what becomes of a new report: it is saved, held or refused.
	Reports string `json:"reports"`
	// Held is how many reports wait for a seq.
	Held uint64 `json:"held"`
	// WaitingCalls is how many life-safety calls wait for the link.
	WaitingCalls int `json:"waiting_calls"`
	Log
	Backlog Backlog          `json:"backlog"`
	Link    Link             `json:"link"`
	Budget  link.Usage       `json:"budget"`
	Clock   Clock            `json:"clock"`
	Limited newcomer.Limited `json:"limited"`
	Refused lan.Refused      `json:"refused"`
	// Mirror is nil for a cloudlet that has none.
	Mirror *Copy `json:"mirror"`
}

// Mirror is a mirror's answer to GET /v1/status.
type Mirror struct {
	Of     string `json:"mirror_of"`
	Linked bool   `json:"linked"`
	Log
}

// Log describes a node's store.
type Log struct {
	ID    string `json:"log"`
	Saved uint64 `json:"saved"`
	// Lost is how many reports have been given up.
	Lost uint64 `json:"lost"`
	Disk Disk   `json:"disk"`
	// Unwitnessed means that the witness cannot be written.
	Unwitnessed bool `json:"unwitnessed,omitempty"`
}

// Disk describes the volume that holds a store.
type Disk struct {
	State     string `json:"state"`
	FreeBytes int64  `json:"free_bytes"`
}

// Trouble returns what is wrong with the disk, if anything is.
func (d Disk) Trouble() (kind health.Kind, ok bool) {
	kind, ok = map[string]health.Kind{
		"low": health.DiskLow, "text-only": health.PhotosRefused, "full": health.DiskFull, "failing": health.DiskFailing, "hung": health.DiskHung,
	}[d.State]
	return kind, ok
}

// Backlog is the reports after the last cut that a hub was given.
type Backlog struct {
	Reports uint64 `json:"reports"`
	// OldestS is the age of the first. It is nil if there is none, or no hub's time to tell it by.
	OldestS *float64 `json:"oldest_s"`
	// Overdue means that it has waited for more than two epochs.
	Overdue bool `json:"overdue"`
}

// Link describes the link to the hubs.
type Link struct {
	Up bool `json:"up"`
	// SilentS is how many seconds ago the hub was last heard by this process.
	SilentS *float64 `json:"silent_s"`
	// Overdue means that the link is open, but not up, since the hub has stopped answering.
	Overdue bool `json:"overdue,omitempty"`
	OverTCP bool `json:"over_tcp,omitempty"`
	// Via is the address of the neighbour that the link goes through, if any.
	Via string `json:"via,omitempty"`
	// Trouble is the latest failure of a link that is not up.
	Trouble string `json:"trouble,omitempty"`
}

// LinkOf describes a link as it is now.
func LinkOf(s link.State) Link {
	l := Link{Up: s.Up && !s.Overdue, Overdue: s.Overdue, OverTCP: s.OverTCP, Via: s.Via}
	if !s.LastHeard.IsZero() {
		l.SilentS = Seconds(time.Since(s.LastHeard))
	}
	if !l.Up {
		l.Trouble = s.Trouble
	}
	return l
}

// Clock compares the machine's wall clock, which decides nothing, with the hub's.
type Clock struct {
	// HubTime and SkewS are nil until the hub has been heard in this boot.
	HubTime *time.Time `json:"hub_time"`
	SkewS   *float64   `json:"skew_s"`
}

// Copy is what a cloudlet knows of its mirror.
type Copy struct {
	// State is in-step, catching-up, restoring, down or contested.
	State string `json:"state"`
	// Unmirrored is how many reports the mirror is not known to have.
	Unmirrored uint64 `json:"unmirrored"`
	Error      string `json:"error,omitempty"`
}

// Of describes a store as it is now.
func Of(s *store.Store) Log {
	position, _ := s.Position()
	free, state := s.Space()
	if s.Stalled() {
		state = "hung"
	} else if s.Failing() {
		state = "failing"
	}
	return Log{fmt.Sprintf("%016x", position.LogID), position.Head, position.Voids, Disk{state, free}, s.Unwitnessed()}
}

// Seconds gives a duration as the status does.
func Seconds(d time.Duration) *float64 { return new(d.Round(time.Millisecond).Seconds()) }
