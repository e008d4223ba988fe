package feature

import (
	"slices"

	"crest/internal/model/report"
	trained "crest/internal/step/sense"
)

// Example returns a report as the model gets it, for training. Of one that has only a tag, it returns that tag.
// If verbatim, it is not glossed.
func (e *Extractor) Example(rep *report.Report, verbatim bool) *trained.Text {
	r := e.newReading()
	defer e.readings.Put(r)
	r.verbatim = verbatim
	text, inText, _ := r.take(rep, Where{})
	r.tokens, r.verbatim = r.tokens[:r.inBox], false
	r.readBoth(text, inText)
	read := &r.text
	if rep.Text == "" && len(r.tags) == 1 {
		read = r.tagText(r.tags[0])
	}
	example := &trained.Text{
		Tokens: slices.Clone(read.Tokens), Clues: slices.Clone(read.Clues), Tags: slices.Clone(read.Tags),
		IsTag: read.IsTag, Pictures: slices.Clone(read.Pictures), Own: slices.Clone(read.Own),
	}
	e.model.Lay(example)
	return example
}

// AsEnding reads a report as if the model took it for a dispute, for training. It also returns the term at each place
// of its Example. It returns nil for one without words.
func (e *Extractor) AsEnding(rep *report.Report) (*Ending, []Term) {
	r := e.newReading()
	defer e.readings.Put(r)
	text, inText, _ := r.take(rep, Where{})
	if r.unit = r.findUnit(); inText == 0 {
		return nil, nil
	}
	var f Features
	found := r.readBoth(text, inText)
	f.Kinds, f.Kind = found.result()
	v := r.model.Read(&r.text)
	r.chooseKinds(&f, &found, &v, 0)
	f.Over, r.explained = &Ending{News: r.readNews(&f, &v, inText)}, found.explains()
	terms := r.termsByPlace(inText)
	f.Phrases = r.readPhrases(rep, 0, inText, Disputing)
	f.placeEnding()
	return f.Over, terms
}
