package fleetquery

import (
	"context"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/edge"
	"crest/internal/hub/peers"
	"crest/internal/hub/steward"
	"crest/internal/model/lifeline"
)

// examinePatience is a few round trips of the slowest link, and less than a command waits.
const examinePatience = 20 * time.Second

// Cloudlets returns the questions about the cloudlets themselves.
func (s *Service) Cloudlets() api.Cloudlets {
	words := edge.AtLeader(s.Router, wordsAtLeader, time.Second, func(_ context.Context, l *edge.Links, _ struct{}) (map[string]steward.Word, error) {
		words := map[string]steward.Word{}
		for _, m := range s.Ledger.Fleet() {
			words[m.ID] = l.Memos.Steward.Word(m.ID)
		}
		return words, nil
	})
	return api.Cloudlets{
		Excerpt: s.excerpts(),
		Words: func(ctx context.Context) map[string]steward.Word {
			all, _ := words(ctx, struct{}{}) // The fleet is listed without.
			return all
		},
		Examine: edge.AtLeader(s.Router, examineAtLeader, examinePatience, func(ctx context.Context, l *edge.Links, cloudlet string) (lifeline.Examination, error) {
			return l.Memos.Steward.Examine(ctx, cloudlet)
		}),
	}
}

const (
	wordsAtLeader   peers.Method[struct{}, map[string]steward.Word] = "/words"
	examineAtLeader peers.Method[string, lifeline.Examination]      = "/examine"
)
