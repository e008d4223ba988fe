package access

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

type register map[string]Token

func (r register) Token(hash string) (Token, bool) {
	t, ok := r[hash]
	return t, ok
}

func TestNamedTokensExpireWhileNoRevocationCanCome(t *testing.T) {
	k := NewKeyring("first", register{Hash("ana"): {Holder: Holder{Name: "Ana", Role: Admin}}})
	for _, cutOff := range []time.Duration{0, TrustedFor - time.Second, TrustedFor, 0} {
		k.LapseBy(func() time.Duration { return cutOff }, t.TempDir())
		_, named := k.Identify("ana")
		if _, own := k.Identify("first"); named != (cutOff < TrustedFor) || !own {
			t.Errorf("after %v a named token opens: %v, and the settings' own: %v", cutOff, named, own)
		}
	}
}

func TestANewSettingsTokenOpensAHubWhoseTokensHaveAllLapsed(t *testing.T) {
	k := NewKeyring("second", register{Hash("first"): {Holder: Holder{Name: SettingsName, Role: Admin}, Revoked: &Act{}}})
	k.LapseBy(func() time.Duration { return TrustedFor }, t.TempDir())
	_, revoked := k.Identify("first")
	if holder, _ := k.Identify("second"); revoked || holder.Role != Admin {
		t.Errorf("the revoked token opens: %v, and the new one is %v", revoked, holder)
	}
}

func TestASpareTokenOpensAHubOnlyWhileAllOthersHaveLapsed(t *testing.T) {
	dir, cutOff := t.TempDir(), TrustedFor
	start := func() *Keyring {
		k := NewKeyring("first", register{Hash("first"): {Revoked: &Act{}}, Hash("ana"): {Holder: Holder{Name: "Ana", Role: Admin}}})
		k.LapseBy(func() time.Duration { return cutOff }, dir)
		return k
	}
	k := start()
	opens := func(token string) bool { _, ok := k.Identify(token); return ok }
	if opens("ana") || opens("first") || opens("") || !strings.Contains(k.Lapse().Error(), SpareFile) {
		t.Fatalf("a lapsed token opens the hub, or the refusal names no way in: %v", k.Lapse())
	}
	token, err := os.ReadFile(filepath.Join(dir, SpareFile))
	if k = start(); err != nil || !opens(string(token)) {
		t.Fatalf("the spare token does not open the hub after a restart (%v)", err)
	}
	if cutOff = 0; opens(string(token)) || !opens("ana") || k.Lapse() != nil {
		t.Error("the spare token outlasts the cut, or the others stay lapsed")
	}
	if cutOff = TrustedFor; opens(string(token)) {
		t.Error("the last cut's spare token opens the hub in the next")
	}
}
