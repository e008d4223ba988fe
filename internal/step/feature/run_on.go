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

// keepRunOnPlea makes a possible plea of f if its text is a call without some good news at one end.
// It makes a call if the two are plainly separate clauses, and the news is of another thing.
func (r *reading) keepRunOnPlea(f *Features, text string, inText int) {
	text = text[:min(len(text), maxTextBytes)]
	for at := 1; at < inText && !f.Danger; at++ {
		if r.mayPartClauses(at) && r.mayPlead(at, inText) && r.mayBeGoodNews(0, at) {
			cut := r.startOf(at, text)
			r.keepPleaBeside(f, text[cut:], text[:cut], r.subjectOfNews(0, at))
		}
		if !f.Danger && r.mayPartClauses(at) && r.mayPlead(0, at) && r.mayBeGoodNews(at, inText) {
			cut := r.startOf(at, text)
			r.keepPleaBeside(f, text[:cut], text[cut:], r.subjectOfNews(at, inText))
		}
	}
}

// mayPlead reports whether the tokens from..to are enough for a plea. One word is, only if it is a cry.
func (r *reading) mayPlead(from, to int) bool {
	return to-from > 1 || r.tokens[from].own.symbol == "urgent" || among(helpWords)(r.tokens[from])
}

func (r *reading) keepPleaBeside(f *Features, rest, good string, subject nature) {
	plea, dying := r.readPart(rest)
	if !plea.Danger {
		return
	}
	news, _ := r.readPart(good)
	areTwoClauses := subject&^unlisted != 0 && len(strings.Fields(rest)) > longestAside
	switch {
	case news.Stance == Happening, news.Stance == Aside && subject == 0, news.Ends(plea.Trouble()):
	case areTwoClauses && r.clearsAThing(&news) && !r.isNewsOf(&news, &plea) && !f.Ends(plea.Trouble()):
		r.takePlea(f, &plea, dying)
	default:
		f.PleaChance = max(f.PleaChance, MostPleaChance/2)
	}
}

// mayBeGoodNews is a quick first look at the tokens from..to: they are a few words with a good one, and the model sees no trouble in them.
func (r *reading) mayBeGoodNews(from, to int) bool {
	if to-from < 2 || to-from > longestNews || !slices.ContainsFunc(r.tokens[from+1:to], soundsGood) {
		return false
	}
	scores := r.model.Score(r.alone(from, r.text.Tokens[from:to]))
	return scores[trained.Trouble] < slices.Max(scores[trained.Dispute:trained.Danger])
}

// subjectOfNews returns the nature of the thing that the tokens from..to are about, if they have a verb too. A gloss has lost its grammar.
func (r *reading) subjectOfNews(from, to int) nature {
	if s, found := r.statementIn(from, to); found && r.glossed.language == nil {
		return s.nature
	}
	return 0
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
