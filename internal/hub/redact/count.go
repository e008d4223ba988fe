package redact

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"crest/internal/model/rules"
)

var (
	// bearingAhead matches words that mean nothing without the number before them: "6 km W of Harbor Market".
	bearingAhead = regexp.MustCompile(`^ (?:km|miles?) (?:[NS][EW]?|[EW]|(?:north|south)(?:-?(?:east|west))?|east|west) of\b`)
	distance     = regexp.MustCompile(`^\d{1,3}(?:\.\d)?$`)
	// plightAhead matches people and what has become of them: "12 residents are trapped".
	plightAhead = regexp.MustCompile(`^ (?:` + strings.Join(countedPeople, "|") + `)(?: (?:are|were|still|están))* (\pL+)`)
	// houseBehind matches a text that ends with a street that has had its number: "at 12 Elm Street,".
	houseBehind = regexp.MustCompile(`\d+[a-z]? \p{Lu}\pL* (?:\p{Lu}\pL* )?(?i:` + strings.Join(ways, "|") + `)\.?[,:;] $`)
	// remarkBehind matches a last clause that names nothing, by a writer who gives names capitals: "Sunrise Care Home: water inside,".
	remarkBehind = regexp.MustCompile(`\pL \p{Lu}\p{Ll}+[,:;.](?: \p{Ll}+){2,}[,;] $`)
)

// sceneWords are the built-in words for a trouble, and for a sort of building.
var sceneWords = sync.OnceValues(func() (troubles, buildings []string) {
	lexicon := rules.Default().Lexicon
	troubles = slices.Concat(lexicon.Damage, countedPeople)
	for _, kind := range lexicon.Kinds {
		troubles = append(troubles, kind.Words...)
	}
	buildings = []string{"home"}
	for _, sort := range lexicon.Facilities {
		if sort.ExtentM == 0 && !slices.Contains(ways, sort.Name) && !slices.Contains(numbered, sort.Name) {
			buildings = append(buildings, sort.Name)
		}
	}
	return troubles, buildings
})

func isDistance(n, after string) bool {
	return distance.MatchString(n) && bearingAhead.MatchString(after)
}

// isHeadCount reports whether a number counts people in trouble, after words that await no house number:
// "Sunrise Care Home flooded, 12 residents trapped".
func isHeadCount(before, after string) bool {
	troubles, buildings := sceneWords()
	plight := plightAhead.FindStringSubmatch(strings.ToLower(after))
	if plight == nil || !slices.Contains(troubles, plight[1]) || streetBehind.MatchString(strings.ToLower(before)) {
		return false
	}
	_, last, gap := lastWord(strings.ToLower(before))
	pauses := slices.Contains([]string{", ", ": ", "; ", ". ", " - "}, gap)
	switch {
	case slices.Contains(troubles, last):
		return pauses || gap == " "
	case slices.Contains(buildings, last):
		return pauses
	case remarkBehind.MatchString(before):
		return !slices.Contains(slices.Concat(ways, labels, numbered), last)
	}
	return houseBehind.MatchString(before)
}
