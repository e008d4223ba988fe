package streets

import (
	"cmp"
	"slices"
	"strings"
)

const mostTownWords = 4

var (
	// affixes make another town of the name that they stand beside. So does a direction.
	affixes = spellings("new old upper lower little great big port lake mount fort saint san santa nuevo nueva villa puerto " +
		"heights springs beach park city village township junction center point creek hills grove falls valley estates shores landing")
	// states maps the codes and names of the United States to their codes. A name has no spaces.
	states = spellings("al=alabama ak=alaska az=arizona ar=arkansas ca=california co=colorado ct=connecticut de=delaware dc fl=florida ga=georgia " +
		"hi=hawaii id=idaho il=illinois in=indiana ia=iowa ks=kansas ky=kentucky la=louisiana me=maine md=maryland ma=massachusetts mi=michigan " +
		"mn=minnesota ms=mississippi mo=missouri mt=montana ne=nebraska nv=nevada nh=newhampshire nj=newjersey nm=newmexico ny=newyork " +
		"nc=northcarolina nd=northdakota oh=ohio ok=oklahoma or=oregon pa=pennsylvania pr=puertorico ri=rhodeisland sc=southcarolina " +
		"sd=southdakota tn=tennessee tx=texas ut=utah vt=vermont va=virginia wa=washington wv=westvirginia wi=wisconsin wy=wyoming")
)

// townOf gives all the words of a town's name, in one spelling: "St. Rose" is "Saint Rose", and "West Monroe" is not "Monroe".
func townOf(words []string) string {
	words = slices.Clone(words)
	for i, word := range words {
		if word == "st" {
			word = "saint"
		}
		words[i] = cmp.Or(directions[word], otherWords[word], word)
	}
	return strings.Join(words, " ")
}

func isAffix(word string) bool {
	return directions[word] != "" || affixes[townOf([]string{word})] != ""
}

// someState counts as the state of any town whose file gives one.
const someState = "#state"

// inState is the name under which a book lists a town with its state.
func inState(town, state string) string { return town + ", " + state }

// stateAtStart returns the code of the state with which some words begin. A code must have capitals or end the words, since many are words too.
func stateAtStart(text string) string {
	written, words := token.FindAllString(text, 3), tokensOf(text)
	switch {
	case len(words) == 0:
		return ""
	case len(words) > 1 && len(words[0]+words[1]) > 2 && states[words[0]+words[1]] != "":
		return states[words[0]+words[1]]
	case len(words[0]) > 2 || len(words) == 1 || isNumber(words[1]) || written[0] == strings.ToUpper(written[0]) && written[1] != strings.ToUpper(written[1]):
		return states[words[0]]
	}
	return ""
}

// townAtStart returns the longest name of the book's towns with which some words begin, and how many it takes.
func (b *book) townAtStart(words []string) (town string, n int) {
	for n = min(len(words), mostTownWords); n > 0; n-- {
		if town = townOf(words[:n]); !postcode.MatchString(town) && b.has(town) {
			return town, n
		}
	}
	return "", 0
}

// isPartOfAName reports whether a text ever has a town's name inside a longer one.
func isPartOfAName(town, text string) bool {
	n := len(strings.Fields(town))
	for _, clause := range clausesOf(text) {
		words := tokensOf(clause)
		for i := 0; i+n <= len(words); i++ {
			if townOf(words[i:i+n]) == town && (i > 0 && isAffix(words[i-1]) || i+n < len(words) && isAffix(words[i+n])) {
				return true
			}
		}
	}
	return false
}

func clausesOf(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(",\n(;!?", r) })
}
