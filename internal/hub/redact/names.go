package redact

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// An event goes by the words that its reports share, and "Tom Bridge is missing" has the words of a bridge
// that is gone. So, as with numbers, a name is hidden unless something shows that it is nobody's.

//nolint:misspell // Spanish and French
var (
	// institutions are sorts of place that are no one's name. A sort that is not listed may be one.
	institutions = strings.Fields(`school elementary academy escuela colegio liceo école lycée lekòl university college universidad hospital hôpital lopital
		clinic clínica clinique pharmacy farmacia supermarket supermercado grocery hotel motel apartments library biblioteca stadium estadio shelter refugio
		station substation depot factory building bakery airport aeropuerto refinery shipyard warehouse cemetery courthouse museum avenue ave avenida boulevard blvd road rd highway hwy carretera
		parkway causeway overpass underpass`)
	// streetAddress starts with a house number, which Text hides, and ends in a sort of street.
	streetAddress = regexp.MustCompile(`(?i)^\d+\pL? .+ (?:street|st|avenue|ave|road|rd|lane|ln|drive|dr|court|ct|boulevard|blvd)\.?$`)
)

// gazetteers spares each name the hashing of the rules.
var gazetteers, _ = lru.New[*rules.Rules, *rules.Gazetteer](2) // only a size below 1 fails

func isListed(name string, r *rules.Rules) bool {
	g, kept := gazetteers.Get(r)
	if !kept {
		g = r.Gazetteer()
		gazetteers.Add(r, g)
	}
	return len(slices.Collect(g.Named(name))) > 0
}

// isPlace is true of a listed name, an address, a position, and an institution with too few other words to hold a person's full name.
func isPlace(name string, r *rules.Rules) bool {
	words := strings.FieldsFunc(strings.ToLower(name), func(c rune) bool { return !unicode.In(c, unicode.L, unicode.M) && !strings.ContainsRune("'’", c) })
	others := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return slices.Contains(institutions, word) })
	isInstitution := len(others) < len(words) && len(others) <= 1
	return len(words) == 0 || isInstitution || streetAddress.MatchString(name) || isListed(name, r)
}

// Name returns a name that reports gave, if it is surely a place's.
func Name(name string, r *rules.Rules) string {
	if !isPlace(name, r) {
		return hiddenName
	}
	return Text(name)
}

// Author returns who filed a report, if that is too short for a full name, or a call sign of everyday words.
func Author(by string) string {
	words := strings.FieldsFunc(by, func(c rune) bool { return !unicode.In(c, unicode.L, unicode.M) })
	isUnit := callSign.MatchString(by) && !slices.ContainsFunc(words, isUncommon)
	if len(words) > 1 && !isUnit {
		return hiddenName
	}
	return Owner(by)
}

var (
	// namedTitle matches a title that ends in a name which reports gave, and topicTitle one that starts with their words.
	namedTitle = regexp.MustCompile(`^(.*?) (at|around) (.*)$`)
	topicTitle = regexp.MustCompile(`^.+ (incident\b.*)$`)
)

// partsOf undoes the ways in which a title joins a kind's label to a name that reports gave.
func partsOf(title string, kinds []rules.Kind) (label, link, name string) {
	if parts := namedTitle.FindStringSubmatch(title); parts != nil && slices.ContainsFunc(kinds, func(k rules.Kind) bool { return strings.HasPrefix(title, k.Label+" ") }) {
		return parts[1], parts[2], parts[3]
	}
	for _, kind := range kinds { // "Bridge down" gives "Pelican Bridge down"
		subject, state, _ := strings.Cut(kind.Label, " ")
		if name, ok := strings.CutSuffix(title, " "+state); ok && strings.HasSuffix(strings.ToLower(name), " "+strings.ToLower(subject)) {
			return kind.Label, "at", name
		}
	}
	if parts := namedTitle.FindStringSubmatch(title); parts != nil {
		return parts[1], parts[2], parts[3]
	}
	return title, "", ""
}

// People returns d without the names that may be a person's. A title that loses one says where by the gazetteer, if it can.
func People(d ranking.Description, r *rules.Rules) ranking.Description {
	mayBePerson := func(name string) bool { return !strings.EqualFold(name, d.Place) && !isPlace(name, r) }
	d.Names = slices.DeleteFunc(slices.Clone(d.Names), mayBePerson)
	d.Title = topicTitle.ReplaceAllString(d.Title, "Other $1")
	switch label, link, name := partsOf(d.Title, r.Lexicon.Kinds); {
	case !mayBePerson(name), isListed(d.Title, r):
	case d.Place != "":
		d.Title = label + " near " + d.Place
	default:
		d.Title = label + " " + link + " " + hiddenName
	}
	if !namesOnlyPlaces(d, r) { // a commander may have worded it in any way
		d.Title = labelOf(d.Kind, r) + " at " + hiddenName
		if d.Place != "" {
			d.Title = labelOf(d.Kind, r) + " near " + d.Place
		}
	}
	return d
}

func labelOf(kind string, r *rules.Rules) string {
	if i := slices.IndexFunc(r.Lexicon.Kinds, func(k rules.Kind) bool { return k.Name == kind }); i >= 0 {
		return r.Lexicon.Kinds[i].Label
	}
	return "Other incident"
}

// titleWords are those that join a kind's label to a place.
var titleWords = strings.Fields(`at around near in on by of the and km across densest n s e w ne nw se sw other incident ` + hiddenName)

func isTitleWord(written string, r *rules.Rules) bool {
	written = strings.Trim(written, ",.:;!?()")
	is := func(word string) bool { return strings.EqualFold(word, written) }
	isOfKind := func(k rules.Kind) bool { return is(k.Name) || slices.ContainsFunc(strings.Fields(k.Label), is) }
	isEveryday := written == strings.ToLower(written) && !isUncommon(written)
	return !strings.ContainsFunc(written, unicode.IsLetter) || isEveryday || slices.ContainsFunc(titleWords, is) || slices.ContainsFunc(r.Lexicon.Kinds, isOfKind)
}

// standsAlone is true of a word that can be no part of a full name: it and its neighbours have a capital only to start a sentence,
// and the neighbours are title words.
func standsAlone(words []string, at int, r *rules.Rules) bool {
	for i := max(at-1, 0); i < min(at+2, len(words)); i++ {
		lower := strings.ToLower(words[i])
		startsSentence := i == 0 || strings.TrimRight(words[i-1], ".!?") != words[i-1]
		if words[i] != lower && !startsSentence || i != at && !isTitleWord(lower, r) {
			return false
		}
	}
	return true
}

// namesOnlyPlaces reports whether each word of a title is one of crest's own, an everyday word in lower case, one that stands alone,
// or a part of what is surely a place's name.
func namesOnlyPlaces(d ranking.Description, r *rules.Rules) bool {
	words := strings.Fields(d.Title)
	// explained[n] is true of the first n words.
	explained := append([]bool{true}, make([]bool, len(words))...)
	for from := 0; from < len(words) && !explained[len(words)]; from++ {
		if !explained[from] {
			continue
		}
		explained[from+1] = explained[from+1] || isTitleWord(words[from], r) || standsAlone(words, from, r)
		for to := from + 1; to <= len(words); to++ {
			name := strings.TrimRight(strings.Join(words[from:to], " "), ",:;")
			explained[to] = explained[to] || strings.EqualFold(name, d.Place) || isPlace(name, r)
		}
	}
	return explained[len(words)] || isListed(d.Title, r)
}
