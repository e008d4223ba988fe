package feature

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/model/report"
)

// The model weighs a text as a whole, so "the road is open" can outweigh the plea beside it. But good news of one thing says nothing of another.

var clauseBreak = regexp.MustCompile(`[,.;!]+\s+|\s+(?:but|pero)\s+|\n`)

// keepPlea makes f as much of a plea as its text is without the good news of other things that opens or ends it.
func (r *reading) keepPlea(f *Features, text string, inText int) {
	const longestAside = 2 // words
	if f.Danger || r.isPart || r.model == nil || r.MissesCries || !slices.ContainsFunc(r.tokens[:inText], soundsGood) {
		return
	}
	rest, news := r.withoutGoodNews(text[:min(len(text), maxTextBytes)])
	if len(news) == 0 {
		return
	}
	plea, dying := r.readPart(rest)
	isOfIt := func(n Features) bool {
		return n.Kinds&plea.Kinds != 0 && (plea.Kinds&r.sorts.ofPeople == 0 || n.Ends(plea.Trouble()))
	}
	switch {
	case slices.ContainsFunc(news, isOfIt):
	case plea.Danger:
		f.Stance, f.Danger, f.Over, r.dying = Happening, true, nil, dying
		f.Kinds, f.Kind, f.Guessed = plea.Kinds, plea.Kind, plea.Guessed
	case plea.Kinds != 0 && !plea.Guessed, plea.People != 0, len(plea.Phrases) == 0 && len(strings.Fields(rest)) > longestAside:
		// By itself, a bare address or a word or two may be a plea too. Here it belongs to the news.
		f.PleaChance = max(f.PleaChance, plea.PleaChance)
	}
}

func soundsGood(t token) bool {
	return t.own.cue&goodNews != 0 || toneOf(t.own)&^(toneVerb|toneHedge) != 0
}

// withoutGoodNews takes the clauses that are all-clears for a thing from both ends of a text. It leaves at least one clause.
func (r *reading) withoutGoodNews(text string) (rest string, news []Features) {
	const mostClauses, longestBytes = 4, 80
	takes := func(clause string) bool {
		if len(news) == mostClauses || len(clause) > longestBytes {
			return false
		}
		n, _ := r.readPart(clause)
		if n.Stance != Disputing || n.Kinds == 0 || n.Kinds&r.sorts.ofPeople != 0 {
			return false
		}
		if said := n.Over.News; n.Guessed && (said == nil || said.People != 0 || said.Recants) { // "We got out." "False alarm."
			return false
		}
		news = append(news, n)
		return true
	}
	from, to := 0, len(text)
	breaks := slices.DeleteFunc(clauseBreak.FindAllStringIndex(text, -1), func(b []int) bool { return b[1] == len(text) })
	for ; len(breaks) > 0 && takes(text[breaks[len(breaks)-1][1]:to]); breaks = breaks[:len(breaks)-1] {
		to = breaks[len(breaks)-1][0]
	}
	for ; len(breaks) > 0 && takes(text[from:breaks[0][0]]); breaks = breaks[1:] {
		from = breaks[0][1]
	}
	return text[from:to], news
}

// readPart reads some of a text as if it were all.
func (r *reading) readPart(text string) (f Features, dying bool) {
	part := r.newReading()
	part.isPart = true
	f = part.read(&report.Report{Text: text}, nil)
	dying, part.isPart = part.dying, false
	r.readings.Put(part)
	return f, dying
}
