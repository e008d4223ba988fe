package api

import (
	"net/http"
	"time"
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

// getSilences names the cloudlets that are silent, or at which a limit bites,
// without waiting for the end of the epoch, and gives the backlog.
// It is small enough for every board to poll.
func (s *server) getSilences(_ *http.Request) (any, error) {
	links, now := s.links(), s.Now().UTC()
	limit := min(max(s.Ledger.FirstRules().Settings.Epoch(), shortestSilence), longestSilence)
	silences, limits, unlinked := []silence{}, []limited{}, []string{}
	for _, member := range s.Ledger.Fleet() {
		if silent := links[member.ID].SilentFor; silent > limit && !s.hasLeft(member) {
			silences = append(silences, silence{member.ID, now.Add(-silent).Round(time.Second)})
		}
		if !links[member.ID].Up && member.Retired == nil {
			unlinked = append(unlinked, member.ID)
		}
		if reports := links[member.ID].Limited; reports > 0 {
			limits = append(limits, limited{member.ID, reports})
		}
	}
	reply := map[string]any{"silences": silences, "limited": limits, "backlog": s.backlog()}
	if links != nil {
		reply["unlinked"] = unlinked
	}
	return reply, nil
}

func (s *server) links() map[string]LinkState {
	if s.Links == nil {
		return nil
	}
	return s.Links()
}
