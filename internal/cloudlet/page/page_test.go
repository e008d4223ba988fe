package page

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

var site = geo.FromDegrees(-29.25, -89.95)

// gazetteer has its nearest place last.
func gazetteer(n int, name string) *rules.Rules {
	r := &rules.Rules{Sites: map[string]geo.Point{"p0": site}}
	for i := range n {
		r.Places = append(r.Places, rules.Place{Name: fmt.Sprintf("%s %05d", name, i), At: site.Move(0, int64(n-i)*100)})
	}
	return r
}

func TestTheFormStaysUnder30KBWithTheNearestPlacesFirst(t *testing.T) {
	var landmarks Landmarks
	for _, name := range []string{"A", "Puente Pelícano", strings.Repeat("é", 95), strings.Repeat(`"+<&'`, 38)} {
		list := landmarks.Near("p0", gazetteer(20_000, name), "")
		for i, m := range list {
			if place, ok := ParseLandmark(m.Value); !ok || place.Name != fmt.Sprintf("%s %05d", name, 19_999-i) || place.At != site.Move(0, int64(i+1)*100) {
				t.Fatalf("landmark %d is %+v", i, m)
			}
		}
		for _, l := range languages() {
			w := httptest.NewRecorder()
			Write(w, httptest.NewRequest(http.MethodGet, "/?lang="+string(l), nil), 200, Form{Fields: Fields{Version: 1, Photos: 1, Kind: "fire"}, Choices: Choices{Landmarks: list, Kinds: rules.Default().Lexicon.Kinds, HasSite: true}}, true)
			if t.Logf("%d places in %d bytes", len(list), w.Body.Len()); w.Body.Len() > 29_000 || len(list) < 5 || len(name) < 20 && len(list) != maxLandmarks {
				t.Errorf("that is wrong for names like %.20q", name)
			}
		}
	}
}

func TestWithoutASitePlacesGoByName(t *testing.T) {
	if list := new(Landmarks).Near("p1", gazetteer(3, "A"), ""); len(list) != 3 || list[0].Label != "A 00000" {
		t.Errorf("got %+v", list)
	}
}

func TestLanguage(t *testing.T) {
	for _, c := range []struct{ target, accept, want string }{
		{"/", "", "en"}, {"/", "es-419,es;q=0.9", "es"}, {"/", "de,es;q=0.5,en;q=0.4", "es"}, {"/", "ar", "en"},
		{"/?lang=en", "es", "en"}, {"/?lang=es", "en", "es"}, {"/?lang=%3Cb", "es", "es"},
		{"/", "fr-CA,en;q=0.5", "fr"}, {"/", "ht,fr;q=0.9", "ht"}, {"/", "vi-VN", "vi"}, {"/?lang=ht", "fr", "ht"},
	} {
		r := httptest.NewRequest(http.MethodGet, c.target, nil)
		r.Header.Set("Accept-Language", c.accept)
		if got := LanguageOf(r); string(got) != c.want {
			t.Errorf("%+v gave %s", c, got)
		}
	}
}

func TestEveryPageStandsAloneInEachLanguage(t *testing.T) {
	for _, p := range []Page{
		Form{Problem: Changed, Earlier: "x", BrokenOff: []BrokenOff{{"a", "y"}}, Fields: Fields{Version: 1, Photos: 1}}, Form{}, Receipt{Seq: 1, PhotoPath: "/1-a", Notes: []Message{PhotoNoRoom}},
		Receipt{Fields: Fields{ID: "a"}, AskKind: true, AskWhere: true, AskDanger: true}, Receipt{Withdrawn: true}, AddPhoto{}, AddPhoto{Closed: true}, Missing{}, Closed{},
		Receipt{Fields: Fields{ID: "a"}, Progress: Progress{IsCall: true, Code: "1-a"}}, Check{Problem: WrongCode, Notice: &call.Notice{Text: "x"}},
		Check{Calls: []Checked{{Seq: 1}, {Seq: 2, Progress: Progress{IsCall: true, Left: true, Seen: true, Answers: []Answer{{Text: "x", Age: 1}}}}}},
		Check{Calls: []Checked{{Progress: Progress{IsCall: true, Corrected: true}, Form: &Fields{}}, {Progress: Progress{IsCall: true, Withdrawn: true}}}},
		Receipt{InOtherBrowser: true},
	} {
		for lang, foreign := range map[string]string{"en": `\b(de|la|una)\b`, "es": `\b(the|Report|Send|photos?)\b`,
			"fr": `\b(the|Report|Send)\b`, "ht": `\b(the|Report|Send|photos?)\b`, "vi": `\b(the|Report|Send|photos?)\b`} {
			w := httptest.NewRecorder()
			Write(w, httptest.NewRequest(http.MethodGet, "/?lang="+lang, nil), 200, p, true)
			_, body, _ := strings.Cut(w.Body.String(), "</head>")
			if !strings.Contains(body, `id="drill"`) {
				t.Errorf("%T in %s does not say that it is a drill", p, lang)
			}
			words := regexp.MustCompile(`<[^>]*>`).ReplaceAllString(body, " ")
			if found := regexp.MustCompile(foreign).FindString(words); found != "" || !strings.HasSuffix(body, "</html>\n") ||
				regexp.MustCompile(`<script|src=|://|\son[a-z]+=`).MatchString(strings.Replace(w.Body.String(), " onpageshow=", " ", 1)) {
				t.Errorf("%T in %s: %q in %s", p, lang, found, body)
			}
		}
	}
}

func TestEachLanguageHasJustThePhrasesAndKindsOfThePages(t *testing.T) {
	messages, err := os.ReadFile("words.go")
	if err != nil {
		t.Fatal(err)
	}
	used := map[Message]bool{}
	for _, found := range slices.Concat(
		regexp.MustCompile(`\.T "([^"]+)"`).FindAllStringSubmatch(source, -1), regexp.MustCompile(`"([^"]+)"`).FindAllStringSubmatch(string(messages), -1)) {
		used[Message(found[1])] = true
	}
	for _, l := range english.Others() {
		book := phrasebooks()[l]
		for phrase := range used {
			if l.T(phrase) == string(phrase) {
				t.Errorf("%s lacks %q", l, phrase)
			}
		}
		for phrase := range book.Phrases {
			if !used[phrase] {
				t.Errorf("%s has %q, which no page says", l, phrase)
			}
		}
		for _, kind := range rules.Default().Lexicon.Kinds {
			if book.Kinds[kind.Name] == "" || book.Name == "" {
				t.Errorf("%s lacks its name, or the kind %s", l, kind.Name)
			}
		}
	}
}
