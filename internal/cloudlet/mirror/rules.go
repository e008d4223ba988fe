package mirror

import (
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/store"
)

// RulesFile holds, in a cloudlet's folder, the vocabulary that came over the link. The mirror
// keeps a copy, so that a restored cloudlet reads reports as it did. No receipt waits for it.
const RulesFile = "vocabulary.cache"

// readRules returns nothing if they cannot be read, or are too large for a frame.
func readRules(log *store.Store) []byte {
	data, err := os.ReadFile(filepath.Join(log.Dir(), RulesFile))
	if err != nil || len(data) > maxBody {
		return nil
	}
	return data
}

func writeRules(log *store.Store, data []byte) {
	if err := durable.WriteFile(filepath.Join(log.Dir(), RulesFile), data); err != nil {
		slog.Warn("cannot keep a copy of the rules", "error", err)
	}
}

// pushRules sends the rules if the file has changed, and the mirror has others.
func (s *session) pushRules(log *store.Store) error {
	info, _ := os.Stat(filepath.Join(log.Dir(), RulesFile))
	if info == nil || info.ModTime().Equal(s.rulesOf) {
		return nil
	}
	data := readRules(log)
	if data == nil {
		return nil
	}
	body, err := s.call(rulesSum, nil)
	if theirs, _ := decodeNumber(body); err == nil && theirs != xxhash.Sum64(data) {
		_, err = s.call(putRules, data)
	}
	s.rulesOf = info.ModTime()
	return err
}

func (k *Keeper) pullRules(s *session) error {
	data, err := s.call(getRules, nil)
	if len(data) > 0 {
		writeRules(k.log, data)
		k.tookRules.Store(true)
	}
	return err
}

// TookRules reports whether a restore has replaced RulesFile since the last call.
func (k *Keeper) TookRules() bool { return k != nil && k.tookRules.Swap(false) }
