package intake

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"
	"sync"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

func (h *handler) lettersOf(text string) string {
	mac := hmac.New(sha256.New, h.Replies.Secret)
	mac.Write([]byte(text))
	return typable.EncodeToString(mac.Sum(nil)[:7])
}

// codeOf is a seq and 50 bits, such as 4182-k7xq2-m9f3a. Its middle part depends on the origin alone. A held report has the seq 0.
func (h *handler) codeOf(seq uint64, origin report.OriginID) string {
	if origin.IsZero() || h.Replies == nil {
		return ""
	}
	return fmt.Sprintf("%d-%.5s-%.5s", seq, h.lettersOf(origin.String()), h.lettersOf(fmt.Sprint(origin, " at ", seq)))
}

// earlierCodeOf is the code that earlier releases gave.
func (h *handler) earlierCodeOf(saved *store.Saved) string {
	letters := h.lettersOf(saved.Report.Origin.ID.String())
	return fmt.Sprintf("%d-%s-%s", saved.Seq, letters[:5], letters[5:10])
}

// codeParts puts back the dashes, which a person may leave out.
var codeParts = regexp.MustCompile(`^(\d+)(.{5})(.{5})$`)

// savedUnder returns the report whose code someone has typed, or store.ErrNotFound.
// While the log waits for its mirror, which may have that report, the error is store.ErrPaused instead.
func (h *handler) savedUnder(typed string) (store.Saved, error) {
	code := codeParts.ReplaceAllString(strings.NewReplacer(" ", "", "-", "").Replace(asTypable(typed)), "$1-$2-$3")
	var given uint64
	if _, err := fmt.Sscanf(code, "%d-", &given); err != nil || h.Replies == nil {
		return store.Saved{}, store.ErrNotFound
	}
	is := func(other string) bool { return hmac.Equal([]byte(code), []byte(other)) }
	at := func(seq uint64) (store.Saved, error) {
		saved, err := h.Store.Confirmed(seq)
		if errors.Is(err, store.ErrNotFound) {
			saved, err = h.ifAnswered(h.Store.Ended(seq))
		}
		if err == nil && !is(h.codeOf(given, saved.Report.Origin.ID)) && !is(h.earlierCodeOf(&saved)) {
			return store.Saved{}, store.ErrNotFound
		}
		return saved, err
	}
	_, term := h.Store.Mode()
	find := at
	if given == 0 {
		find = func(uint64) (store.Saved, error) { return h.heldUnder(is) }
	}
	if saved, err := find(given); !errors.Is(err, store.ErrNotFound) {
		return saved, err
	}
	moved, err := h.seqsLike(code)
	for _, seq := range moved {
		if saved, err := at(seq); !errors.Is(err, store.ErrNotFound) {
			return saved, err
		}
	}
	if mode, termNow := h.Store.Mode(); mode != store.Numbering || termNow != term {
		return store.Saved{}, store.ErrPaused
	}
	return store.Saved{}, cmp.Or(err, store.ErrNotFound)
}

// heldUnder returns the report that is still held, and whose code passes a test.
func (h *handler) heldUnder(is func(code string) bool) (found store.Saved, _ error) {
	err := h.Store.EachHeld(func(saved store.Saved, _ []store.Digest) error {
		if is(h.codeOf(0, saved.Report.Origin.ID)) {
			found = saved
		}
		return nil
	})
	if found.Report.Origin.ID.IsZero() {
		return found, cmp.Or(err, store.ErrNotFound)
	}
	return found, nil
}

// codeIndex finds a report that has got another seq than its code says, by the end of a hold, an import or a mirror's merge.
// It is built at the first such code, and takes four bytes for each report.
type codeIndex struct {
	mu sync.Mutex
	// prints has one for each seq from 1 on, until rewritten is closed.
	prints    []uint32
	rewritten <-chan struct{}
}

// printOf stands for the part of a code that its origin gives.
func printOf(code string) uint32 {
	_, letters, _ := strings.Cut(code, "-")
	letters, _, _ = strings.Cut(letters, "-")
	return crc32.ChecksumIEEE([]byte(letters))
}

// seqsLike returns the reports that a code may have been given for.
func (h *handler) seqsLike(code string) (seqs []uint64, _ error) {
	x := &h.Replies.codes
	x.mu.Lock()
	defer x.mu.Unlock()
	if _, rewritten := h.Store.Mode(); rewritten != x.rewritten {
		x.prints, x.rewritten = nil, rewritten
	}
	for head := h.Store.Head(); uint64(len(x.prints)) < head; {
		saved, err := h.Store.Get(uint64(len(x.prints)) + 1)
		if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrCorrupt) {
			return nil, err
		}
		x.prints = append(x.prints, printOf(h.codeOf(saved.Seq, saved.Report.Origin.ID)))
	}
	sought := printOf(code)
	for i, known := range x.prints {
		if known == sought {
			seqs = append(seqs, uint64(i)+1)
		}
	}
	return seqs, nil
}
