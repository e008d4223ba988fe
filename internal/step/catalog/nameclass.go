package catalog

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// NameClass is how surely a phrase is the name of something.
type NameClass int8

// The classes, from the least sure.
const (
	Plain    NameClass = iota // words that the lexicon does not know
	Proper                    // written as a name or a hashtag
	Landmark                  // in the gazetteer, or built on a facility such as "bridge"
)

// Facilities holds the words that landmarks' names are built on, each with how far such a place reaches.
type Facilities map[string]int32

// NewFacilities returns those of r's lexicon.
func NewFacilities(r *rules.Rules) Facilities {
	facilities := Facilities{}
	for _, f := range r.Lexicon.Facilities {
		facilities[strings.ToLower(f.Name)] = f.ExtentM
	}
	return facilities
}

// In reports whether a normalised name has a facility among its words.
func (f Facilities) In(name string) bool {
	for word := range strings.SplitSeq(name, " ") {
		if _, ok := f[word]; ok {
			return true
		}
	}
	return false
}

// IsLandmark reports whether p is built on a facility, and is no hashtag.
func (f Facilities) IsLandmark(p *feature.Phrase) bool {
	return !strings.HasPrefix(p.Text, "#") && f.In(p.Names[0])
}

// Broad reports whether a normalised name is of a street, a river or a district,
// which may hold several events.
func (f Facilities) Broad(name string) (broad bool) {
	const streetM = 400
	for word := range strings.SplitSeq(name, " ") {
		extentM, ok := f[word]
		if ok && extentM < streetM {
			return false
		}
		broad = broad || ok
	}
	return broad
}

// NameClass judges p.
func (f Facilities) NameClass(p *feature.Phrase) NameClass {
	if p.Listed || f.In(p.Names[0]) {
		return Landmark
	}
	if proper(p.Text) {
		return Proper
	}
	return Plain
}

// proper goes by the last word, since the first may have its capital from the
// sentence. A script without capitals gets the benefit of the doubt.
func proper(text string) bool {
	initial, _ := utf8.DecodeRuneInString(text[strings.LastIndexByte(text, ' ')+1:])
	return strings.HasPrefix(text, "#") || unicode.IsUpper(initial) || unicode.IsDigit(initial) || initial >= utf8.RuneSelf && unicode.Is(unicode.Lo, initial)
}

// named is a quicker test for a class above Plain.
func (f Facilities) named(p *feature.Phrase) bool {
	return p.Listed || proper(p.Text) || f.In(p.Names[0])
}

// Names returns those of p's names that can stand for it. A proper name does not
// go by one of its words: Pelican School and Pelican Lane are not Pelican Bridge.
func (f Facilities) Names(p *feature.Phrase) []string {
	n := 1
	for n < len(p.Names) && strings.Contains(p.Names[n], " ") {
		n++
	}
	if n < len(p.Names) && f.named(p) {
		return p.Names[:n]
	}
	return p.Names
}

// Nameless reports whether a report has no phrase that is surely a name.
func (f Facilities) Nameless(report *feature.Features) bool {
	return !slices.ContainsFunc(report.Phrases, f.named)
}

// PleadsAtPin reports whether a report pleads for one person, has a good pin, and gives no landmark or address.
// Strangers share its other names, such as a chain store's, so none of those takes it from its pin.
func (f Facilities) PleadsAtPin(report *feature.Features, sceneM int64) bool {
	return report.Danger && report.IsOfOnePerson() && Precise(report, sceneM) &&
		!slices.ContainsFunc(report.Phrases, func(p *feature.Phrase) bool { return p.Address || f.NameClass(p) == Landmark })
}

// OwnStreetsM is how far from the ground of a flood or the like people mean it by its streets' names.
const OwnStreetsM = 5000

// OnlyStreets reports whether a report has no position of its own, and names streets but nothing else.
func (f Facilities) OnlyStreets(report *feature.Features) bool {
	isOther := func(p *feature.Phrase) bool {
		return f.named(p) && (p.Listed || !f.Broad(p.Names[0]) || !slices.ContainsFunc(strings.Fields(p.Names[0]), feature.IsStreetSort))
	}
	isUnplaced := report.Source == feature.Nowhere || report.Source == feature.Site
	return isUnplaced && !f.Nameless(report) && !slices.ContainsFunc(report.Phrases, isOther)
}

// Vague reports whether a report says of its place at most which town it is in.
func (f Facilities) Vague(report *feature.Features, sceneM int64) bool {
	const townScenes = 4
	inTown := report.Source == feature.Gazetteer && int64(report.PrecisionM) > townScenes*sceneM
	return !Precise(report, sceneM) && !slices.ContainsFunc(report.Phrases, func(p *feature.Phrase) bool {
		return f.NameClass(p) > Plain && (!p.Listed || !inTown)
	})
}
