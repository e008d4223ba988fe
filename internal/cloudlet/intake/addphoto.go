package intake

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
)

// typable leaves out the letters that look like digits.
var typable = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz")

func asTypable(typed string) string {
	return strings.NewReplacer("o", "0", "i", "1", "l", "1").Replace(strings.ToLower(typed))
}

// photoPath is the short address of a saved form, such as /4182-k7xq2m. The part
// after the seq comes from the form's random id, which only its sender has seen.
func photoPath(seq uint64, id string) string {
	sum := sha256.Sum256([]byte(id))
	return fmt.Sprintf("/%d-%.6s", seq, typable.EncodeToString(sum[:]))
}

// savedAt returns the id and reporter of the form whose photoPath someone has typed, or store.ErrNotFound.
func (h *handler) savedAt(path string) (ask page.AddPhoto, form, reporter string, err error) {
	path = asTypable(strings.TrimRight(path, "/. "))
	var seq uint64
	if _, err := fmt.Sscanf(path, "/%d-", &seq); err != nil {
		return ask, "", "", store.ErrNotFound
	}
	ask = page.AddPhoto{Seq: seq, Path: path}
	saved, err := h.Store.Confirmed(seq)
	form, _, _ = strings.Cut(saved.Report.ID, ".")
	if err == nil && (madeUp(form) == "" || path != photoPath(seq, form)) {
		err = store.ErrNotFound
	}
	return ask, form, saved.Report.Reporter, err
}

// photoPage asks for more photos of a saved report, or adds them to its newest
// version. It gives no other browser the report's words or its sender.
func (h *handler) photoPage(ctx context.Context, w http.ResponseWriter, r *http.Request, in *body) (int, page.Page) {
	ask, form, reporter, err := h.savedAt(r.URL.Path)
	if errors.Is(err, store.ErrNotFound) {
		return http.StatusNotFound, page.Missing{}
	}
	refuse := func(status int, problem page.Message) (int, page.Page) {
		ask.Problem = problem
		return status, ask
	}
	if err != nil {
		return refuse(http.StatusServiceUnavailable, page.TryAgain)
	}
	var f filled
	defer f.photos.discard()
	if r.Method == http.MethodPost {
		if err := h.readForm(ctx, r, in, &f); err != nil {
			return refuse(statusOf(err), problemOf(err))
		}
	}
	if !h.takesPhotos(r, form, reporter) {
		return http.StatusGone, page.Closed{}
	}
	h.renewCookie(w, r)
	f.Fields = page.Fields{ID: form}
	f.photosAfter, _ = strconv.Atoi(r.URL.Query().Get("after")) // Without it the page knew of none.

	turn := h.turns.of(form)
	turn.Lock()
	defer turn.Unlock()
	past, err := h.historyOf(reporter, form)
	switch ask.Closed, ask.Version = h.over(&past.newest), past.versions; {
	case err != nil || past.versions == 0:
		return refuse(http.StatusServiceUnavailable, page.TryAgain)
	case ask.Closed:
		return refuse(http.StatusGone, page.PhotoTooLate)
	case r.Method != http.MethodPost:
		return http.StatusOK, ask
	case len(f.photos) == 0:
		return refuse(http.StatusBadRequest, append(f.notes, page.NoPhoto)[0])
	}
	result := h.saveVersion(ctx, reporter, wordsOf(past.newest.Report), &f, &past)
	if result.Err != nil {
		return refuse(statusOf(result.Err), problemOf(result.Err))
	}
	if h.judge(&past.newest, nil).Doubtful() && !h.isCall(&past.newest) {
		f.note(page.MayGoUnseen)
	}
	receipt := page.Receipt{
		Fields: page.Fields{Photos: len(past.photos), Turn: turnOf(r)}, Cloudlet: h.Producer, Seq: past.newest.Seq, Notes: f.notes, PhotoPath: ask.Path,
	}
	switch from, here := h.book.read(form).Open, h.visitorOf(r, ""); {
	case from != nil && here.is(from):
		if receipt.ForOther = reporter == f.otherReporter(); reporter != cookieOf(r) && reporter != crowd {
			receipt.As = reporter
		}
	case reporter != cmp.Or(cookieOf(r), h.senderAtDevice(r)):
		receipt.InOtherBrowser = true
	}
	return savedStatus(result), receipt
}
