package access

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"crest/internal/base/durable"
)

// SpareFile is in a hub's folder. It holds a token that stands in for a revoked settings' token while all others have lapsed.
// Only those who have the machine can read it, and they could as well replace the settings' token.
const SpareFile = "spare-token"

// spare is that token. Each lapse has a new one, which outlasts a restart.
type spare struct {
	path string

	mu sync.Mutex
	// hash is empty until the file has been read or written. dropped means that there is no file.
	hash    string
	dropped bool
}

// currentHash makes the token if there is none, and returns "" if it cannot.
func (s *spare) currentHash() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hash != "" {
		return s.hash
	}
	token, err := os.ReadFile(s.path)
	if err != nil || len(token) == 0 || s.dropped {
		token = []byte(rand.Text())
		if err := durable.WriteFile(s.path, token); err != nil {
			slog.Error("all tokens have lapsed, and no spare can be written; put a new token in this hub's settings", "error", err)
			return ""
		}
	}
	s.hash, s.dropped = Hash(string(token)), false
	return s.hash
}

func (s *spare) drop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.dropped {
		_ = os.Remove(s.path) // Most hubs have none.
		s.hash, s.dropped = "", true
	}
}

// Lapse says why the hub takes none of the register's tokens, and which it does take. It is nil while it takes them.
func (k *Keyring) Lapse() error {
	if !k.hasLapsed() {
		return nil
	}
	way := "the token in its settings"
	if k.Settings().Revoked != nil {
		way = fmt.Sprintf("the token in the file %s of its folder", SpareFile)
	}
	return fmt.Errorf("this hub has been cut off for a week, and cannot tell which tokens were revoked; until it reaches the others, use %s", way)
}
