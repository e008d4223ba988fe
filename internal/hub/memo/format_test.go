package memo

import (
	"bytes"
	"testing"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
)

var remembered = ledger.Reach{
	Born: today.UnixMilli(), Enrolled: []string{"p401"},
	Revocations:   []ledger.Revocation{{Cloudlet: "p018", PublicKey: "a key", By: "Ana Ruiz"}},
	RevokedTokens: []access.Token{{Holder: access.Holder{Name: "Ana Ruiz"}, Hash: access.Hash("secret")}},
}

func TestAMemoHoldsWhatWasRevokedAndNobodysName(t *testing.T) {
	memo := encodeMemo(remembered, ledger.Tip{})
	if got := must(decodeMemo(memo, today)); !got.Covers(remembered) || !remembered.Covers(got) || bytes.Contains(memo, []byte("Ana")) {
		t.Errorf("%q reads as %+v", memo, got)
	}
}

func FuzzMemo(f *testing.F) {
	f.Add(encodeMemo(remembered, ledger.Tip{}))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, memo []byte) {
		if got, err := decodeMemo(memo, today); err == nil && !must(decodeMemo(encodeMemo(got, ledger.Tip{}), today)).Covers(got) {
			t.Errorf("%+v does not survive", got)
		}
	})
}
