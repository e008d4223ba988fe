package cloudlet

import (
	"crest/internal/base/contain"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// maxPleaders is more senders than the last of a disk has room for.
const maxPleaders = 1 << 16

// pleaSorter picks the reports that may use the last of a full disk. One goroutine uses it.
type pleaSorter struct {
	rules  func() *rules.Rules
	reader *tally.Reader
	// pleaders have had a plea picked, so their next word may be its address.
	pleaders map[string]bool
}

func (s *pleaSorter) isPlea(r *report.Report) bool {
	mayBelongToACall := r.IsCorrection() || s.pleaders[r.Reporter]
	if !mayBelongToACall && !s.tellsOfDanger(r) {
		return false
	}
	if s.pleaders == nil {
		s.pleaders = map[string]bool{}
	}
	if r.Reporter != "" && len(s.pleaders) < maxPleaders {
		s.pleaders[r.Reporter] = true
	}
	return true
}

// tellsOfDanger is true too for a report that cannot be read.
func (s *pleaSorter) tellsOfDanger(r *report.Report) (danger bool) {
	err := contain.Run(func() error {
		if now := s.rules(); s.reader == nil || s.reader.Rules != now {
			s.reader = tally.NewReader(now)
		}
		read := s.reader.Read(nil, r)
		wantsOnlyAnAnswer := r.Contact != "" && read.Kind == 0
		danger = r.Danger || read.Danger || wantsOnlyAnAnswer || read.Unread || s.reader.Extractor.MayBeForeign(r.Text)
		return nil
	})
	return danger || err != nil
}
