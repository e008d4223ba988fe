package hub

import (
	"crest/internal/hub/ledger"
	"crest/internal/ranking"
)

func convertMarks[To, From ranking.Mark | ledger.Mark](marks map[string]From) map[string]To {
	converted := map[string]To{}
	for id, mark := range marks {
		converted[id] = To(mark)
	}
	return converted
}
