package central

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"unicode"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// rankTexts ranks two epochs in which several phones send each text in every field that is read.
// The first text is also in the gazetteer, as a name and as an alias.
func rankTexts(t *testing.T, texts ...string) error {
	var lines []string
	for i, text := range texts {
		pin := map[string]float64{"lat": 29.3141 + float64(i%2)/50, "lon": -89.9265}
		for n, fields := range []map[string]any{
			{"text": text},
			{"text": text, "location": pin},
			{"text": "Fire at " + text, "location": pin},
			{"text": "We are trapped at 12 Oak Street", "place": text},
			{"text": "Flooding", "tags": []string{text}, "location": pin},
			{"text": "Gas leak", "landmark": map[string]any{"name": text, "lat": 29.4, "lon": -89.8}},
		} {
			for phone := range 3 {
				fields["producer"], fields["id"] = "p1", fmt.Sprint(i, n, phone)
				fields["reporter"], fields["received"] = fields["id"], fmt.Sprintf("2027-01-05T10:0%d:00Z", 3*phone)
				line, err := json.Marshal(fields)
				if err != nil {
					return err
				}
				lines = append(lines, string(line)+"\n")
			}
		}
	}
	r := rulesOf(t, "2")
	r.Places = []rules.Place{
		{Name: texts[0], Aliases: []string{"12 Oak Street"}, At: geo.FromDegrees(29.32, -89.92)},
		{Name: "Pelican Bridge", Aliases: texts[:1], At: geo.FromDegrees(29.35, -89.92)},
	}
	return Rank(fileOf(lines...), r, nil, func(*Outcome) error { return nil })
}

func FuzzRankOddText(f *testing.F) {
	f.Add("Heron Market", "Worst flooding since ʼ05, Lakeside Market is under water")
	f.Add("ʼ", "fire at Egret ـ School")
	f.Add("!!!", "#ʻOahuʼ flood at 12 ʼ St & ʻ5th Ave")
	f.Fuzz(func(t *testing.T, a, b string) {
		if len(a)+len(b) > 200 {
			return // the limit of a tag
		}
		_ = rankTexts(t, a, b) // a text may be refused, but nothing may panic
	})
}

func TestNoTextStopsARanking(t *testing.T) {
	words := rapid.SampledFrom(strings.Fields("fire flooding trapped at since Heron Market Bridge St calle 12 05 5th & # , . - ʼ ʻ ـ ͺ ﹰ ﾞ ́ ² ﷺ 桥 İ"))
	part := rapid.OneOf(words, words, words, rapid.StringOfN(rapid.RuneFrom(nil, unicode.Lm, unicode.Lo, unicode.M, unicode.N), 1, 2, -1))
	text := rapid.Custom(func(t *rapid.T) (text string) {
		for _, p := range rapid.SliceOfN(part, 1, 7).Draw(t, "parts") {
			text += p + rapid.SampledFrom([]string{" ", " ", ""}).Draw(t, "gap")
		}
		return text
	})
	rapid.Check(t, func(rt *rapid.T) {
		if err := rankTexts(t, rapid.SliceOfN(text, 4, 4).Draw(rt, "texts")...); err != nil {
			rt.Fatal(err)
		}
	})
}
