package feature

import (
	"sync"

	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/model/report"
)

// A cloudlet wants each saved report twice: at once, to find calls, and a little later, to count it.
// The first to read a report leaves the reading here, and the second takes it away. Its receipt may look at that reading too.

// handoverRoom is how many readings are sure to wait. It is zero but in a cloudlet, where it lasts half a second at full speed.
var handoverRoom = 0

// handover holds the readings that wait, in two generations. The older is dropped once the newer has had its share,
// so what a burst leaves behind does not stay.
type handover struct {
	mu           sync.Mutex
	newer, older map[readingKey]*sharedReading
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

// sharedReading is made once, by the first who wants it.
type sharedReading struct {
	once     sync.Once
	features Features
	doubt    position.Doubt
	// taken says that one of its two takers has had it. The handover's lock guards it.
	taken bool
}

// ExtractSaved is ExtractAt for a report that has been saved. fleet is a hash of where.Fleet.
func (e *Extractor) ExtractSaved(rep *report.Report, where Where, fleet uint64) Features {
	return e.readShared(rep, where, fleet, true).features
}

// PeekSaved is ExtractSaved and Doubt, for a receipt. It leaves the reading to both its takers.
func (e *Extractor) PeekSaved(rep *report.Report, where Where, fleet uint64) (Features, position.Doubt) {
	shared := e.readShared(rep, where, fleet, false)
	return shared.features, shared.doubt
}

func (e *Extractor) readShared(rep *report.Report, where Where, fleet uint64, takes bool) (shared *sharedReading) {
	if e.handover == nil || rep.Origin.ID.IsZero() || rep.Origin.ID.Upgraded() {
		shared = new(sharedReading)
	} else {
		shared = e.handover.find(readingKey{rep.Origin.ID, rep.Text, rep.Withdraws, origin(where.Site), where.Site != nil, fleet}, takes)
	}
	shared.once.Do(func() {
		e.readOrRaise(rep, where, func(r *reading, f Features) { shared.features, shared.doubt = f, r.doubt })
	})
	return shared
}

func newHandover() *handover {
	if handoverRoom == 0 {
		return nil
	}
	return &handover{newer: map[readingKey]*sharedReading{}}
}

// find returns the reading that waits under a key, or leaves one there that is yet to be made.
func (h *handover) find(key readingKey, takes bool) *sharedReading {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, waiting := range [...]map[readingKey]*sharedReading{h.newer, h.older} {
		if shared := waiting[key]; shared != nil {
			if shared.taken && takes {
				delete(waiting, key)
			}
			shared.taken = shared.taken || takes
			return shared
		}
	}
	if h.left++; h.left > handoverRoom {
		h.newer, h.older, h.left = map[readingKey]*sharedReading{}, h.newer, 1
	}
	shared := &sharedReading{taken: takes}
	h.newer[key] = shared
	return shared
}
