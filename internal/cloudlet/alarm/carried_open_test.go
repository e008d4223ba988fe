package alarm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// The board stands for the site's page, which reads the log from its start. The switch carries only the second call.
func TestAClosedCallsWordStaysOutOfItsSendersCarriedCall(t *testing.T) {
	const dog = "We have a dog with us"
	misfiles := func(switches bool) error {
		b := newBench(t)
		b.setClock(0)
		b.save(says("a", "We are trapped at 6 Ash Street", ""), says("a", dog, ""), says("a", "We are trapped at 90 Oak Avenue", ""))
		if switches {
			now, _ := b.Log.Now()
			next := operation.ID(now.UnixMilli() + 2)
			h := operation.Handover{Counted: 3, Sent: 3, Cut: 3, Hash: must(b.Log.Hash(3)), Carried: []uint64{3}, CallsFrom: now.Add(-time.Hour)}
			reader := store.Reader{Sort: func(*report.Report) store.Sort { return store.Plain }, House: func(*report.Report) string { return "" }}
			must(0, b.Log.Follow(t.Context(), operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}, reader))
			b.restart()
		}
		rows := newBoard(b).settle()
		if slices.ContainsFunc(rows[len(rows)-1].History, func(p calls.Past) bool { return p.Message != nil && p.Text == dog }) {
			return errors.New("the second house has the dog: " + summary(rows))
		}
		return nil
	}
	must(0, misfiles(false))
	knownbug.Always(t, "site-misfiles-a-closed-calls-word", misfiles(true))
}
