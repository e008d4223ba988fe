package feature

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

func TestAPleaWithNoWordOfDangerIsACall(t *testing.T) {
	checkCalls(t, true, "grandpa is very quiet and cold", "he stopped shivering and is talking nonsense", "the baby has not had a wet diaper in two days")
	var wrong error
	if f := NewExtractor(rules.Default()).Extract(say("his pupils are two different sizes"), nil); !f.Danger {
		wrong = fmt.Errorf("it is no call, but %v", f.Stance)
	}
	knownbug.Always(t, "indirect-plea-is-no-call", wrong)
}

func TestAHarmlessRemarkIsNoCall(t *testing.T) {
	e := NewExtractor(rules.Default())
	var errs []error
	checkCalls(t, false, "a trickle came out, brown", "people are driving over it anyway")
	for _, text := range []string{"across the street has lights again but not us"} {
		if e.Extract(say(text), nil).Danger {
			errs = append(errs, fmt.Errorf("%q is a call", text))
		}
	}
	knownbug.Always(t, "harmless-remark-is-a-call", errors.Join(errs...))
}

func TestGoodNewsOfALikeTroubleEndsNothing(t *testing.T) {
	e := NewExtractor(rules.Default())
	var errs []error
	for first, second := range map[string]string{"the woods behind walmart are on fire": "walmart is not on fire", "Water main burst on Oak": "Our tap water is back"} {
		if trouble, later := e.Extract(say(first), nil), e.Extract(say(second), nil); later.Ends(trouble.Trouble()) {
			errs = append(errs, fmt.Errorf("%q ends %q", second, first))
		}
	}
	knownbug.Always(t, "like-news-ends-vote", errors.Join(errs...))
}

func TestAWrongSiteLosesNoPin(t *testing.T) {
	mistyped := geo.FromDegrees(39.30, -89.99)
	f := NewExtractor(rules.Default()).Extract(pinned(say("Fire at the mill"), pelicanBridge, 10), &mistyped)
	if f.Distant == nil || f.AtDistantPin().Place != pelicanBridge {
		t.Errorf("the vote is %+v", f)
	}
}

func TestCorrectedSitesBringPinsBack(t *testing.T) {
	mistyped := geo.FromDegrees(39.30, -89.99)
	where := Where{Site: &mistyped, Fleet: map[string]geo.Point{"p": shelter}}
	if f := NewExtractor(rules.Default()).ExtractAt(pinned(say("Fire at the mill"), pelicanBridge, 10), where); f.Place != pelicanBridge {
		t.Errorf("a report that was saved at the wrong site is at %v", f.Place)
	}
}

func TestAMissingPersonIsNoPlace(t *testing.T) {
	e := NewExtractor(rules.Default())
	// The name stays, since it is all that the reports of her share.
	if f := e.Extract(say("Maria Lopez is missing"), nil); len(f.Phrases) != 1 {
		t.Errorf("got %+v", f)
	}
}

func TestSympathyIsNoVote(t *testing.T) {
	e := NewExtractor(rules.Default())
	var errs []error
	for _, text := range []string{"Stay strong Korvel, the floods have taken so much", "Korvel is burning and my heart is broken"} {
		if e.Extract(say(text), nil).Stance == Happening {
			errs = append(errs, fmt.Errorf("%q counts", text))
		}
	}
	knownbug.Always(t, "sympathy-counts", errors.Join(errs...))
}
