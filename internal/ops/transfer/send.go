package transfer

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"crest/internal/cloudlet/carrier"
	"crest/internal/model/report"
	"crest/internal/ops/importer"
)

// linkPatience bounds the wait for a cloudlet that has just started, or is changing hubs.
const linkPatience = 10 * time.Second

// batch is the lines that wait to be sent to one cloudlet.
type batch struct {
	to   importer.Cloudlet
	body []byte
	// numbers are those of its lines in the file.
	numbers []int
	used    bool
	// failure is why the cloudlet was given up on.
	failure error
}

// add sends a line's photos at once, since they must be durable before it is.
func (t *transfer) add(ctx context.Context, b *batch, number int, line *carrier.Line) {
	listed := len(line.Digests) > 0 // An earlier release named only the files.
	for _, name := range line.Photos {
		photo, err := t.readPhoto(name)
		switch digest := sha256.Sum256(photo); {
		case err != nil:
		case !listed:
			line.Digests = append(line.Digests, digest)
		case !slices.Contains(line.Digests, digest):
			err = errors.New("it is not the photo that was exported")
		}
		if err == nil && b.failure == nil {
			err = t.put(ctx, b, carrier.PhotoPath, photo, new(struct{}))
		}
		if err != nil {
			t.fault(number, fmt.Errorf("photo %.80q is left out: %w", name, err))
		}
	}
	text, _ := json.Marshal(line) // It was read from JSON.
	if len(b.numbers) == carrier.MaxTransferLines || len(b.body)+len(text) >= carrier.MaxTransferBytes {
		t.flush(ctx, b)
	}
	b.body, b.numbers, b.used = append(append(b.body, text...), '\n'), append(b.numbers, number), true
}

// readPhoto stays inside the file's folder, so that a stranger's file cannot have others of this machine sent.
func (t *transfer) readPhoto(name string) ([]byte, error) {
	file, err := os.OpenInRoot(t.Folder, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, report.MaxPhotoBytes))
}

// put gives up on a cloudlet that does not answer.
func (t *transfer) put(ctx context.Context, b *batch, path string, body []byte, answer any) error {
	err := keepTrying(ctx, t.Patience, func() error { return put(ctx, b.to, path, body, answer) })
	if _, answered := errors.AsType[*refusal](err); !answered {
		b.failure = err
	}
	return err
}

func (t *transfer) flush(ctx context.Context, b *batch) {
	numbers, body := b.numbers, b.body
	b.numbers, b.body = nil, nil
	var receipts carrier.Receipts
	if b.failure == nil {
		b.failure = t.put(ctx, b, carrier.TransferPath, body, &receipts)
	}
	if b.failure == nil && len(receipts.Outcomes) != len(numbers) {
		b.failure = new(refusal)
	}
	if b.failure != nil {
		t.counts.Unsent += len(numbers)
		return
	}
	for i, outcome := range receipts.Outcomes {
		switch {
		case outcome.Status == http.StatusCreated:
			t.counts.Saved++
		case t.revived[numbers[i]] && slices.Contains(receipts.Lapsed, i):
			t.counts.Bad++
			t.fault(numbers[i], fmt.Errorf("cloudlet %s already has it as lapsed, so it cannot count there; import the file at a cloudlet that lacks it", b.to.ID))
		case outcome.Status == http.StatusOK:
			t.counts.Repeated++
		default:
			t.counts.Bad++
			t.fault(numbers[i], errors.New(outcome.Error))
		}
	}
}

// finish sends the rest, and returns an error if lines are unsent, or at a cloudlet that may be retired.
func (t *transfer) finish(ctx context.Context, b *batch) error {
	if !b.used {
		return nil
	}
	if t.flush(ctx, b); b.failure != nil {
		return fmt.Errorf("cloudlet %s: %w. Import the file again to send the rest; no report is saved twice", b.to.ID, b.failure)
	}
	if b.to.Listed {
		return nil
	}
	return keepTrying(ctx, min(t.Patience, linkPatience), func() error {
		var receipts carrier.Receipts
		if put(ctx, b.to, carrier.TransferPath, nil, &receipts) == nil && receipts.Linked {
			return nil
		}
		return fmt.Errorf("the reports are saved, but cloudlet %s is cut off or retired. They count once a hub answers it; "+
			"importing the file at another cloudlet too counts none twice", b.to.ID)
	})
}
