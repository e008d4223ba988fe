package ledger_test

import (
	"fmt"
	"testing"

	"crest/internal/hub/ledger"
)

func TestACloudletsKeysGoBackToItsLastRevocation(t *testing.T) {
	l := founded(t, t.TempDir())
	must(l.Enrol(ledger.Enrolment{Enrolled: enrolled("p0", 1), Act: actIn(10), Replace: true}))
	replaced := l.KeysOf("p0")
	must(l.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"}))
	revoked := l.KeysOf("p0")
	must(l.Enrol(ledger.Enrolment{Enrolled: enrolled("p0", 2), Act: actIn(10)}))
	if got := fmt.Sprint(replaced, revoked, l.KeysOf("p0")); got != "[000001 000000] [] [000002]" {
		t.Error(got)
	}
}
