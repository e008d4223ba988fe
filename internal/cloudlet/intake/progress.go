package intake

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"crest/internal/base/serve"
	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/replies"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// Only a call's sender may learn what has become of it. They show that by its code, which only its receipt has, or by a form that is still open to them.

const (
	// progressPath is the form's page for that, and receiptsPath with a code is a program's.
	progressPath = "/answer"
	receiptsPath = "/v1/receipts/"
)

// Replies is what a cloudlet can tell its callers.
type Replies struct {
	*replies.Box
	// Secret makes the codes, and is the same on each start.
	Secret []byte
	// HasLeft reports whether the hubs have confirmed a call, by its seq.
	HasLeft func(seq uint64) bool

	codes codeIndex
}

// progressOf says how far the newest words of a report's family have come.
func (h *handler) progressOf(saved *store.Saved) (p page.Progress, err error) {
	versions := []store.Saved{*saved}
	if h.isEnded(saved) {
		versions = h.endedVersions(*saved)
	} else if saved.Seq != 0 {
		if versions, err = h.Store.Versions(*saved); err != nil {
			return p, err
		}
	}
	return h.progressOfVersions(versions), nil
}

func (h *handler) progressOfVersions(versions []store.Saved) (p page.Progress) {
	if h.Replies == nil {
		return p
	}
	reader, newest := h.currentReader(), &versions[0]
	var origins []report.OriginID
	correctsACall := false
	for i := range versions {
		r := &versions[i].Report
		origins = append(origins, r.Origin.ID)
		if addedByLog := r.Again || !r.ReplacedBy.IsZero(); !addedByLog && !(&history{versions: 1, newest: *newest}).says(wordsOf(*r)) {
			newest, correctsACall = &versions[i], p.IsCall
		}
		p.IsCall = p.IsCall || !r.Withdraws && reader.getsARow(r)
		p.IsPossiblePlea = p.IsPossiblePlea || !p.IsCall && reader.Extract(r, reader.where.Site).PleaChance > 0
	}
	status := h.Replies.StatusOf(newest.Report.Origin.ID, origins)
	if h.isEnded(newest) { // It has stayed behind, so it was closed.
		status.Left, status.Seen = true, true
	}
	if p.IsCall && !status.Left && h.Replies.HasLeft(newest.Seq) {
		status.Left = true
		h.Replies.NoteLeft(newest.Report.Origin.ID)
	}
	p.IsCall = p.IsCall || status.Seen || len(status.Answers) > 0
	p.Left, p.Seen, p.Code = status.Left, status.Seen, h.codeOf(versions[0].Seq, versions[0].Report.Origin.ID)
	p.Corrected, p.Withdrawn = correctsACall || newest != &versions[0] && len(status.Answers) > 0, newest.Report.Withdraws
	for _, answer := range status.Answers {
		p.Answers = append(p.Answers, page.Answer{Text: answer.Text, At: answer.At, Age: h.ageOf(answer.At)})
	}
	return p
}

// ageOf is 0 while the cloudlet does not know the hubs' time, and else at least a minute.
func (h *handler) ageOf(at time.Time) time.Duration {
	if now, known := h.Store.Now(); known {
		return max(now.Sub(at), time.Minute)
	}
	return 0
}

// notice goes by the machine's clock until a hub has told the time.
func (h *handler) notice() *call.Notice {
	now, known := h.Store.Now()
	if !known {
		now = time.Now()
	}
	if h.Replies == nil {
		return nil
	}
	return h.Replies.Notice(now)
}

func (h *handler) getReceipt(w http.ResponseWriter, r *http.Request, code string) error {
	if r.Method != http.MethodGet {
		w.Header().Set("Allow", http.MethodGet)
		return refusal{http.StatusMethodNotAllowed, "a receipt can only be read; use GET"}
	}
	saved, err := h.savedUnder(code)
	if errors.Is(err, store.ErrNotFound) {
		return refusal{http.StatusNotFound, `no report here has this code; give the "code" of a receipt, at the cloudlet that gave it`}
	} else if err != nil {
		return err
	}
	p, err := h.progressOf(&saved)
	if err != nil {
		return err
	}
	p.Answers = append([]page.Answer{}, p.Answers...)
	w.Header().Set("Cache-Control", "no-store")
	serve.JSON(w, http.StatusOK, p)
	return nil
}

// progressPage lists the calls that are still this browser's, the one that a receipt has posted, or that of a typed code.
func (h *handler) progressPage(w http.ResponseWriter, r *http.Request, in *body) (int, page.Page) {
	var f filled
	defer f.photos.discard()
	if r.Method != http.MethodPost {
		f.Fields = h.blankForm(w, r).Fields
	} else if err := h.readForm(r.Context(), r, in, &f); err != nil || h.isFinished(r, &f) {
		return http.StatusGone, page.Closed{}
	}
	shown := page.Check{Fields: page.Fields{ID: f.ID, Reporter: f.Reporter, Cookieless: f.Cookieless, Tag: f.Tag, Turn: f.Turn, Handed: f.Handed}, Code: f.code, Notice: h.notice()}
	reports, err := h.reportsToCheck(r, &f)
	for i := range reports {
		p, readErr := h.progressOf(&reports[i])
		if err = errors.Join(err, readErr); p.MayGetAnAnswer() || f.code != "" && readErr == nil {
			checked := page.Checked{Seq: reports[i].Seq, Progress: p, Words: h.wordsToShow(&f, &reports[i])}
			if !h.isEnded(&reports[i]) {
				checked.Form = f.toCorrect(&reports[i].Report)
			}
			shown.Calls = append(shown.Calls, checked)
		}
	}
	switch {
	case errors.Is(err, store.ErrNotFound):
		shown.Problem = page.WrongCode
	case err != nil:
		shown.Problem = page.CannotCheck
	}
	return http.StatusOK, shown
}

// wordsToShow gives none to the holder of a code, who may be anyone. A call that was taken back has the words that it had until then.
func (h *handler) wordsToShow(f *filled, saved *store.Saved) *page.Words {
	if f.code != "" {
		return nil
	}
	said := &saved.Report
	if said.Withdraws && saved.Seq != 0 {
		versions, _ := h.Store.Versions(*saved) // progressOf has said if they cannot be read
		for i := range versions {
			if !versions[i].Report.Withdraws {
				said = &versions[i].Report
			}
		}
	}
	if said.Withdraws {
		return nil
	}
	return &page.Words{Text: said.Text, Where: said.Place, Contact: said.Contact}
}

// toCorrect names the form of a report that is being checked. A code lets its holder only read.
func (f *filled) toCorrect(r *report.Report) *page.Fields {
	if f.code != "" || r.Withdraws {
		return nil
	}
	id, _, _ := strings.Cut(r.ID, ".")
	return &page.Fields{ID: id, Reporter: r.Reporter, Version: 1, Tag: f.Tag, Turn: f.Turn, Handed: f.Handed}
}

func (h *handler) reportsToCheck(r *http.Request, f *filled) (reports []store.Saved, _ error) {
	if f.code != "" {
		saved, err := h.savedUnder(f.code)
		if err != nil {
			return nil, err
		}
		return []store.Saved{saved}, nil
	}
	forms := h.formsOf(h.visitorOf(r, f.Tag))
	if own := h.book.read(f.ID).Open; own != nil {
		forms[f.ID] = own.Senders
	}
	for id, senders := range forms {
		for _, reporter := range append(slices.Clone(senders), crowd) {
			past, err := h.historyOf(reporter, id)
			if err != nil {
				return nil, err
			} else if past.versions > 0 {
				reports = append(reports, past.newest)
			}
			answered, err := h.answeredOfForm(reporter, id)
			if err != nil {
				return nil, err
			}
			reports = append(reports, answered...)
		}
	}
	slices.SortFunc(reports, func(a, b store.Saved) int { return b.Report.Origin.ID.Compare(a.Report.Origin.ID) })
	reports = slices.CompactFunc(reports, func(a, b store.Saved) bool { return a.Report.Origin.ID == b.Report.Origin.ID })
	return reports, nil
}

// formsOf returns the open forms that surely came from a visitor's browser, with the names that each may have been saved under.
func (d *desk) formsOf(v visitor) map[string][]string {
	forms := map[string][]string{}
	d.book.change(func() map[string]note {
		for _, name := range d.book.notes.Keys() {
			if from := d.book.peek(name).Open; from != nil && v.is(from) {
				forms[name] = from.Senders
			}
		}
		return nil
	})
	return forms
}
