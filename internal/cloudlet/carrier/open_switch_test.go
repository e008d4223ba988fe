package carrier

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// The hubs had closed the call before the switch, which its cloudlet has missed.
func TestALateBundleBringsNoClosedCallOfAnEndedOperation(t *testing.T) {
	now := time.Now()
	line := &Line{Seen: true, Lapsed: true}
	line.Report = report.Report{Text: "We are trapped at 12 Elm Street", Origin: report.Origin{ID: report.OriginID{Producer: "p1", Boot: 1, Counter: 1}, Latest: now}}
	next := operation.Operation{ID: operation.ID(now.Add(time.Hour).UnixMilli())}
	if !line.staysBehind(operation.List{{Purged: operation.Purge{At: 1}}, next}, rules.Default) {
		t.Fatal("it comes even after a purge")
	}
	var wrong error
	if !line.staysBehind(operation.List{{}, next}, rules.Default) {
		wrong = errors.New("the next operation takes it as a new call")
	}
	knownbug.Always(t, "bundle-reopens-ended-calls", wrong)
}
