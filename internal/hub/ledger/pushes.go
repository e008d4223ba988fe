package ledger

import (
	"crest/internal/hub/access"
	"crest/internal/model/push"
)

// pushFact changes the queue of the webhook whose token has a hash.
type pushFact struct {
	Hash string `json:"hash"`
	push.Change
}

// AddWebhook records a new token that has one.
func (l *Ledger) AddWebhook(t access.Token) error {
	_, err := l.submit(command{Token: &tokenCommand{Token: t}})
	return err
}

// Pushes returns a copy of the queue of the webhook whose token has a hash.
func (l *Ledger) Pushes(hash string) push.Queue {
	l.mu.RLock()
	defer l.mu.RUnlock()
	q := l.mem.pushes[hash]
	return q.Clone()
}

// Sending is Pushes without what the webhook has been told, which may be much.
func (l *Ledger) Sending(hash string) push.Sending {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mem.pushes[hash].Sending.Clone()
}

// PushFailure returns a queue's Failure and IsGone.
func (l *Ledger) PushFailure(hash string) (failure string, isGone bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	q := l.mem.pushes[hash]
	return q.Failure, q.IsGone
}

// ChangePushes commits a change to that queue. It does nothing once the token is revoked.
func (l *Ledger) ChangePushes(hash string, c push.Change) error {
	_, err := l.submit(command{Push: &pushFact{hash, c}})
	return err
}

func (m *memory) decidePush(f *pushFact) effect {
	t, _ := m.token(f.Hash)
	return effect{fact: fact{Push: f}, repeated: t.Webhook == nil}
}

func (m *memory) absorbPush(f *pushFact) {
	if m.pushes == nil {
		m.pushes = map[string]push.Queue{}
	}
	q := m.pushes[f.Hash]
	q.Apply(f.Change)
	m.pushes[f.Hash] = q
}
