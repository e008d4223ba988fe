package feature

import (
	"sync"

	"crest/internal/model/geo"
	"crest/internal/model/report"
)

// A cloudlet wants each saved report twice: at once, to find calls, and a little later, to count it.
// The first to read a report leaves the reading here, and the second takes it away.

// handoverRoom is how many readings are sure to wait. It is zero but in a cloudlet, where it lasts half a second at full speed.
var handoverRoom = 0

// handover holds the readings that wait, in two generations. The older is dropped once the newer has had its share,
// so what a burst leaves behind does not stay.
type handover struct {
	mu           sync.Mutex
	newer, older map[readingKey]Features
	// left counts those that were put in newer.
	left int
}

// readingKey is all that a reading depends on, beside its Extractor. An origin names one content for ever, but a version
// that was replaced is read as a withdrawal. The text is there in case an operator's file gives one origin to two reports.
type readingKey struct {
	origin    report.OriginID
	text      string
	withdraws bool
	site      geo.Point
	hasSite   bool
	fleet     uint64
}

// ExtractSaved is ExtractAt for a report that has been saved. fleet is a hash of where.Fleet.
func (e *Extractor) ExtractSaved(rep *report.Report, where Where, fleet uint64) Features {
	if e.handover == nil || rep.Origin.ID.IsZero() || rep.Origin.ID.Upgraded() {
		return e.ExtractAt(rep, where)
	}
	key := readingKey{rep.Origin.ID, rep.Text, rep.Withdraws, origin(where.Site), where.Site != nil, fleet}
	f, waited := e.handover.take(key)
	if !waited {
		f = e.ExtractAt(rep, where)
		e.handover.leave(key, f)
	}
	return f
}

func newHandover() *handover {
	if handoverRoom == 0 {
		return nil
	}
	return &handover{newer: map[readingKey]Features{}}
}

func (h *handover) take(key readingKey) (Features, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, waiting := range [...]map[readingKey]Features{h.newer, h.older} {
		if f, found := waiting[key]; found {
			delete(waiting, key)
			return f, true
		}
	}
	return Features{}, false
}

func (h *handover) leave(key readingKey, f Features) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.left++; h.left > handoverRoom {
		h.newer, h.older, h.left = map[readingKey]Features{}, h.newer, 1
	}
	h.newer[key] = f
}
