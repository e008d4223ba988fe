package alarm

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"crest/internal/cloudlet/store"
)

// A hub tells of callers a few at a time, and each may have written here. Reading the log
// for every such list would cost its length times their number, as after a large import.

const (
	pageReports = 256
	// authorsKeptFor bounds the pages' memory by that of the longest search in such a time.
	authorsKeptFor = 10 * time.Minute
)

// authorsPage has the low half of each of namesOf, for the reports after a multiple of pageReports.
type authorsPage [pageReports][2]uint32

// authors remembers who wrote the reports that it has searched. It is safe for concurrent use.
type authors struct {
	mu    sync.Mutex
	pages map[uint64]*authorsPage
	began time.Time
}

// search visits, in no order, every report from a time on that has one of some names, and a few others.
func (x *authors) search(reports source, from time.Time, names map[uint64]bool, visit func(store.Saved)) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if time.Since(x.began) > authorsKeptFor {
		x.pages, x.began = map[uint64]*authorsPage{}, time.Now()
	}
	halves := make(map[uint32]bool, len(names))
	for name := range names {
		halves[uint32(name)] = true
	}
	passed := false
	see := func(saved store.Saved) error {
		if savedBefore(&saved, from) {
			passed = true
		} else {
			visit(saved)
		}
		return nil
	}
	for through := reports.Head(); through > 0 && !passed; {
		after := (through - 1) / pageReports * pageReports
		var err error
		if page := x.pages[after]; page != nil {
			err = page.search(reports, after, halves, see)
		} else {
			err = x.readPage(reports, after, through, see)
		}
		if through = after; err != nil {
			return fmt.Errorf("looking for callers: %w", err)
		}
	}
	return nil
}

// search sees the page's first report too, for its time.
func (p *authorsPage) search(reports source, after uint64, halves map[uint32]bool, see func(store.Saved) error) (err error) {
	for i := range uint64(pageReports) {
		if i == 0 || slices.ContainsFunc(p[i][:], func(half uint32) bool { return halves[half] }) {
			err = errors.Join(err, reports.Scan(after+i, after+i+1, see))
		}
	}
	return err
}

// readPage keeps only a whole page, so a report that could not be read is looked at again.
func (x *authors) readPage(reports source, after, through uint64, see func(store.Saved) error) error {
	page, count := new(authorsPage), 0
	err := reports.Scan(after, through, func(saved store.Saved) error {
		for i, name := range namesOf(&saved.Report) {
			page[saved.Seq-after-1][i] = uint32(name)
		}
		count++
		return see(saved)
	})
	if count == pageReports {
		x.pages[after] = page
	}
	return err
}

func savedBefore(saved *store.Saved, t time.Time) bool {
	return !saved.Received.IsZero() && saved.Received.Before(t)
}
