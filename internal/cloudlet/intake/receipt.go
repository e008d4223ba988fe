package intake

import (
	"net/http"

	"crest/internal/cloudlet/page"
	"crest/internal/model/position"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// reader reads reports as the rounds will, by one version of the rules.
type reader struct {
	rules *rules.Rules
	where feature.Where
	*feature.Extractor
}

func (h *handler) currentReader() *reader {
	now, known := h.Rules(), h.reader.Load()
	if known == nil || known.rules != now {
		known = &reader{now, feature.Where{Site: now.Site(h.Producer), Fleet: now.Sites}, feature.ExtractorOf(now.Vocabulary())}
		h.reader.Store(known)
	}
	return known
}

// pinWarnings tells a program that its report's position cannot be the scene.
func (h *handler) pinWarnings(r *report.Report, noFix bool) []string {
	if noFix {
		return []string{"the report is saved, but " + report.NoFix}
	}
	if r.Location == nil && r.Place == "" {
		return nil
	}
	reader := h.currentReader()
	if doubt := reader.Doubt(r, reader.where); doubt != position.None {
		return []string{"the report is saved, but " + doubt.String()}
	}
	return nil
}

// receipt tells the sender of a form what is saved, and what would keep it from being seen.
func (h *handler) receipt(r *http.Request, f *filled, past *history) page.Receipt {
	saved := &past.newest.Report
	receipt := page.Receipt{Cloudlet: h.Producer, Seq: past.newest.Seq, Withdrawn: saved.Withdraws}
	if saved.Reporter != cookieOf(r) && saved.Reporter != crowd {
		receipt.As = saved.Reporter
	}
	if saved.Withdraws {
		return receipt
	}
	receipt.Fields, receipt.Choices, receipt.Notes = f.Fields, h.choices(f.Landmark), f.notes
	receipt.Reporter, receipt.Cookieless, receipt.Version, receipt.Photos = saved.Reporter, "", past.versions, len(past.photos)
	if receipt.Seq != 0 {
		receipt.PhotoPath = photoPath(receipt.Seq, f.ID)
	}

	reader := h.currentReader()
	read, placing := reader.Extract(saved, reader.where.Site), reader.Placing(saved, reader.where)
	if placing.Doubt != position.None {
		receipt.Notes = append(receipt.Notes, page.DoubtfulPosition)
	}
	switch read.Stance {
	case feature.Disputing:
		receipt.Notes = append(receipt.Notes, page.ReadAsDispute)
		return receipt
	case feature.Aside:
		receipt.Notes = append(receipt.Notes, page.ReadAsAside)
	}
	receipt.AskWhere, receipt.AskKind = !placing.Placed, read.Kind == 0
	return receipt
}
