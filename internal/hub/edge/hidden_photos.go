package edge

import (
	"context"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/dispatch"
	"crest/internal/photo/hidden"
)

// hiddenCheck is how often the leader looks for news of hidden photos.
const hiddenCheck = 500 * time.Millisecond

// TellHidden keeps each cloudlet's list of hidden photos up to date, until ctx ends.
func (l *Links) TellHidden(ctx context.Context, hubLedger *ledger.Ledger) {
	const budgetShare = 16
	type told struct {
		asker  *dispatch.Asker
		answer []byte
		// reply is nil unless a question is open.
		reply     chan []byte
		restUntil time.Time
	}
	var list hidden.List
	var digests []uint64
	all, hidings, epoch := map[string]*told{}, 0, hubLedger.FirstRules().Settings.Epoch()
	tell := func(cloudlet string, t *told) {
		select {
		case t.answer = <-t.reply:
			if t.reply = nil; t.answer == nil {
				t.restUntil = time.Now().Add(epoch)
			}
		default:
		}
		if t.reply != nil || time.Now().Before(t.restUntil) {
			return
		}
		if question, reply := list.Question(digests, t.answer), make(chan []byte, 1); question != nil {
			member, _ := hubLedger.Member(cloudlet) // Only a member has a link.
			t.reply, t.restUntil = reply, time.Now().Add(epoch*time.Duration(budgetShare*len(question))/time.Duration(max(member.BudgetBytes, 1)))
			t.asker.Pose(dispatch.Hidden, question, func(answer []byte, _ error) { reply <- answer })
		}
	}
	for sleep.Tick(ctx, hiddenCheck) {
		if now := len(hubLedger.Hidings()); now != hidings {
			hidings, list = now, hubLedger.HiddenList()
			digests = list.Digests()
		}
		if len(list) == 0 {
			continue
		}
		for id, newest := range l.askers.Range {
			cloudlet, asker := id.(string), newest.(*dispatch.Asker)
			if all[cloudlet] == nil || all[cloudlet].asker != asker {
				all[cloudlet] = &told{asker: asker}
			}
			if !asker.Plain {
				tell(cloudlet, all[cloudlet])
			}
		}
	}
}
