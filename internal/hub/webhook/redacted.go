package webhook

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"

	"crest/internal/base/sleep"
	"crest/internal/hub/access"
	"crest/internal/model/push"
)

// An earlier release took exact webhooks without TLS. Such a one is sent what a plain feed is, so its receiver still hears of each grave scene.
// Its pushes' IDs begin with redactedMark, which tells them from those that the earlier release has left waiting.
const redactedMark = "R-"

// reader returns whose view a webhook is sent, and what makes its pushes' IDs.
func reader(t access.Token) (_ access.Holder, newID func() string) {
	if !t.Webhook.Exposes(t.Role) {
		return t.Holder, rand.Text
	}
	t.Role = access.Feed
	return t.Holder, func() string { return redactedMark + rand.Text() }
}

func wouldExpose(t access.Token, one push.Push) bool {
	return !strings.HasPrefix(one.ID, redactedMark) && t.Webhook.Exposes(t.Role)
}

// sendable takes a copy of the ledger's.
func sendable(t access.Token, s push.Sending) []push.Push {
	return slices.DeleteFunc(s.Waiting, func(one push.Push) bool { return wouldExpose(t, one) })
}

// expireExposing lets the waiting pushes with personal details expire, so that what is still so is pushed anew. It reports false if ctx ends first.
func (p *Pusher) expireExposing(ctx context.Context, t access.Token) bool {
	var c push.Change
	for _, one := range p.Ledger.Sending(t.Hash).Waiting {
		if wouldExpose(t, one) {
			c.Expired = append(c.Expired, one.ID)
		}
	}
	for !p.commit(ctx, t, c) {
		if !sleep.For(ctx, firstPause) {
			return false
		}
	}
	return true
}
