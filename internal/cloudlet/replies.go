package cloudlet

import (
	"crypto/sha256"
	"os"

	"crest/internal/cloudlet/intake"
	"crest/internal/cloudlet/replies"
	"crest/internal/model/config"
)

// openReplies derives the secret of receipts' codes from the cloudlet's key, so that they outlast its disk.
func (h *health) openReplies(cfg *config.Cloudlet) (*intake.Replies, error) {
	key, err := os.ReadFile(cfg.Key)
	secret := sha256.Sum256(append([]byte("crest receipts\x00"), key...))
	h.replies = replies.Open(cfg.Dir)
	return &intake.Replies{Box: h.replies, Secret: secret[:], HasLeft: func(seq uint64) bool {
		calls := h.alarm.Load()
		return calls != nil && calls.HasLeft(seq)
	}}, err
}
