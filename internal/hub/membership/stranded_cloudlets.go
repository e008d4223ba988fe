package membership

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
	"crest/internal/hub/memo"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
)

// checkNoneStranded returns an error unless every cloudlet in service is known to have heard of a hub that votes in next.
// Only the leader can tell.
func (s *Service) checkNoneStranded(next config.Roster) error {
	var stranded []string
	latest := s.Ledger.Latest()
	for _, c := range s.Ledger.Fleet() {
		if inService := c.PublicKey != "" && !edge.IsShutOut(c, latest); inService && !s.findsAHub(c, next) {
			stranded = append(stranded, c.ID)
		}
	}
	if len(stranded) == 0 {
		return nil
	}
	return fmt.Errorf("these cloudlets may not have heard of any hub that would be left: %s; try again once they have linked, "+
		"and give any that runs with --hubs a new hub's address. Or retire them, or use --force and enrol them again", strings.Join(stranded, ", "))
}

// findsAHub goes by the cloudlet's word to this leader. Without that, it goes by when the cloudlet was last surely told of the hubs.
func (s *Service) findsAHub(c ledger.Member, next config.Roster) bool {
	known, hasSaid := s.Router.Links().KnownBy(c.ID)
	if !mayDialAVoter(c.Pinned(), next) || !mayDialAVoter(known.Pinned, next) {
		return false
	}
	if hasSaid {
		return trustsAVoter(known, next)
	}
	told := s.lastTold(c)
	return slices.ContainsFunc(next.Hubs, func(m config.Member) bool { return m.State == config.Voting && !m.Added.After(told) })
}

func trustsAVoter(known link.Known, next config.Roster) bool {
	return slices.ContainsFunc(next.Hubs, func(m config.Member) bool {
		isInAllSettings := m.Added.IsZero()
		return m.State == config.Voting && (isInAllSettings || known.Trusts(m.PublicKey))
	})
}

func mayDialAVoter(pinned []string, next config.Roster) bool {
	var live, gone []string
	for _, m := range slices.Concat(next.Hubs, next.Former) {
		if m.State == config.Voting {
			live = append(live, m.Link)
		} else {
			gone = append(gone, m.Link)
		}
	}
	// An address that no hub has had may be a relay's.
	mayAnswer := func(address string) bool { return slices.Contains(live, address) || !slices.Contains(gone, address) }
	return len(pinned) == 0 || slices.ContainsFunc(pinned, mayAnswer)
}

// lastTold returns a time after which a cloudlet surely got the list of hubs, or zero.
// It gets that with its settings, and on each link ahead of the rounds' messages.
func (s *Service) lastTold(c ledger.Member) (told time.Time) {
	if c.Enrolment != nil && c.Enrolment.By != memo.RecalledBy {
		told = c.Enrolment.At
	}
	if epoch, counted := s.lastCounted(c.ID); counted {
		if began := s.Ledger.FirstRules().Settings.End(epoch - 1); began.After(told) {
			return began
		}
	}
	return told
}

// lastCounted returns the last epoch whose ranking counts a cloudlet, if that can be read.
func (s *Service) lastCounted(cloudlet string) (epoch int64, counted bool) {
	last := s.Ledger.Latest()
	if last == nil {
		return 0, false
	}
	if i := slices.IndexFunc(last.Missing, func(m ranking.Missing) bool { return m.ID == cloudlet }); i >= 0 {
		settings, since := s.Ledger.FirstRules().Settings, last.Missing[i].Since
		before := slices.DeleteFunc(s.Ledger.Epochs(0), func(p ledger.Published) bool { return !settings.End(p.Epoch).Before(since) })
		if len(before) == 0 {
			return 0, false
		}
		var err error
		if last, err = s.Ledger.Ranking(before[len(before)-1].Epoch); err != nil {
			return 0, false
		}
	}
	return last.Epoch, slices.ContainsFunc(last.Producers, func(p ranking.Producer) bool { return p.ID == cloudlet })
}
