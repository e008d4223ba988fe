package intake

import (
	"net/http"
	"slices"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
	"crest/internal/model/position"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// reader reads reports as the rounds will, by one version of the rules.
type reader struct {
	rules *rules.Rules
	where feature.Where
	*feature.Extractor
	votes *tally.Reader
}

func (h *handler) currentReader() *reader {
	h.readerMu.Lock()
	defer h.readerMu.Unlock()
	if now := h.Rules(); h.reader == nil || h.reader.rules != now {
		votes := tally.NewReader(now)
		h.reader = &reader{now, feature.Where{Site: now.Site(h.Producer), Fleet: now.Sites}, votes.Extractor, votes}
	}
	return h.reader
}

// remarks is what a program's receipt says of a report's content.
type remarks struct {
	doubt position.Doubt
	// question is what to ask the sender, in their language, or "".
	question string
}

// remarksOn reads a report whole. A new one is read as the log has it, since its call and its vote then share that reading.
func (h *handler) remarksOn(r *http.Request, sent *report.Report, result store.Result) (said remarks) {
	reader := h.currentReader()
	var read feature.Features
	if saved, err := h.Store.Get(result.Seq); err == nil && !result.Repeated && saved.Report.Origin.ID == result.Origin {
		read, said.doubt = reader.votes.Peek(reader.where.Site, &saved.Report)
	} else {
		read, said.doubt = reader.ExtractAt(sent, reader.where), reader.Doubt(sent, reader.where)
	}
	if sent.Location == nil && sent.Place == "" {
		said.doubt = position.None
	}
	if read.PleaChance > 0 {
		said.question = page.LanguageOf(r).T(page.DangerQuestion)
	}
	return said
}

// remarksOnPin only skims a report, and asks nothing.
func (h *handler) remarksOnPin(sent *report.Report) remarks {
	if sent.Location == nil && sent.Place == "" {
		return remarks{}
	}
	reader := h.currentReader()
	return remarks{doubt: reader.Doubt(sent, reader.where)}
}

// isPlaced reports whether responders could find a report's place. A name that no gazetteer
// lists may be a room or a car, and does not do.
func (h *handler) isPlaced(r *report.Report) bool {
	reader := h.currentReader()
	read, placing := reader.Extract(r, reader.where.Site), h.placingOf(r)
	findable := placing.Address || slices.ContainsFunc(read.Phrases, func(p *feature.Phrase) bool { return p.Listed })
	return placing.Placed && (r.Here || read.Source == feature.Pin || read.Source == feature.Gazetteer || findable)
}

func (h *handler) placingOf(r *report.Report) feature.Placing {
	reader := h.currentReader()
	return reader.Placing(r, reader.where)
}

// placesAlike reports whether two reports are put at the same place.
func (h *handler) placesAlike(a, b *report.Report) bool {
	reader := h.currentReader()
	first, second := reader.Extract(a, reader.where.Site), reader.Extract(b, reader.where.Site)
	return first.Source == second.Source && first.Place == second.Place
}

// receipt tells the sender of a form what is saved, and what would keep it from being seen.
func (h *handler) receipt(r *http.Request, f *filled, past *history) page.Receipt {
	saved := &past.newest.Report
	receipt := h.judge(&past.newest, f.notes)
	if saved.Reporter != cookieOf(r) && saved.Reporter != crowd {
		receipt.As = saved.Reporter
	}
	receipt.ForOther, receipt.Probe = f.Other || saved.Reporter == f.otherReporter(), h.probeFor(r, f.Tag)
	if saved.Withdraws {
		receipt.Fields = page.Fields{ID: f.ID, Reporter: saved.Reporter, Tag: f.Tag, Turn: f.Turn}
		return receipt
	}
	receipt.Fields, receipt.Choices = f.Fields, h.choices(f.Landmark)
	receipt.Reporter, receipt.Cookieless, receipt.Version, receipt.Photos = saved.Reporter, "", past.versions, len(past.photos)
	if past.versions > 1 {
		receipt.Progress, _ = h.progressOf(&past.newest) // the report is saved, and its sender can ask again
	} else {
		receipt.Progress = h.progressOfVersions([]store.Saved{past.newest})
	}
	if receipt.Changed = false; receipt.Seq != 0 {
		receipt.PhotoPath = photoPath(receipt.Seq, f.ID)
	}
	return receipt
}

// judge returns a receipt without the report's words.
func (h *handler) judge(saved *store.Saved, notes []page.Message) page.Receipt {
	r := &saved.Report
	receipt := page.Receipt{Cloudlet: h.Producer, Seq: saved.Seq, Withdrawn: r.Withdraws, Notes: notes}
	if saved.Seq == 0 {
		receipt.Notes = append(receipt.Notes, page.Held)
	}
	if r.Withdraws {
		return receipt
	}
	reader := h.currentReader()
	read := reader.Extract(r, reader.where.Site)
	receipt.AskDanger = read.PleaChance > 0
	if reader.Placing(r, reader.where).Doubt != position.None {
		receipt.Notes = append(receipt.Notes, page.DoubtfulPosition)
	}
	switch read.Stance {
	case feature.Disputing:
		receipt.Notes = append(receipt.Notes, page.ReadAsDispute)
		return receipt
	case feature.Aside:
		if !receipt.AskDanger { // What may be a plea is not called a greeting.
			receipt.Notes = append(receipt.Notes, page.ReadAsAside)
		}
	}
	receipt.AskWhere, receipt.AskKind = !h.isPlaced(r), read.Kind == 0
	return receipt
}

// isCall reports whether commanders can fetch a report's photos although it is in no event.
func (h *handler) isCall(saved *store.Saved) bool {
	reader := h.currentReader()
	return saved.Seq != 0 && reader.getsARow(&saved.Report)
}

// getsARow reports whether a report is a call, or is listed because nobody here can read it.
func (r *reader) getsARow(content *report.Report) bool {
	read := r.Extract(content, r.where.Site)
	return read.Danger || read.Unread || r.MayBeForeign(content.Text)
}
