package access

import (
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
		k.Unchecked = func() time.Duration { return cutOff }
		_, named := k.Identify("ana")
		if _, own := k.Identify("first"); named != (cutOff < TrustedFor) || !own {
			t.Errorf("after %v a named token opens: %v, and the settings' own: %v", cutOff, named, own)
		}
	}
}

func TestANewSettingsTokenOpensAHubWhoseTokensHaveAllLapsed(t *testing.T) {
	k := NewKeyring("second", register{Hash("first"): {Holder: Holder{Name: SettingsName, Role: Admin}, Revoked: &Act{}}})
	k.Unchecked = func() time.Duration { return TrustedFor }
	_, revoked := k.Identify("first")
	if holder, _ := k.Identify("second"); revoked || holder.Role != Admin {
		t.Errorf("the revoked token opens: %v, and the new one is %v", revoked, holder)
	}
}
