package ledger_test

import (
	"testing"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/push"
)

func TestAReceiverThatIsGoneStaysGoneInTheNextOperation(t *testing.T) {
	dir, hash := t.TempDir(), access.Hash("secret")
	l := lt.Open(t, dir)
	orFail(t, l.AddWebhook(access.Token{Holder: access.Holder{Name: "Dispatch", Role: access.Feed}, Hash: hash, Created: &access.Act{By: "Ana"}, Webhook: &access.Webhook{URL: "https://dispatch.example"}}))
	orFail(t, l.ChangePushes(hash, push.Change{Added: []push.Push{{ID: "1", Type: push.GraveScene, Keys: []string{"a"}}}}))
	orFail(t, l.ChangePushes(hash, push.Change{IsGone: true, Failure: new("the receiver answered 410")}))
	if q := switched(t, l, dir, ledger.Beginning{Operation: storm}).Pushes(hash); !q.IsGone || q.Failure == "" || len(q.Waiting)+len(q.Told) > 0 {
		t.Errorf("its queue is %+v", q)
	}
}
