package api

import (
	"net/http"
	"time"
)

// ClockState says whether the machine's wall clock has jumped.
type ClockState struct {
	// Jumps counts the jumps since the hub started.
	Jumps int `json:"clock_jumps"`
	// Warning is a sentence, while the wall clock is being ignored.
	Warning string `json:"clock_warning,omitempty"`
}

func (s *server) clockState() ClockState {
	if s.Clock == nil {
		return ClockState{}
	}
	return s.Clock()
}

// clockSkew is how far the machine's wall clock is ahead of the fleet's.
func (s *server) clockSkew() time.Duration { return time.Now().Round(0).Sub(s.Now()) }

func (s *server) acceptClock(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		By   string `json:"by"`
		Note string `json:"note"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	if s.AcceptClock == nil {
		return surelyNotFound("this hub's clock cannot be set")
	}
	step, err := s.AcceptClock(s.act(r, asked.By, asked.Note))
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, map[string]int64{"step_ms": step.Milliseconds()})
}
