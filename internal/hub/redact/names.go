package redact

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// An event goes by the words that its reports share, and "Maria Lopez needs water" has the grammar of
// "Cedar Falls needs water". So, as with numbers, a name is hidden unless something shows it to be a place's.

var lexicon = sync.OnceValue(func() *feature.Extractor { return feature.NewExtractorWith(rules.Default(), nil) })

// Name returns a name that reports gave, if it is surely a place's.
func Name(name string) string {
	if name != "" && !lexicon().SurelyPlace(name) {
		return hiddenName
	}
	return Text(name)
}

var (
	// namedTitle matches a title that ends in a name which reports gave, and topicTitle one that starts with their words.
	namedTitle = regexp.MustCompile(`^(.*?) (at|around) (.*\pL.*)$`)
	topicTitle = regexp.MustCompile(`^.+ (incident\b.*)$`)
)

// People returns d without the names that may be a person's. A title that loses one says where by the gazetteer, if it can.
func People(d ranking.Description) ranking.Description {
	mayBePerson := func(name string) bool { return !strings.EqualFold(name, d.Place) && !lexicon().SurelyPlace(name) }
	d.Names = slices.DeleteFunc(slices.Clone(d.Names), mayBePerson)
	d.Title = topicTitle.ReplaceAllString(d.Title, "Other $1")
	switch parts := namedTitle.FindStringSubmatch(d.Title); {
	case parts == nil || !mayBePerson(parts[3]):
	case d.Place != "":
		d.Title = parts[1] + " near " + d.Place
	default:
		d.Title = parts[1] + " " + parts[2] + " " + hiddenName
	}
	return d
}
