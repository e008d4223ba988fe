package carrier

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/ranked"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAnExportNamesEachAnswerThatMayHaveCountedAReport(t *testing.T) {
	const first = 5_000_000
	log, r := openLog(t), rules.Default()
	var hash uint64
	for epoch := range int64(2) {
		must(t, log.SetClock(r.Settings.End(first+epoch-1).Add(time.Second), time.Now(), 0))
		_, _, err := log.Save(t.Context(), &report.Report{Text: "Fire"}, nil)
		must(t, err)
		hash, _ = log.Hash(log.Head())
		must(t, ranked.NoteOffer(log.Dir(), ranked.Offer{Epoch: first + epoch, Cut: log.Head(), Hash: hash}))
	}
	var wrong error
	must(t, Export(t.Context(), log, r, func(line *Line) error {
		if text, _ := json.Marshal(line); !strings.Contains(string(text), fmt.Sprint(hash)) {
			wrong = errors.New("if only the second answer arrived, the hub cannot tell that the first report has counted")
		}
		return nil
	}))
	knownbug.Always(t, "second-unconfirmed-answer-counts-again", wrong)
}
