package feature

import (
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

// Many people type no comma, and good news may be of people or of the weather. So a text that is no call is also cut between
// words. If one side is good news and the other a call by itself, the text gets a row. journal/good-news-beside-a-plea.md has the rates.

// longestNews is how many words of good news are looked for at each end of a text.
const longestNews = 7

// runOnChance is the PleaChance that such a text gets at least.
const runOnChance = MostPleaChance / 2

// keepRunOnPlea makes a possible plea of f if its text is a call without some good news at one end.
// It makes no call, since a wrong cut can part a plea's words from their denial: "we no longer | need a boat".
func (r *reading) keepRunOnPlea(f *Features, text string, inText int) {
	if f.Danger || r.isPart || r.model == nil || r.MissesCries {
		return
	}
	text = text[:min(len(text), maxTextBytes)]
	for at := 1; at < inText && f.PleaChance < runOnChance; at++ {
		if !r.mayPartClauses(at) {
			continue
		}
		opens, ends := r.mayPlead(at, inText) && r.mayBeGoodNews(0, at), r.mayPlead(0, at) && r.mayBeGoodNews(at, inText)
		if !opens && !ends {
			continue
		}
		cut := r.startOf(at, text)
		if opens && r.isPleaBeside(text[cut:], text[:cut], r.tellsOfAThing(0, at)) || ends && r.isPleaBeside(text[:cut], text[cut:], r.tellsOfAThing(at, inText)) {
			f.PleaChance = runOnChance
		}
	}
}

// mayPlead reports whether the tokens from..to are enough for a plea. One word is, only if it is a cry.
func (r *reading) mayPlead(from, to int) bool {
	return to-from > 1 || r.tokens[from].own.symbol == "urgent" || among(helpWords)(r.tokens[from])
}

// isPleaBeside reports whether the rest of a text is a call, and its good words are news that does not end that.
func (r *reading) isPleaBeside(rest, good string, isOfAThing bool) bool {
	plea, _ := r.readPart(rest)
	if !plea.Danger {
		return false
	}
	news, _ := r.readPart(good)
	return (news.Stance == Disputing || news.Stance == Aside && isOfAThing) && !news.Ends(plea.Trouble())
}

// mayBeGoodNews is a quick first look at the tokens from..to: they are one short clause with a good word, and the model sees no trouble in them.
func (r *reading) mayBeGoodNews(from, to int) bool {
	if to-from < 2 || to-from > longestNews || r.clauseStart(to-1) > from || !slices.ContainsFunc(r.tokens[from+1:to], soundsGood) {
		return false
	}
	scores := r.model.Score(r.alone(from, r.text.Tokens[from:to]))
	return scores[trained.Trouble] < slices.Max(scores[trained.Dispute:trained.Danger])
}

// tellsOfAThing reports whether the tokens from..to have one for their subject, and a verb. A gloss has lost its grammar.
func (r *reading) tellsOfAThing(from, to int) bool {
	s, found := r.statementIn(from, to)
	return found && s.nature != 0 && r.glossed.language == nil
}

// mayPartClauses reports whether a clause can end before token i, and another begin there.
func (r *reading) mayPartClauses(i int) bool {
	if r.tokens[i].gap >= comma {
		return true
	}
	last, first := r.tokens[i-1], r.tokens[i]
	links := func(t token) bool {
		return t.own.cue&(cueVerb|cuePast|cuePlace) != 0 || t.own.symbol == "of" || t.own.symbol == "to"
	}
	leadsOn := links(last) && last.own.text != "on" || among(determiners)(last) || last.own.cue&(cueHave|cueAnd|cueBut|cueNot|cueNone) != 0
	goesOn := links(first) || first.and || among(objectPronouns)(first)
	return !leadsOn && !goesOn
}

// startOf returns where token i begins in the text that it was read from.
func (r *reading) startOf(i int, text string) (at int) {
	for _, t := range r.tokens[:i] {
		if found := strings.Index(text[at:], t.raw); found >= 0 {
			at += found + len(t.raw)
		}
	}
	return at + max(strings.Index(text[at:], r.tokens[i].raw), 0)
}
