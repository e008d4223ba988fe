package bench

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// receiptSet holds what the cloudlets answered.
type receiptSet struct {
	// receipts holds each cloudlet's receipts, by seq.
	receipts map[string]map[uint64]receipt
	// photosOf holds the pool numbers of each report's photos.
	photosOf     map[reportKey][]int
	refused      int
	firstRefusal string
}

// receipt has no pointers, so that millions cost the garbage collector nothing.
// Times are Unix nanoseconds.
type receipt struct {
	identity         uint64 // a hash of the reporter and the ID
	due, sent, acked int64
}

type reportKey struct{ producer, id string }

func (b *receiptSet) hasPhotos() bool { return len(b.photosOf) > 0 }

func (b *receiptSet) acknowledged() (n int) {
	for _, receipts := range b.receipts {
		n += len(receipts)
	}
	return n
}

// receiptWriter keeps a receiptSet, and writes each acknowledged report once, with
// its seq, as crest rank reads them. It is safe for concurrent use.
type receiptWriter struct {
	mu       sync.Mutex
	received receiptSet
	answered int
	failures []string
	out      *bufio.Writer
	err      error
}

func newReceiptWriter(out io.Writer) *receiptWriter {
	return &receiptWriter{
		received: receiptSet{receipts: map[string]map[uint64]receipt{}, photosOf: map[reportKey][]int{}},
		out:      bufio.NewWriterSize(out, 1<<20),
	}
}

func (c *receiptWriter) note(d *rehearsal.Delivery) {
	line, err := json.Marshal(workload.Line{
		Report: d.Report, Producer: d.Producer, Received: d.Answered.UTC(), PhotoCount: len(d.Photos), Seq: d.Seq,
	})
	r := receipt{
		identity: xxhash.Sum64String(d.Report.Reporter + "\x00" + d.Report.ID),
		due:      d.Due.UnixNano(), sent: d.Sent.UnixNano(), acked: d.Answered.UnixNano(),
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.answered++
	c.err = errors.Join(c.err, err)
	if d.Seq == 0 {
		if c.received.refused++; c.received.refused == 1 {
			c.received.firstRefusal = fmt.Sprintf("%q at %s: %s", d.Report.ID, d.Producer, d.Refusal)
		}
		return
	}
	if c.received.receipts[d.Producer] == nil {
		c.received.receipts[d.Producer] = map[uint64]receipt{}
	}
	receipts := c.received.receipts[d.Producer]
	if first, repeated := receipts[d.Seq]; repeated {
		if first.identity != r.identity {
			c.failures = append(c.failures, fmt.Sprintf("%s gave seq %d to two reports, the second %q", d.Producer, d.Seq, d.Report.ID))
		}
		first.sent = min(first.sent, r.sent) // either copy may be the one that was saved
		receipts[d.Seq] = first
		return
	}
	receipts[d.Seq] = r
	for _, photo := range d.Photos {
		key := reportKey{d.Producer, d.Report.ID}
		c.received.photosOf[key] = append(c.received.photosOf[key], photo.Number)
	}
	_, _ = c.out.Write(append(line, '\n')) // finish returns the error
}

func (c *receiptWriter) count() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.answered
}

// finish hands over the receipts, once no more answers can come.
func (c *receiptWriter) finish(rec *record, sent int) error {
	rec.receiptSet = c.received
	rec.failures = append(rec.failures, c.failures...)
	if c.answered < sent {
		rec.failures = append(rec.failures, fmt.Sprintf("%d reports had no answer when the run ended", sent-c.answered))
	}
	return errors.Join(c.err, c.out.Flush())
}

func (r receipt) sentAt() time.Time  { return time.Unix(0, r.sent) }
func (r receipt) ackedAt() time.Time { return time.Unix(0, r.acked) }
func (r receipt) dueAt() time.Time   { return time.Unix(0, r.due) }
