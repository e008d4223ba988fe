package carrier

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestABundleBringsThePleaOfOneWhoSaysThatItIsNoDrill(t *testing.T) {
	log, err := store.Open(t.TempDir(), store.WithProducer("p2"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	ended := time.Now().Add(-time.Minute)
	order := operation.Order{List: operation.List{{Drill: true}, {ID: operation.ID(ended.UnixMilli())}}}
	reader := store.Reader{SaysExercise: true, Sort: func(*report.Report) store.Sort { return store.Plea }}
	err = errors.Join(log.SetClock(time.Now(), time.Now(), 0), log.Follow(t.Context(), order, reader))
	var body []byte
	for i, said := range [][2]string{{"actor", "We are trapped at 40 Oak Avenue"}, {"ana", "We are trapped at 12 Elm Street"}, {"ana", report.NoDrill}} {
		origin := report.Origin{ID: report.OriginID{Producer: "p1", Boot: 1, Counter: uint64(i + 1)}, Earliest: ended.Add(-time.Minute), Latest: ended.Add(-time.Minute)}
		line := &Line{}
		line.Report = report.Report{Reporter: said[0], Text: said[1], Origin: origin}
		text, failure := json.Marshal(line)
		body, err = append(append(body, text...), '\n'), errors.Join(err, failure)
	}
	outcomes, failure := saveLines(t.Context(), log, &denials{log: log, rules: rules.Default}, func(context.Context, string) bool { return false }, body)
	order.Fetches = []operation.Fetch{{Number: 1, Into: order.List.Running().ID, Sender: call.SenderKey("ana")}}
	err = errors.Join(err, failure, log.Follow(t.Context(), order, reader))
	var shown []string
	err = errors.Join(err, log.Scan(0, log.Head(), func(saved store.Saved) error { shown = append(shown, saved.Report.Text); return nil }))
	if err != nil || len(shown) != 2 || shown[0] != "We are trapped at 12 Elm Street" {
		t.Fatalf("the storm has %q, after %+v: %v", shown, outcomes, err)
	}
}
