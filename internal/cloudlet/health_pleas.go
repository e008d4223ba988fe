package cloudlet

import (
	"slices"

	"crest/internal/base/contain"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// maxPleaders is more senders than the last of a disk has room for.
const maxPleaders = 1 << 16

// maxPossibleCallers is few enough reports to leave most of the last of a disk to sure pleas.
const maxPossibleCallers = 16

// pleaSorter picks the reports that may use the last of a full disk, or that outlast an operation. One goroutine uses it.
type pleaSorter struct {
	rules  func() *rules.Rules
	reader *tally.Reader
	// inDoubt has it pick possible pleas too.
	inDoubt bool
	// pleaders have had a plea picked, so their next word may be its address.
	pleaders map[string]bool
	// hasCalled, unless nil, knows the callers of other cloudlets.
	hasCalled func(*report.Report) bool
	// possibleCallers counts the reports picked only for a contact and an address, as a caller's may be before a hub has told of the call.
	possibleCallers int
}

func (h *health) hasCalled(r *report.Report) bool {
	calls := h.alarm.Load()
	return calls != nil && calls.KnowsSender(r)
}

func (s *pleaSorter) isPlea(r *report.Report) bool {
	mayBelongToACall := r.IsCorrection() || s.pleaders[r.Reporter] || s.hasCalled != nil && s.hasCalled(r)
	if !mayBelongToACall {
		if danger, address := s.read(r); !danger {
			return address && r.Contact != "" && s.admitPossibleCaller()
		}
	}
	if s.pleaders == nil {
		s.pleaders = map[string]bool{}
	}
	if r.Reporter != "" && len(s.pleaders) < maxPleaders {
		s.pleaders[r.Reporter] = true
	}
	return true
}

func (s *pleaSorter) admitPossibleCaller() bool {
	s.possibleCallers++
	return s.possibleCallers <= maxPossibleCallers
}

// read reports whether a report tells of danger or cannot be read, and whether it has an address.
func (s *pleaSorter) read(r *report.Report) (danger, address bool) {
	err := contain.Run(func() error {
		if now := s.rules(); s.reader == nil || s.reader.Rules != now {
			s.reader = tally.NewReader(now)
		}
		read := s.reader.Read(nil, r)
		wantsOnlyAnAnswer := r.Contact != "" && read.Kind == 0
		danger = r.Danger || read.Danger || s.inDoubt && read.PleaChance > 0 || wantsOnlyAnAnswer || read.Unread || s.reader.Extractor.MayBeForeign(r.Text)
		address = slices.ContainsFunc(read.Phrases, func(p *feature.Phrase) bool { return p.Address })
		return nil
	})
	return danger || err != nil, address
}
