package cloudlet

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/lan"
	"crest/internal/cloudlet/mirror"
	"crest/internal/cloudlet/newcomer"
	"crest/internal/cloudlet/outbox"
	"crest/internal/cloudlet/remote"
	"crest/internal/cloudlet/replies"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/model/dispatch"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/step/tally"
	"crest/internal/upgrade/stage"
)

// overdueEpochs is how long a report may wait to be counted: for its own epoch
// to end, and one more for a slow round.
const overdueEpochs = 2

// health is what the parts of a cloudlet show of themselves.
type health struct {
	id string
	// instance tells this run of the cloudlet from a clone of it.
	instance uint64
	log      *store.Store
	keeper   *mirror.Keeper // nil without a mirror
	dialer   *link.Dialer
	amended  *remote.Amended
	stage    *stage.Stage
	upgrader *remote.Upgrader
	limiter  *newcomer.Limiter
	local    *lan.Guard
	outbox   *outbox.Box
	replies  *replies.Box
	// operation is the one that this run works in.
	operation operation.Operation
	// firstHasEnded may be known even if that is the first.
	firstHasEnded bool
	// lastMarked is the last argument of marked that needed a change, and its result.
	lastMarked atomic.Pointer[[2]*rules.Rules]
	// untexted is nil without a gateway for text messages.
	untexted func() []report.OriginID
	// forDesk is nil but on a link aside.
	forDesk *logForDesk
	// takeHidden saves the list of hidden photos.
	takeHidden dispatch.Handler

	conn  atomic.Pointer[link.Conn] // the latest link
	rules atomic.Pointer[rules.Rules]
	// words and frame are what rules were made of. frame is nil until a hub has asked.
	words atomic.Pointer[rounds.Vocabulary]
	frame atomic.Pointer[rules.Rules]
	// committed is as in rounds.Sets, once a hub has named one.
	committed atomic.Pointer[tally.Scheme]
	// inherited, unless nil, takes the place of the hub's vocabulary in rules: see heldFiles.inherited.
	inherited atomic.Pointer[rounds.Vocabulary]
	// retired is the hub's word that the cloudlet is retired, or nil.
	retired atomic.Pointer[retirement]
	alarm   atomic.Pointer[alarm.Alarm] // that of the log as it is now
}

func (h *health) ready() error {
	disk := status.Of(h.log).Disk
	if trouble, _ := disk.Trouble(); trouble.Grave() {
		return errors.New("the cloudlet's disk: " + disk.Line().Text)
	}
	switch mode, _ := h.log.Mode(); mode {
	case store.Paused:
		return errors.New("the cloudlet is checking its reports against its mirror; wait, or see `crest status`")
	case store.Holding:
		return errors.New("the cloudlet holds reports without ranking them, until its mirror confirms its log or there is room to repair it; see its log and `crest status`")
	}
	return nil
}

func (h *health) describe() status.Node {
	mode, _ := h.log.Mode()
	fates := map[store.Mode]string{store.Numbering: "saved", store.Holding: "held", store.Paused: "refused"}
	s := status.Cloudlet{
		ID: h.id, Reports: fates[mode], Held: h.log.Held(), Log: status.Of(h.log),
		Link: status.LinkOf(h.dialer.State()), Backlog: h.backlog(), Budget: h.dialer.Usage(), Limited: h.limiter.Limited(),
		Refused: h.local.Refused(), WaitingCalls: h.waitingCalls(),
	}
	if now, ok := h.log.Now(); ok {
		s.Clock = status.Clock{HubTime: new(now.UTC()), SkewS: status.Seconds(time.Since(now))}
	}
	if h.keeper != nil {
		s.Mirror = new(h.keeper.Status())
	}
	return s
}

func (h *health) backlog() status.Backlog {
	position, _ := h.log.Position()
	b := status.Backlog{Reports: position.Head - min(position.Counted, position.Head)}
	now, hasClock := h.log.Now()
	// A scan passes over the seqs of lost reports.
	var oldest time.Time
	_ = h.log.Scan(min(position.Counted, position.Head), position.Head, func(saved store.Saved) error {
		oldest = saved.Received
		return io.EOF
	})
	if hasClock && !oldest.IsZero() {
		age := max(now.Sub(oldest), 0)
		b.OldestS, b.Overdue = status.Seconds(age), age > overdueEpochs*h.rules.Load().Settings.Epoch()
	}
	return b
}
