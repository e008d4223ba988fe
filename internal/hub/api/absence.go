package api

import (
	"slices"

	"crest/internal/hub/redact"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// The reasons why the latest ranking does not list an event.
const (
	mergedAway      = "merged"    // Into took it in
	closedByRuling  = "closed"    // by Ruling
	reopening       = "reopening" // Ruling has been undone, and the next ranking counts the event again
	cloudletMissing = "missing"   // it lost its reporters when Cloudlets went missing
	cloudletRetired = "retired"   // it lost them when Cloudlets left the fleet
	sendersMuted    = "muted"     // it lost them to Ruling
	withdrawn       = "withdrawn" // they took their word back, or their reports went to another event
	outscored       = "outscored" // it has at most LastScore, the score of the last ranked event
	noReports       = "no-reports"
)

// absence says why the latest ranking does not list an event.
type absence struct {
	Reason    string       `json:"reason"`
	Into      string       `json:"into,omitempty"`
	Ruling    uint64       `json:"ruling,omitempty"`
	Action    rules.Action `json:"action,omitempty"`
	By        string       `json:"by,omitempty"`
	Cloudlets []string     `json:"cloudlets,omitempty"`
	LastScore uint64       `json:"last_score,omitempty"`
}

func (a *absence) redact() {
	if a != nil {
		a.By = redact.Text(a.By)
	}
}

func byRuling(reason string, r rules.Ruling) *absence {
	return &absence{Reason: reason, Ruling: r.Seq, Action: r.Action, By: r.By}
}

// absenceOf explains an event that latest does not list. The hub has no score for
// such an event, so the reason comes from the rulings and from how it left.
func (s *server) absenceOf(id catalog.ID, latest *ranking.Ranking) *absence {
	known, inForce := s.Ledger.Catalog()
	if current, ok := known.Resolve(id); ok && current != id {
		return &absence{Reason: mergedAway, Into: current.String()}
	}
	force := s.Ledger.Force()
	if order, closed := known.Closing(id); closed && !force.Lapsed[order.Seq] {
		if force.InForce[order.Seq] {
			return byRuling(closedByRuling, force.Rulings[order.Seq-1])
		}
		return byRuling(reopening, force.Rulings[order.Seq-1])
	}
	lastKnown := latest.LastKnown
	d, _ := known.Describe(id, inForce)
	if own := latest.OfDistrict(d.District); own != nil && eventIn(latest, id.String()) == nil {
		// The ranking that is easier to enter is the last that an event leaves. For a city's events that is the region's.
		lastKnown = slices.Concat(own.LastKnown, lastKnown)
		ownBar, _ := s.lastScore(own)
		if bar, _ := s.lastScore(latest); ownBar <= bar {
			latest = own
		}
	}
	if i := slices.IndexFunc(lastKnown, func(e ranking.LastKnown) bool { return e.ID == id.String() }); i >= 0 {
		return &absence{Reason: cloudletMissing, Cloudlets: lastKnown[i].Missing}
	}
	if sudden := s.suddenLoss(id.String(), latest); sudden != nil {
		return sudden
	}
	if bar, full := s.lastScore(latest); full {
		return &absence{Reason: outscored, LastScore: bar}
	}
	return &absence{Reason: noReports}
}

// lastScore returns the score to beat, if r has as many events as it may.
func (s *server) lastScore(r *ranking.Ranking) (score uint64, full bool) {
	k := s.Ledger.FirstRules().Settings.K
	if r.District != "" {
		k = s.Ledger.RulesFor(r.Epoch).DistrictK
	}
	if len(r.Events) < max(k, 1) {
		return 0, false
	}
	return r.Events[len(r.Events)-1].Score, true
}

// suddenLoss explains an event that left the ranking although ageing alone would
// have kept it there, for as long as the explanation holds.
func (s *server) suddenLoss(id string, latest *ranking.Ranking) *absence {
	last, err := s.lastSynopsisOf(id)
	if err != nil || last.Epoch >= latest.Epoch {
		return nil
	}
	e, age := last.find(id), uint64(latest.Epoch-last.Epoch)
	left := e.score
	if s.Ledger.FirstRules().Settings.Window > 0 {
		left -= min(left, age*e.reporters*s.weight(s.labels.nameOf(int(e.kind)), last.Epoch))
	}
	if bar, _ := s.lastScore(latest); left <= bar {
		return nil
	}
	for _, r := range s.Ledger.RulesFor(latest.Epoch).InForce() {
		if r.Action == rules.Mute && r.FromEpoch == last.Epoch+1 {
			return byRuling(sendersMuted, r)
		}
	}
	if retired := s.retiredAfter(last); len(retired) > 0 {
		return &absence{Reason: cloudletRetired, Cloudlets: retired}
	}
	return &absence{Reason: withdrawn}
}

// retiredAfter returns the retired cloudlets that no ranking after last counts.
func (s *server) retiredAfter(last *synopsis) (retired []string) {
	var stayed map[string]uint64
	if next, err := s.newestSynopsisOf(last.Epoch + 1); err == nil {
		stayed = s.cutsOf(next)
	}
	for id := range s.cutsOf(last) {
		_, stays := stayed[id]
		if member, _ := s.Ledger.Member(id); member.Retired != nil && !stays {
			retired = append(retired, id)
		}
	}
	slices.Sort(retired)
	return retired
}
