// Package homecoming takes in what nodes have decided and shown while they worked by themselves.
//
// A node keeps an item until it is told that the ledger has it, and the ledger takes each item once. So a crash
// at either end, or a second way home, repeats an item at worst.
package homecoming

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/homeward"
)

const (
	retryPause = 2 * time.Second
	// A question takes at most one part in budgetShare of its link's budget.
	budgetShare = 12
)

// Hall is any hub's way in. It is safe for concurrent use.
type Hall struct {
	Ledger *ledger.Ledger
	Calls  *calls.Register
	Now    func() time.Time
}

// Meet takes the news of a cloudlet's new link. It never blocks, and no goroutine waits while there is none.
func (h Hall) Meet(ctx context.Context, cloudlet string, asker *dispatch.Asker) {
	h.ask(ctx, cloudlet, asker, homeward.Question{})
}

func (h Hall) ask(ctx context.Context, cloudlet string, asker *dispatch.Asker, q homeward.Question) {
	q.Restored = h.Calls.Restored()
	pose(asker, q.Encode(), nil, func(data []byte, err error) {
		var next homeward.Question
		if err == nil {
			next, err = h.reply(ctx, cloudlet, data)
		}
		select {
		case <-asker.Done():
			return
		default:
		}
		if err != nil {
			slog.Warn("cannot yet take the decisions that were made at a cloudlet", "cloudlet", cloudlet, "error", err)
			next.Taken = q.Taken
			if !sleep.For(ctx, max(retryPause, h.Ledger.FirstRules().Settings.Epoch()/4)) {
				return
			}
		}
		h.ask(ctx, cloudlet, asker, next)
	})
}

// pose asks a question, and then for each further piece of its answer.
func pose(asker *dispatch.Asker, question, pieces []byte, answered func([]byte, error)) {
	asker.Pose(dispatch.Homeward, question, func(data []byte, err error) {
		if answer, isWhole := homeward.Join(pieces, data); isWhole || err != nil {
			answered(answer, err)
		} else {
			pose(asker, nil, answer, answered)
		}
	})
}

func (h Hall) reply(ctx context.Context, cloudlet string, data []byte) (q homeward.Question, _ error) {
	a, err := homeward.DecodeAnswer(data)
	if err == nil {
		q.Taken, err = h.Take(ctx, cloudlet, a.Items)
	}
	for _, about := range a.About {
		member, known := h.Ledger.Member(about)
		q.Fates = append(q.Fates, homeward.Fate{Cloudlet: about, Gone: !known || member.Retired != nil})
	}
	if err == nil && len(a.Watched) > 0 {
		member, _ := h.Ledger.Member(cloudlet) // Only a member has a link.
		q.Decisions, q.Heard, err = h.Calls.Unheard(a.Watched, int(homeward.Packing*member.BudgetBytes/budgetShare))
	}
	return q, err
}

// Take commits a node's items, and returns their keys. It logs and drops one that can never be taken, so that it holds up no other.
func (h Hall) Take(ctx context.Context, node string, items []homeward.Item) (taken []uint64, _ error) {
	var events []homeward.Event
	var quotes []*call.Quote
	var texted []uint64
	for _, it := range items {
		err := it.Check()
		it, outlasts := homeward.Outlasting(h.Ledger.Operations(), h.Ledger.FirstRules().Settings)(it)
		switch {
		case err != nil:
			err = &ledger.Refusal{Reason: err.Error()}
		case !outlasts, it.Call != nil && h.Ledger.OrderFor(it.Call.Producer).HadSent(&it.Call.Call):
		case it.Decision != nil:
			err = h.Calls.Adopt(ctx, []call.Decision{*it.Decision})
		case it.Event != nil:
			events = append(events, *it.Event)
		case it.Call != nil:
			quotes = append(quotes, it.Call)
		case it.Texted != 0:
			texted = append(texted, it.Texted)
		default:
			_, err = h.TakeSigned(ctx, it.Carried)
		}
		if _, refused := errors.AsType[*ledger.Refusal](err); refused {
			slog.Error("news from a node that was cut off is refused", "node", node, "why", err)
		} else if err != nil {
			return nil, err
		}
		taken = append(taken, it.Key())
	}
	if err := errors.Join(h.Calls.Hold(quotes, h.Now()), h.Calls.NoteTexted(texted, h.Now()), h.Ledger.AddProvisional(events, h.Now())); err != nil {
		return nil, err
	}
	return taken, nil
}

// TakeSigned is Take for items that have come by hand. Their cloudlet may have got a new key while they were on their way.
func (h Hall) TakeSigned(ctx context.Context, signed *homeward.Signed[[]homeward.Item]) (taken []uint64, _ error) {
	items, err := signed.Open(h.Ledger.KeysOf(signed.Node)...)
	if err != nil {
		return nil, &ledger.Refusal{Reason: err.Error()}
	}
	return h.Take(ctx, signed.Node, items)
}
