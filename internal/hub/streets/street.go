package streets

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"crest/internal/base/table"
)

// A file's addresses and a call's are both read by streetOf, which drops no word and knows only other
// spellings of one word. The reader's names would not do: to group reports, they drop words and join synonyms.

// street is a street's name in its parts, each in its usual spelling. "N State Hwy 12 W" has them all.
type street struct{ before, keeper, sort, name, after string }

// spellings maps each word of a list such as "street=st,str avenue=ave" to the first of its group.
func spellings(list string) map[string]string {
	usual := map[string]string{}
	for group := range strings.FieldsSeq(list) {
		words := strings.FieldsFunc(group, func(r rune) bool { return r == '=' || r == ',' })
		for _, word := range words {
			usual[word] = words[0]
		}
	}
	return usual
}

//nolint:misspell // Spanish and French
var (
	directions = spellings("n=north,norte,nte,nord s=south,sur,sud e=east,este,oriente,ote,est w=west,oeste,poniente,pte,ouest " +
		"ne=northeast nw=northwest se=southeast sw=southwest")
	sorts = spellings("street=st,str,calle,cll,cl,rue,ri,lari avenue=ave,av,avenida,avda road=rd,camino,chemin boulevard=blvd,blv,bd,bulevar " +
		"lane=ln drive=dr court=ct,crt trail=trl parkway=pkwy,pky circle=cir terrace=ter,terr route=rt,rte,highway,hwy,ruta,carretera,carr,ctra,wout " +
		"causeway=cswy,calzada,calz square=sq way=wy place=pl loop row pike alley=aly cove=cv crossing=xing crescent=cres expressway=expy freeway=fwy " +
		"turnpike=tpke trace=trce plaza=plz carrera=cra,kr diagonal transversal privada=priv cerrada callejon pasaje=psje andador paseo jiron ruelle impasse allee quai cours")
	// keepers number their roads, each by itself.
	keepers = spellings("state county=co,cty,cnty township=twp,twsp,tr parish private=pvt farm=fm ranch=rm forest us interstate town")
	// variants make another street of the name that they stand beside.
	variants = spellings("extension=ext,extn,extended spur cutoff bypass=byp business=bus alternate=alt connector=conn frontage service=svc access " +
		"old new upper lower little prolongacion=prol")
	otherWords = spellings("saint=sainte,ste mount=mt fort=ft heights=hts springs=spgs creek=crk point=pt lake=lk center=ctr,centre junction=jct junior=jr " +
		"1st=first 2nd=second 3rd=third 4th=fourth 5th=fifth 6th=sixth 7th=seventh 8th=eighth 9th=ninth 10th=tenth")
	// roadCodes stand for a keeper and a sort.
	roadCodes = map[string][]string{"cr": {"county", "road"}, "sr": {"state", "road"}, "sh": {"state", "route"}, "tr": {"township", "road"},
		"pr": {"private", "road"}, "us": {"us", "route"}, "fm": {"farm", "road"}, "i": {"interstate", "route"}}

	// token matches a word, with any apostrophe in it.
	token = regexp.MustCompile(`[\pL\pM\d]+(?:['’]\pL+)?`)
	// numberSign matches the sign in "Township Rd #14", which is no flat's.
	numberSign = regexp.MustCompile(`(?i)\b((?:state|county|co|township|twp|parish|private|pvt|farm|forest)\.? (?:road|rd)|highway|hwy|route|rte)\.? *(?:#|no\b\.?) *(\d)`)
)

func withoutNumberSigns(text string) string {
	if !strings.ContainsAny(text, "0123456789") {
		return text
	}
	return numberSign.ReplaceAllString(text, "$1 $2")
}

// fold gives a token in lower case, without accents or apostrophes.
func fold(word string) string { return strings.ReplaceAll(table.Words(word), " ", "") }

const plainLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"

func tokensOf(text string) (words []string) {
	if strings.Trim(text, plainLetters+" ") == "" { // as nearly all of a file's cells are
		return strings.Fields(strings.ToLower(text))
	}
	for _, word := range token.FindAllString(text, -1) {
		words = append(words, fold(word))
	}
	return words
}

// usual returns a word's usual spelling.
func usual(word string) string {
	return cmp.Or(directions[word], sorts[word], keepers[word], variants[word], otherWords[word], word)
}

func isNumber(word string) bool {
	_, err := strconv.ParseUint(word, 10, 32)
	return err == nil
}

// streetOf takes apart the words of a street. A word that could be a part is the name if nothing else is, as in "West St" and "Avenue N".
func streetOf(words []string) (s street) {
	hasName := func(words []string) bool { return len(words) > 1 || len(words) == 1 && sorts[words[0]] == "" }
	if direction, n := directionAt(words, true); n > 0 && hasName(words[:len(words)-n]) {
		s.after, words = direction, words[:len(words)-n]
	}
	if direction, n := directionAt(words, false); n > 0 && hasName(words[n:]) {
		s.before, words = direction, words[n:]
	}
	if len(words) == 2 && isNumber(words[1]) {
		if code, known := roadCodes[words[0]]; known {
			words = append(slices.Clone(code), words[1])
		} else if states[words[0]] != "" {
			words = []string{"state", "route", words[1]}
		}
	}
	switch last := len(words) - 1; {
	case last < 1:
	case last == 2 && keepers[words[0]] != "" && isRoad(words[1]) && sorts[words[2]] == "":
		s.keeper, s.sort, words = keepers[words[0]], sorts[words[1]], words[2:]
	case sorts[words[last]] != "":
		s.sort, words = sorts[words[last]], words[:last]
	case sorts[words[0]] != "" && words[0] != "st" && words[0] != "dr": // Those are a saint and a doctor.
		s.sort, words = sorts[words[0]], words[1:]
	}
	for i, word := range words {
		switch {
		case word == "st" && i == 0 && len(words) > 1:
			s.name += "saint"
		case i > 0 && isNumber(word) && isNumber(words[i-1]):
			s.name += " " + word
		case len(words) == 1 && directions[word] != "": // "N Street" is not "North Street".
			s.name += word
		default:
			s.name += usual(word)
		}
	}
	return s
}

// directionAt returns the direction at the start or the end of some words, and how many it takes. "N.E." takes two.
func directionAt(words []string, end bool) (direction string, n int) {
	for n = min(2, len(words)-1); n > 0; n-- {
		taken, left := words[:n], words[n:]
		if end {
			taken, left = words[len(words)-n:], words[:len(words)-n]
		}
		first := directions[taken[0]]
		if n == 1 && first != "" {
			return first, 1
		}
		if both := first + directions[taken[n-1]]; len(first) == 1 && len(both) == 2 && directions[both] != "" && (len(left) > 1 || sorts[left[0]] == "") {
			return both, 2
		}
	}
	return "", 0
}

func isRoad(word string) bool { return sorts[word] == "road" || sorts[word] == "route" }

// lacksItsNumber reports whether a street is only a kind of road, such as "Township Road", of which there are many.
func (s street) lacksItsNumber() bool {
	return s.name == "" || s.sort == "" && isRoad(s.name) || isRoad(s.sort) && s.keeper == "" && keepers[s.name] != ""
}

// directionKey and sortKey are what a record has of a street.
func (s street) directionKey() uint16 {
	return uint16(hash(strings.TrimRight(s.before+" "+s.after, " ")))
}
func (s street) sortKey() uint16 { return uint16(hash(s.keeper + s.sort)) }

// fits reports whether a record with this street's name has every other part that this street has. It may have more, since people leave parts out.
func (s street) fits(r record) bool {
	orAny := func(part string, all map[string]string) []string {
		if part != "" {
			return []string{part}
		}
		parts := []string{""}
		for word, usual := range all {
			if word == usual {
				parts = append(parts, word)
			}
		}
		return parts
	}
	var direction, sort bool
	for _, before := range orAny(s.before, directions) {
		for _, after := range orAny(s.after, directions) {
			direction = direction || street{before: before, after: after}.directionKey() == r.direction
		}
	}
	for _, keeper := range orAny(s.keeper, keepers) {
		sort = sort || s.sort == "" || street{keeper: keeper, sort: s.sort}.sortKey() == r.sort
	}
	return direction && sort
}
