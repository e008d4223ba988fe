package calls

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// Her word waits at a cloudlet that is away when the drill ends.
func TestSayingThatItIsNoDrillReachesACallAtAnotherCloudletAfterTheSwitch(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	x.plead(1, 1, "ana", "#30 ash")
	next, _ := x.switched(db, Choice{IsReal: func(string, *call.Call) bool { return false }})
	word := call.Call{Seq: 1, Origin: report.OriginID{Producer: "p2", Boot: 1, Counter: 1}, Received: noon, Reporter: "ana", Text: report.NoDrill}
	word.Key = call.KeyOf(word.Origin)
	next.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "p2", Batch: call.Batch{Calls: []call.Call{word}, Through: call.Mark{Seq: 1}}}}})
	if len(next.rows()) == 0 {
		t.Fatal("her word has no row")
	}
	wrong := errors.New("no row has her address")
	for _, row := range next.asRead() {
		if strings.Contains(string(check(json.Marshal(row))), "30 ash") {
			wrong = nil
		}
	}
	knownbug.Always(t, "late-word-misses-a-drills-call", wrong)
}

func TestAProgramThatChangesItsNameDecidesAfterARestore(t *testing.T) {
	r, named := &Register{}, &row{ID: "C-p1-1", Version: 2, Retold: 1}
	isRefused := func(by string) bool { return r.mayBeOfLostHistory(named, &call.Decision{Seen: 2, By: by}) }
	if !isRefused("ana") || isRefused("ana") {
		t.Fatal("an author must be asked just once to read the row again")
	}
	wrong := errors.New("ten tries with the row's version are refused")
	for try := range 10 {
		if !isRefused(fmt.Sprint("job ", try)) {
			wrong = nil
		}
	}
	knownbug.Always(t, "restore-refuses-each-new-author", wrong)
}
