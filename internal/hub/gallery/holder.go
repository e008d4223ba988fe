package gallery

import (
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/config"
	"crest/internal/photo"
)

const (
	// roundTrip is assumed of a link until a transfer has been timed on it.
	roundTrip = 600 * time.Millisecond
	// budgetWait stands for the wait until a spent budget is refilled.
	budgetWait = time.Minute
	// Below tightBudget, full answers would crowd out the previews themselves.
	tightBudget = 24_000

	// slowestRate, in bytes a second, is assumed even of a silent link.
	slowestRate = 500

	firstRest = 2 * time.Second
	maxRest   = 5 * time.Minute
)

// holder is a cloudlet as a source of previews.
type holder struct {
	id     string
	uplink config.Uplink
	target int // the size that its previews aim for
	// linkRate is the part of the declared rate that photos get, and rate what
	// transfers achieve, round trips included. Both are in bytes a second.
	linkRate, rate float64

	online bool
	// stocked means that the cloudlet has a photo of something. Its lists have
	// listed photos in all, are of events, and come from a count under scheme, through that report.
	stocked bool
	listed  int
	events  map[uint64]bool
	scheme  entries.Digest
	through uint64
	// asks are those that it has yet to answer, oldest first.
	asks []*ask
	// spent counts the preview bytes received since the newest ranking, and
	// spentOnBackfills those of backfills.
	spent, spentOnBackfills int
	// A holder that failed rests, for twice as long each time in a row.
	rest      time.Duration
	restUntil time.Time

	// Each pass works these out afresh: the bytes that are under way or ahead
	// in line, whether one of the holder's transfers lags, and whether an event's first preview has yet to begin.
	queued               int
	stalled, awaitsFirst bool
}

func newHolder(c config.Enrolled) *holder {
	h := &holder{id: c.ID, events: map[uint64]bool{}}
	h.declare(c.Uplink)
	return h
}

// declare sets the link, and forgets the rate that was measured on any earlier one.
func (h *holder) declare(u config.Uplink) {
	h.uplink, h.target = u, photo.TargetBytes(u.BudgetBytes)
	h.linkRate = 0.8 * max(u.Kbps, 1) * 1000 / 8
	h.rate = h.declaredRate()
}

// declaredRate is what transfers would achieve if the link were as declared.
func (h *holder) declaredRate() float64 {
	size := float64(h.target)
	return size / (roundTrip.Seconds() + size/h.linkRate)
}

// newEpoch refills the budget. It also forgets a little of the measured rate,
// since a link that is passed over for being slow is never timed again.
func (h *holder) newEpoch() {
	h.spent, h.spentOnBackfills = 0, 0
	h.rate += (h.declaredRate() - h.rate) / 16
}

func (h *holder) usable(now time.Time) bool {
	return h.online && !h.stalled && !now.Before(h.restUntil)
}

// wait estimates how soon size more bytes would have arrived.
func (h *holder) wait(size int) time.Duration {
	wait := timeFor(h.queued+size, h.rate)
	if !h.affords(size) {
		wait += budgetWait
	}
	return wait
}

// affords guesses whether size more bytes fit in this epoch's budget.
func (h *holder) affords(size int) bool {
	return int64(h.spent+h.queued+size) < h.uplink.BudgetBytes/2
}

// hasRoom tells whether the link would fall idle unless a request for size
// bytes left now. Starting no sooner lets a more urgent preview go first. Where
// the budget is short, one whole preview is better than halves of two.
func (h *holder) hasRoom(size int) bool {
	return h.queued == 0 || timeFor(h.queued, h.linkRate) <= roundTrip && h.affords(size)
}

// questions counts those that it has yet to answer, and those of them that are about photos.
func (h *holder) questions() (all, aboutPhotos int) {
	for _, a := range h.asks {
		for _, q := range a.open {
			if all++; q.photos != nil {
				aboutPhotos++
			}
		}
	}
	return all, aboutPhotos
}

// portion is the most texts to ask for in one question.
func (h *holder) portion() int {
	if h.uplink.BudgetBytes < tightBudget {
		return 1
	}
	return photo.PerEvent
}

func (h *holder) timed(size int, took time.Duration) {
	h.rate = (h.rate + min(float64(size)/max(took, time.Millisecond).Seconds(), h.linkRate)) / 2
}

// lagged takes in a transfer that is overdue, and may never end to be timed.
func (h *holder) lagged(received int, took time.Duration) {
	h.rate = min(h.rate, max(float64(received)/took.Seconds(), slowestRate))
}

func (h *holder) failed(now time.Time) {
	h.rest = min(max(2*h.rest, firstRest), maxRest)
	h.restUntil = now.Add(h.rest)
}

func timeFor(size int, rate float64) time.Duration {
	return time.Duration(float64(size) / rate * float64(time.Second))
}
