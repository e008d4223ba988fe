package carrier

import (
	"testing"
	"time"

	"crest/internal/cloudlet/replies"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestABundleBringsOfAPurgedOperationOnlyWhatTheHubsMayLack(t *testing.T) {
	log, r, now := openLog(t), rules.Default(), time.Now()
	must(t, log.SetClock(now, time.Now(), 0))
	texts := []string{"We are trapped at 12 Elm Street", "We are trapped at 40 Oak Avenue", "Fire at Heron Market", "Pelican Bridge is down"}
	for _, text := range texts {
		_, _, err := log.Save(t.Context(), &report.Report{Text: text}, nil)
		must(t, err)
	}
	seen, err := log.Get(1)
	must(t, err)
	_, err = replies.Open(log.Dir()).Take(t.Context(), (&call.Post{Replies: []call.Reply{{To: []report.OriginID{seen.Report.Origin.ID}}}}).Encode())
	must(t, err)
	next := operation.Operation{ID: operation.ID(now.Add(time.Hour).UnixMilli())}
	must(t, Export(t.Context(), log, r, func(line *Line) error {
		line.Lapsed = line.Seq <= 3
		current := func() *rules.Rules { return r }
		stays, staysUnpurged := line.staysBehind(operation.List{{Purged: operation.Purge{At: 1}}, next}, current), line.staysBehind(operation.List{{}, next}, current)
		if stays != (line.Seq == 1 || line.Seq == 3) || staysUnpurged {
			t.Errorf("%q stays behind: %t, and without the purge: %t", line.Text, stays, staysUnpurged)
		}
		return nil
	}))
}
