package ledger_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/store/storetest"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
)

func TestTheRoomThatABeginningAsksForIsEnough(t *testing.T) {
	dir, isMounted := storetest.SmallVolume(t)
	if !isMounted {
		return
	}
	l := lt.Open(t, dir)
	lt.Commit(t, l, lt.Next(l, lt.Epoch, "a"))
	var carried []*call.Entry
	for range 200 {
		var text strings.Builder
		for range 300 {
			text.WriteString(rand.Text())
		}
		carried = append(carried, saying(text.String(), lt.During(lt.Epoch)))
		must(l.AddCalls(carried[len(carried)-1]))
	}
	free, _ := durable.Space(dir)
	filler := filepath.Join(dir, "filler")
	must(0, os.WriteFile(filler, make([]byte, free-1<<20), 0o600))
	lacking := must(l.RoomLackingToBegin())
	if lacking == 0 {
		t.Fatal("a full disk lacks no room")
	}
	must(0, os.Truncate(filler, (free-1<<20-lacking)&^4095))
	if lacking = must(l.RoomLackingToBegin()); lacking > 0 {
		t.Fatalf("it still lacks %d bytes", lacking)
	}
	orFail(t, l.Begin(ledger.Beginning{Operation: storm, Calls: carried, CallsSeen: l.CallEntries()}))
}
