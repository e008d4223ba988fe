package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"crest/internal/hub/access"
	"crest/internal/model/district"
	"crest/internal/model/health"
)

// checkNoneIsBlinded refuses districts under which a token or a webhook would lose one of its own, or get another in its place.
func (s *server) checkNoneIsBlinded(ctx context.Context, next *district.Map) error {
	if err := s.awaitLeader(ctx); err != nil {
		return err
	}
	now := s.newestRules().Districts
	isLost := func(id string) bool {
		i := slices.IndexFunc(now.All(), func(d district.District) bool { return d.ID == id })
		if i < 0 { // Its tokens are blind already.
			return false
		}
		bearsItsName := func(d district.District) bool { return d.Name == now.All()[i].Name }
		j := slices.IndexFunc(next.All(), func(d district.District) bool { return d.ID == id })
		return j < 0 || !bearsItsName(next.All()[j]) && slices.ContainsFunc(next.All(), bearsItsName)
	}
	if blinded := s.tokensLimitedTo(isLost); len(blinded) > 0 {
		return fail(http.StatusConflict, `these districts were not loaded, since some IDs are gone from them or stand for another district, which would blind %s; `+
			`give each such district its present ID as the property "id", or first revoke those tokens and remove those webhooks`, strings.Join(blinded, ", "))
	}
	return nil
}

// tokensLimitedTo names the tokens and webhooks that have a district of some kind, each with those districts.
func (s *server) tokensLimitedTo(is func(id string) bool) (named []string) {
	for _, t := range s.Ledger.Tokens() {
		if own := slices.DeleteFunc(slices.Clone(t.Districts), func(id string) bool { return !is(id) }); t.Revoked == nil && len(own) > 0 {
			named = append(named, fmt.Sprintf("the %s %q (%s)", map[bool]string{false: "token", true: "webhook"}[t.Webhook != nil], t.Name, own))
		}
	}
	return named
}

func (s *server) isNoDistrict(id string) bool { return s.checkDistricts(id) != nil }

// blindTokens are left by a restore, by an earlier release, or by a token that was made just as the districts changed.
func (s *server) blindTokens() (troubles []health.Trouble) {
	if blind := s.tokensLimitedTo(s.isNoDistrict); len(blind) > 0 {
		troubles = append(troubles, health.TokenBlind.At(s.Hub, fmt.Sprintf(
			"There is no longer the district of %s, so its calls are not shown there. Load districts with that ID, or replace each.", strings.Join(blind, ", "))))
	}
	return troubles
}

// isBlind reports whether none of a token's districts is left, so that empty lists would pass for calm.
func (s *server) isBlind(own access.Districts) bool {
	return !slices.ContainsFunc(own, func(id string) bool { return !s.isNoDistrict(id) })
}
