// Package featuretest gives tests some texts that the reader makes a known thing of, however it has been trained.
package featuretest

import (
	"cmp"
	"slices"
	"sync"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

var borderline = []string{
	"I have maybe an hour of air", "it is getting worse here and I do not know what to do", "I am scared", "I feel dizzy",
	"it is up to the second step and still coming", "we have been waiting all night", "it is so dark in here", "I am very tired now",
	"things are bad here", "what should we do now", "my leg feels funny", "I have not eaten since yesterday", "the walls are making noises",
	"it smells strange in the house", "I am by myself tonight", "the water is getting closer", "I do not feel so good", "we are running low on everything",
	"my neighbour's lights are still off", "I am worried about my uncle", "we could use a hand here", "the floor is wet now", "is anybody out there",
}

// Doubtful returns English texts that make no call and may be pleas, the likeliest first. There are at least three.
var Doubtful = sync.OnceValue(func() []string {
	reader := feature.ExtractorOf(rules.Default().Vocabulary())
	read := func(text string) feature.Features { return reader.Extract(&report.Report{Text: text}, nil) }
	texts := slices.DeleteFunc(slices.Clone(borderline), func(text string) bool {
		f := read(text)
		return f.PleaChance == 0 || f.Unread || reader.MayBeForeign(text)
	})
	if len(texts) < 3 {
		panic("the reader is sure of nearly all the borderline texts; add others")
	}
	slices.SortStableFunc(texts, func(a, b string) int { return cmp.Compare(read(b).PleaChance, read(a).PleaChance) })
	return texts
})
