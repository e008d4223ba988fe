package importer

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/base/table"
	"crest/internal/model/reportfile"
)

const progressEvery = 2 * time.Second

// Counts says what became of a file's rows.
type Counts struct {
	Rows int
	// Saved rows are new to their cloudlet, and Repeated ones were there before.
	Saved, Repeated int
	// Bad rows were refused, and Unsent ones got no receipt.
	Bad, Unsent int
}

// progress counts rows and tells the user. It is safe for concurrent use.
type progress struct {
	mu       sync.Mutex
	out      io.Writer
	counts   Counts
	shown    time.Time
	cautions map[string]*occurrences
	// pinned counts the rows with a position on earth. Only the reading goroutine uses it.
	pinned int
}

type occurrences struct {
	rows  int
	first table.At
}

func newProgress(out io.Writer, rows int) *progress {
	return &progress{out: out, counts: Counts{Rows: rows}, shown: time.Now(), cautions: map[string]*occurrences{}}
}

func (p *progress) printf(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintf(p.out, format, args...)
}

func (p *progress) bad(at table.At, reason error) {
	p.printf("%v: %v\n", at, reason)
	p.add(Counts{Bad: 1})
}

// caution notes something that the user should know once, however many rows it affects.
func (p *progress) caution(at table.At, text string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cautions[text] == nil {
		p.cautions[text] = &occurrences{first: at}
	}
	p.cautions[text].rows++
}

func (p *progress) add(more Counts) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := &p.counts
	c.Saved, c.Repeated, c.Bad, c.Unsent = c.Saved+more.Saved, c.Repeated+more.Repeated, c.Bad+more.Bad, c.Unsent+more.Unsent
	if time.Since(p.shown) >= progressEvery {
		p.shown = time.Now()
		fmt.Fprintf(p.out, "%d of %d rows\n", c.Saved+c.Repeated+c.Bad+c.Unsent, c.Rows)
	}
}

// finish prints the cautions, and returns an error unless every row is saved.
func (p *progress) finish() (Counts, error) {
	doubt := p.notes()
	c := p.counts
	c.Unsent = c.Rows - c.Saved - c.Repeated - c.Bad
	switch {
	case c.Unsent > 0:
		return c, fmt.Errorf("%d of %d rows were not sent: put right what is named above, and import the file again; no row is saved twice", c.Unsent, c.Rows)
	case c.Bad == c.Rows:
		return c, errors.New("nothing was imported, since every row is bad: correct the rows named above")
	case c.Bad > 0:
		return c, fmt.Errorf("%d of %d rows are bad: correct the rows named above, and import the file again; no row is saved twice", c.Bad, c.Rows)
	}
	return c, doubt
}

// notes prints the cautions. It returns an error if the file has many positions and none could be read.
func (p *progress) notes() error {
	for _, text := range slices.Sorted(maps.Keys(p.cautions)) {
		p.printf("note: %s (%d of the rows, such as %v)\n", text, p.cautions[text].rows, p.cautions[text].first)
	}
	const many = 10
	if unread := p.cautions[reportfile.UnreadPosition]; unread != nil && unread.rows >= many && p.pinned == 0 {
		return errors.New("the rows count, but none of their positions could be read: a file needs degrees of latitude and longitude, not a map's own grid")
	}
	return nil
}
