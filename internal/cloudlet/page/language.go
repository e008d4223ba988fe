package page

import (
	"cmp"
	"embed"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/language"

	"crest/internal/model/rules"
)

//go:embed languages/*.yaml
var languageFiles embed.FS

// Language is the name of a file in the folder languages, such as "es".
type Language string

// english is the language of the pages' source, and of whatever a file lacks.
const english Language = "en"

// phrasebook is one language's file.
type phrasebook struct {
	// Name is what the language calls itself.
	Name        string
	RightToLeft bool `yaml:"right_to_left"`
	// Phrases go by their English, and Kinds by their names in the rules.
	Phrases map[Message]string
	Kinds   map[string]string
}

var phrasebooks = sync.OnceValue(func() map[Language]phrasebook {
	books := map[Language]phrasebook{}
	names, _ := fs.Glob(languageFiles, "languages/*.yaml") // It fails only for a bad pattern.
	for _, name := range names {
		var book phrasebook
		data, _ := languageFiles.ReadFile(name) // It is in the binary.
		if err := yaml.Unmarshal(data, &book); err != nil {
			panic(name + ": " + err.Error())
		}
		books[Language(strings.TrimSuffix(path.Base(name), ".yaml"))] = book
	}
	return books
})

// languages has English first.
var languages = sync.OnceValue(func() []Language {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(phrasebooks())), func(l Language) bool { return l == english })
	return append([]Language{english}, others...)
})

var matcher = sync.OnceValue(func() language.Matcher {
	var tags []language.Tag
	for _, l := range languages() {
		tags = append(tags, language.MustParse(string(l)))
	}
	return language.NewMatcher(tags)
})

// LanguageOf goes by the address's lang, or else by what the browser prefers.
func LanguageOf(r *http.Request) Language {
	_, index := language.MatchStrings(matcher(), r.URL.Query().Get("lang"), r.Header.Get("Accept-Language"))
	return languages()[index]
}

// Others returns the languages that l is not.
func (l Language) Others() []Language {
	return slices.DeleteFunc(slices.Clone(languages()), func(other Language) bool { return other == l })
}

// Name is what the language calls itself.
func (l Language) Name() string { return phrasebooks()[l].Name }

// RightToLeft reports whether the language is written so.
func (l Language) RightToLeft() bool { return phrasebooks()[l].RightToLeft }

// T translates.
func (l Language) T(m Message) string { return cmp.Or(phrasebooks()[l].Phrases[m], string(m)) }

// Label names a kind. One that an operator added has only the label in the rules.
func (l Language) Label(k rules.Kind) string { return cmp.Or(phrasebooks()[l].Kinds[k.Name], k.Label) }
