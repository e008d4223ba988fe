package api

import (
	"cmp"
	"net/http"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
)

// A working link is heard every third of an epoch, and at least every 25 s. It
// is silent when it has missed three turns, and for longer than an election takes.
const shortestSilence, longestSilence = 10 * time.Second, 75 * time.Second

type silence struct {
	ID    string    `json:"id"`
	Since time.Time `json:"since"`
}

type limited struct {
	ID      string `json:"id"`
	Reports int64  `json:"reports"`
}

// Silences names the cloudlets that are silent, or at which a limit bites, without waiting for the end of the epoch.
type Silences struct {
	Limited []limited `json:"limited"`
	Silent  []silence `json:"silences"`
	// Unlinked is nil if the links are unknown.
	Unlinked []string `json:"unlinked,omitzero"`
}

// SilencesOf sums up the links of the hub that leads.
func SilencesOf(links map[string]LinkState, l *ledger.Ledger, now time.Time) *Silences {
	s, settings := &Silences{Silent: []silence{}, Limited: []limited{}}, l.FirstRules().Settings
	if links == nil {
		return s
	}
	s.Unlinked = []string{}
	limit := min(max(settings.Epoch(), shortestSilence), longestSilence)
	for _, member := range l.Fleet() {
		link := links[member.ID]
		if link.SilentFor > limit && !member.RetiredBy(settings.EpochOf(now)) {
			s.Silent = append(s.Silent, silence{member.ID, now.UTC().Add(-link.SilentFor).Round(time.Second)})
		}
		if !link.Up && member.Retired == nil {
			s.Unlinked = append(s.Unlinked, member.ID)
		}
		if link.Limited > 0 {
			s.Limited = append(s.Limited, limited{member.ID, link.Limited})
		}
	}
	return s
}

type linksAndBacklog struct {
	Backlog ranking.Backlog `json:"backlog"`
	*Silences
}

func (s *server) silences() linksAndBacklog {
	known := SilencesOf(s.links(), s.Ledger, s.Now())
	if known.Unlinked == nil && s.LeadersSilences != nil {
		known = cmp.Or(s.LeadersSilences(), known)
	}
	return linksAndBacklog{s.backlog(), known}
}

func (s *server) getSilences(*http.Request) (any, error) { return s.silences(), nil }

func (s *server) links() map[string]LinkState {
	if s.Links == nil {
		return nil
	}
	return s.Links()
}
