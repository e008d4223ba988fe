package feature

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/rules"
)

// foreignNames gives texts that name each place.
var foreignNames = map[string][]string{
	"Große Straße":     {"Feuer in der GROSSE STRASSE", "brand große straße"},
	"Müllerdamm":       {"Unfall am Muellerdamm", "fire at Mullerdamm"},
	"Weißensee Mühle":  {"fire at WEISSENSEE MUEHLE"},
	"Köln":             {"flood in Koeln"},
	"Łódź":             {"pożar LODZ", "flood in Lodz"},
	"Kraków":           {"Powódź w Krakowie", "jedziemy do Krakowa"},
	"Tromsø":           {"brann i TROMSO"},
	"Ålesund":          {"flom i Aalesund"},
	"Diyarbakır":       {"DİYARBAKIR yangın", "Diyarbakır'da bina çöktü", "fire in diyarbakir"},
	"İzmir":            {"izmir deprem", "İzmir’de yangın var", "izmirde bina çöktü Izmirden"},
	"Helsinki":         {"tulipalo Helsingissä"},
	"Debrecen":         {"árvíz van Debrecenben"},
	"Đà Nẵng":          {"lũ lụt ở Da Nang", "ĐÀ NẴNG"},
	"Hawaiʻi Kai":      {"fire in Hawai'i Kai", "hawaii kai"},
	"Москва":           {"ПОЖАР МОСКВА", "пожар в Москве", "пожар в москве", "fire in Moskva"},
	"Крымский мост":    {"авария на Крымском мосту", "Krymskiy most", "Krymsky Most is down"},
	"Київ":             {"fire in Kyiv", "Kiev"},
	"Kharkiv":          {"пожежа Харків"},
	"Πειραιάς":         {"ΦΩΤΙΑ ΠΕΙΡΑΙΑΣ", "φωτιά στον Πειραιά", "fire in Peiraias"},
	"Αθήνα":            {"flood in Athina", "κέντρο της Αθήνας"},
	"الإسكندرية":       {"حريق في الاسكندريه", "حريق بالإسكندرية", "الطريق للإسكندرية", "الإسـكندريّة", "fire in Iskandariya"},
	"חיפה":             {"שריפה בחיפה", "חֵיפָה"},
	"मुंबई":            {"मुंबई में बाढ़"},
	"서울":               {"서울에서 화재", "fire in Seoul"},
	"南京大桥":             {"南京大桥倒塌了请派人来", "我们被困在南京大桥附近，有3个人需要救援，请尽快派船过来谢谢", "#南京大桥倒塌"},
	"北京":               {"北京洪水", "flood in Beijing"},
	"ディズニーランド":         {"ﾃﾞｨｽﾞﾆｰﾗﾝﾄﾞで火事です", "今ディズニーランドにいます"},
	"เชียงใหม่":        {"น้ำท่วมที่เชียงใหม่ช่วยด้วย"},
	"Pelican Bridge":   {"Ｐｅｌｉｃａｎ Ｂｒｉｄｇｅ", "在Pelican Bridge附近", "Peli\u00adcan Bridge", "𝐏𝐞𝐥𝐢𝐜𝐚𝐧 𝐁𝐫𝐢𝐝𝐠𝐞 is down"},
	"Springfield Mall": {"Springﬁeld Mall"},
	"Hampton":          nil,
}

func foreignRules() *rules.Rules {
	r := rules.Default()
	for name := range foreignNames {
		r.Places = append(r.Places, rules.Place{Name: name, At: shelter})
	}
	return r
}

func TestAListedPlaceIsFoundInAnyCaseEncodingRomanisationOrEnding(t *testing.T) {
	e := NewExtractor(foreignRules())
	for name, written := range foreignNames {
		for _, text := range append(written, name, strings.ToUpper(name)) {
			for _, form := range []string{text, norm.NFD.String(text), norm.NFKC.String(text)} {
				if f := e.Extract(say(form), &shelter); firstListed(f) != name {
					t.Errorf("%+q (%s) gives %q, want %s", form, form, texts(f), name)
				}
			}
		}
	}
}

func TestLookalikesAreNoListedPlace(t *testing.T) {
	e := NewExtractor(foreignRules())
	for _, text := range []string{"fire in Hamptonville", "the roads are cracking", "Tom Hamptonville hurt", "loads of water", "南京路着火", "背景很好", "мост упал", "Kevin is hurt"} {
		if f := e.Extract(say(text), &shelter); firstListed(f) != "" {
			t.Errorf("%q gives %q", text, texts(f))
		}
	}
}

func TestFoldingIgnoresNormalForms(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`[\p{Latin}\p{Greek}\p{Cyrillic}\p{Hangul}\p{Katakana}\p{Han}]{1,6}`).Draw(t, "text")
		// A symbol ends a word, so it is never folded.
		text = strings.Map(func(r rune) rune {
			if unicode.IsSymbol(r) {
				if wordLength("a"+string(r)+"a") != 1 || wordLength("漢"+string(r)+"漢") != len("漢") {
					t.Fatalf("%+q does not end a word", r)
				}
				return -1
			}
			return r
		}, text)
		want := string(appendFolded(nil, text))
		if got := string(appendFolded(nil, norm.NFD.String(text))); got != want {
			t.Fatalf("%+q gives %+q, and decomposed %+q", text, want, got)
		}
		if want != "" && letterOffset(text, utf8.RuneCountInString(want)) != len(text) {
			t.Fatalf("%+q is not counted as it is folded", text)
		}
	})
}
