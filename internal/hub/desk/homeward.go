package desk

import (
	"cmp"
	"context"

	"crest/internal/hub/homecoming"
	"crest/internal/hub/peers"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
)

// Hall returns what takes the decisions that come home.
func (m *Minority) Hall() homecoming.Hall {
	return homecoming.Hall{Ledger: m.Ledger, Calls: m.Calls, Now: m.Clock.Now}
}

// sendOwnDecisionsHome commits what the hub has decided and shown while it was in a minority.
func (m *Minority) sendOwnDecisionsHome(ctx context.Context) error {
	if err := m.Outbox.Hear(homeward.Question{Restored: m.Calls.Restored()}); err != nil {
		return err
	}
	items := m.Outbox.Owed()
	if len(items) == 0 {
		return nil
	}
	taken, err := m.Hall().Take(ctx, m.Config.ID, items)
	if err != nil {
		return err
	}
	return m.Outbox.Hear(homeward.Question{Taken: taken})
}

// bequeath is how a hub that was removed while it was cut off hands over what it took and decided by itself.
var bequeath = peers.Method[[]homeward.Item, []uint64]("/bequeath")

// TakeLapsed takes such decisions as lapsed: they show in their rows and can open them, but a removed hub's key closes no call and answers no caller.
func (m *Minority) TakeLapsed(ctx context.Context, items []homeward.Item) (taken []uint64, _ error) {
	if err := m.Withheld(); err != nil {
		return nil, err
	}
	var kept []homeward.Item
	for _, it := range items {
		if taken = append(taken, it.Key()); it.Decision != nil {
			it.Decision.Resent, it.Decision.Notice = true, nil
			cmp.Or(it.Decision.Answer, &call.Answer{}).To = nil
		}
		if it.Decision != nil || it.Call != nil {
			kept = append(kept, homeward.Item{Decision: it.Decision, Call: it.Call})
		}
	}
	_, err := m.Hall().Take(ctx, "a removed hub", kept)
	return taken, err
}

// leaveBequest offers some of what waits to each hub in turn.
func (m *Minority) leaveBequest(ctx context.Context) (err error) {
	const someBytes = 16 << 10
	items := homeward.Fitting(m.Outbox.Waiting(), someBytes)
	for _, heir := range m.Members.Roster().Hubs {
		var taken []uint64
		if taken, err = bequeath.Call(ctx, m.Members.Network, heir.ID, items); err == nil {
			return m.Outbox.Hear(homeward.Question{Taken: taken})
		}
	}
	return err
}
