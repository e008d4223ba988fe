package gallery

import (
	"maps"
	"slices"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/photo"
)

// Only its cloudlet knows whether a later report has withdrawn an item's. So whenever a cloudlet's cut moves,
// or an event's merges or closings change, its items are confirmed again, by its list or by an answer. Those that the ranking's doubts spare show meanwhile.

// confirmListed renews the items that their holders have listed at the ranking's cut.
func (p *plan) confirmListed(now time.Time, s *search) {
	for _, item := range s.shown.unconfirmed {
		h, key := p.holders[item.Cloudlet], reportKey{item.Cloudlet, item.Seq}
		listed := slices.ContainsFunc(p.stock[s.event][h], func(o photo.Original) bool { return o.Seq == item.Seq })
		if listed && h.through == s.cuts(h.id).Cut && (item.rulings == 0 || s.lists(h)) && !s.asked[key] {
			s.asked[key] = true
			p.renew(now, h, item.Seq, h.through, item.rulings)
		}
	}
}

// confirmOthers asks about the items that no other question has taken along.
func (p *plan) confirmOthers(now time.Time, s *search) {
	for _, item := range s.shown.unconfirmed {
		h := p.holders[item.Cloudlet]
		if h == nil || s.asked[reportKey{item.Cloudlet, item.Seq}] || item.Photo != nil && s.photosOnly && p.awaitsLists(now, s, h) {
			continue
		}
		// A stalled transfer is no reason to wait, since the answer is short and goes ahead of it.
		if h.online && !now.Before(h.restUntil) && (len(h.asks) < maxAsks || p.unsent(h) != nil) {
			p.question(s, h, false, false)
		}
	}
}

// toConfirm gives the reports that the next question to a holder is to name, and notes them as asked about.
func (s *search) toConfirm(h *holder) (seqs []uint64, rulings uint64) {
	for _, item := range s.shown.unconfirmed {
		if key := (reportKey{h.id, item.Seq}); item.Cloudlet == h.id && !s.asked[key] && len(seqs) < photo.MaxShown {
			seqs, rulings, s.asked[key] = append(seqs, item.Seq), item.rulings, true
		}
	}
	return seqs, rulings
}

// confirmed takes in what an answer says of the question's reports.
func (p *plan) confirmed(now time.Time, h *holder, q question, withdrawn []uint64) {
	for _, seq := range q.shown {
		if slices.Contains(withdrawn, seq) {
			p.record(now, &ledger.Item{Cloudlet: h.id, Report: photo.Report{Seq: seq}, WithdrawnAt: q.cut, Rulings: q.rulings})
		} else {
			p.renew(now, h, seq, q.cut, q.rulings)
		}
	}
}

func (p *plan) renew(now time.Time, h *holder, seq, cut, rulings uint64) {
	p.record(now, &ledger.Item{Cloudlet: h.id, Report: photo.Report{Seq: seq}, CountsAt: cut, Renewal: true, Rulings: rulings})
}

// unask leaves a question's reports to the next.
func (q question) unask(h *holder) {
	for _, seq := range q.shown {
		delete(q.search.asked, reportKey{h.id, seq})
	}
}

// askAgain forgets what one holder has been asked to confirm, or all if it is nil.
func (p *plan) askAgain(h *holder) {
	for _, s := range p.searches() {
		maps.DeleteFunc(s.asked, func(key reportKey, _ bool) bool { return h == nil || key.cloudlet == h.id })
	}
}
