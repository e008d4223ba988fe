package history

import (
	"slices"
	"testing"
)

func TestOnlyKinMayShowACallThatIsFiledElsewhere(t *testing.T) {
	named, pinned := CallSource{Reporter: "ana", Place: "Elm"}, CallSource{Reporter: "ana", Place: "Elm", Pinned: true}
	for name, c := range map[string]struct {
		filed, mentioned int
		plea, heading    CallSource
		broken           bool
	}{
		"kin":                   {1, 1, named, named, false},
		"kin without a place":   {1, 1, pinned, CallSource{Reporter: "ana"}, false},
		"filed twice":           {2, 1, named, named, true},
		"filed nowhere":         {0, 1, named, named, true},
		"shown twice":           {1, 2, named, named, true},
		"another device's row":  {1, 1, named, CallSource{Reporter: "ben", Place: "Elm"}, true},
		"rows without a device": {1, 1, CallSource{}, CallSource{}, true},
		"another place's row":   {1, 1, named, CallSource{Reporter: "ana", Place: "Oak"}, true},
		"two pins":              {1, 1, pinned, pinned, true},
	} {
		r := sound()
		r.Reports[0].Call, r.Reports[0].ID, r.Reports[0].Reporter = true, "the call", "ana"
		mentions := slices.Repeat([]CallMention{{Row: "C-a-2", Contact: "the call", Plea: c.plea, Heading: c.heading}}, c.mentioned)
		r.CallLists = []Reading[CallList]{{"h0", at(90), CallList{Contacts: slices.Repeat([]string{"the call"}, c.filed), Mentions: mentions}}}
		if found := Judge(r).Violations; slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == Called }) != c.broken {
			t.Errorf("%s: %v", name, found)
		}
	}
}
