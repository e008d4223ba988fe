package train

import (
	"embed"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"crest/internal/step/sense"
)

//go:embed talks/*.txt talks/pairs/*.txt
var talkFiles embed.FS

// Talk is some reports of one trouble, and what their sender may write next. With no reports, the replies may follow any.
type Talk struct {
	// Label is that of the reports.
	Label   Message
	Reports []string
	Replies []Reply
}

// Reply is a later message.
type Reply struct {
	Text string
	Says Says
}

// Says is the mark before a reply. talks/README.md describes each.
type Says byte

// What a reply says of the trouble.
const (
	EndsOnlyThis Says = '+'
	EndsThis     Says = '*'
	TakesBack    Says = 'x'
	LeavesIt     Says = '-'
	GoesOn       Says = '!'
)

func (s Says) ends() bool { return s != LeavesIt && s != GoesOn }

// label returns a reply as a message, with what its mark says of it.
func (r Reply) label() Message {
	m := withTags(Message{Maybe: anyKind, MaybeDanger: !r.Says.ends(), Specific: !r.Says.ends() || r.Says == EndsOnlyThis}, r.Text)
	switch {
	case r.Says.ends():
		m.Stance = Dispute
	case r.Says == GoesOn:
		m.Stance = Trouble
	}
	return m
}

// Talks returns the model-written conversations in talks/.
func Talks() (all []Talk, err error) {
	scenes, _ := fs.Glob(talkFiles, "talks/*.txt") // The patterns are valid.
	pairs, _ := fs.Glob(talkFiles, "talks/pairs/*.txt")
	for _, name := range append(scenes, pairs...) {
		data, err := talkFiles.ReadFile(name)
		if err != nil {
			return nil, err
		}
		parse, language := parseTalks, path.Base(name)[:2]
		if slices.Contains(pairs, name) {
			parse, language = ParsePairs, ""
		}
		talks, err := parse(string(data))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		for _, talk := range talks {
			talk.Label.Language = language
			all = append(all, talk)
		}
	}
	return all, nil
}

// parseTalks reads the format that talks/README.md describes.
func parseTalks(text string) (talks []Talk, err error) {
	for n, line := range strings.Split(text, "\n") {
		mark, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch last := len(talks) - 1; {
		case mark == "" || mark == "#":
		case mark == "=":
			label, err := parseLabel(strings.Fields(rest))
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", n+1, err)
			}
			talks = append(talks, Talk{Label: label})
		case last < 0 || len(mark) != 1 || !strings.Contains(">+*x-!", mark):
			return nil, fmt.Errorf("line %d needs a label above it, and one of > + * x - ! before it", n+1)
		case mark == ">":
			talks[last].Reports = append(talks[last].Reports, strings.Split(rest, " | ")...)
		default:
			for text := range strings.SplitSeq(rest, " | ") {
				talks[last].Replies = append(talks[last].Replies, Reply{text, Says(mark[0])})
			}
		}
	}
	return talks, nil
}

// ParsePairs reads lines of "report | reply" under the labels "= ends" and "= stands".
func ParsePairs(text string) (talks []Talk, err error) {
	var says Says
	for n, line := range strings.Split(text, "\n") {
		first, second, isPair := strings.Cut(line, "|")
		switch line = strings.TrimSpace(line); {
		case line == "" || line[0] == '#':
		case line == "= ends":
			says = EndsThis
		case line == "= stands":
			says = LeavesIt
		case !isPair || says == 0:
			return nil, fmt.Errorf(`line %d is no "report | reply" under "= ends" or "= stands"`, n+1)
		default:
			label := Message{Stance: Trouble, Maybe: anyKind, MaybeDanger: true}
			talks = append(talks, Talk{label, []string{strings.TrimSpace(first)}, []Reply{{strings.TrimSpace(second), says}}})
		}
	}
	return talks, nil
}

// together lists the kinds of which one's end may be another's.
var together = []sense.Set{
	sense.SetOf("road", "bridge"), sense.SetOf("road", "flood"), sense.SetOf("road", "tree", "debris", "crash", "landslide", "sinkhole"),
	sense.SetOf("building", "collapse", "bridge", "levee"), sense.SetOf("flood", "levee", "tsunami"), sense.SetOf("gas", "chemical"),
	sense.SetOf("fire", "explosion"), sense.SetOf("rescue", "boat", "evacuation", "missing"), sense.SetOf("medical", "disease"),
}

// akin adds to some kinds those whose end may be theirs.
func akin(own sense.Set) sense.Set {
	near := own
	for _, kinds := range together {
		if kinds&own != 0 {
			near |= kinds
		}
	}
	return near
}

// otherTrouble returns a report that good news of m's kinds says nothing of, if it finds one.
func (w *writer) otherTrouble(m Message) (text string, found bool) {
	other := w.like(Message{Language: w.oneOf("en|en|es")}, Trouble)
	return w.withNames(other.Text), other.Kinds != 0 && other.Kinds&akin(m.Kinds|m.Maybe) == 0
}

// otherKinds returns a few reports that speak of just what good news of m's kinds does, and are of other kinds.
func (w *writer) otherKinds(m Message) (reports []earlier) {
	for range 2 {
		if kind := sense.Set(1) << w.IntN(len(sense.Kinds)); kind&akin(m.Kinds|m.Maybe) == 0 {
			reports = append(reports, earlier{kinds: kind})
		}
	}
	return reports
}

// unrelatedTo returns some reports that a message of the corpus may follow, where its label tells what it does to them.
func (w *writer) unrelatedTo(m Message) (reports []earlier) {
	if m.Stance != Dispute {
		if m.Stance == Trouble && !w.chance(0.15) || !w.chance(0.6) {
			return nil
		}
		anyOne := func() earlier { return earlier{kinds: 1 << w.IntN(len(sense.Kinds))} }
		return []earlier{anyOne(), anyOne(), {text: w.withNames(w.like(m, Trouble).Text)}}
	}
	if m.Kinds == 0 {
		return nil
	}
	if m.Kinds&(m.Kinds-1) == 0 {
		reports = append(reports, earlier{kinds: m.Kinds, ends: true})
	}
	if text, found := w.otherTrouble(m); found {
		reports = append(reports, earlier{text: text, ticked: w.chance(0.1)})
	}
	return append(reports, w.otherKinds(m)...)
}

// replyRepeats is how many times a round has each reply of a talk.
const replyRepeats = 3

// replies returns the reports and replies of some talks, each written anew.
func (w *writer) replies(talks []Talk) (lessons []lesson) {
	for i := range talks {
		talk := &talks[i]
		for _, text := range talk.Reports {
			m := talk.Label
			m.Text = text
			lessons = append(lessons, lesson{Message: w.vary(w.expand(m))})
		}
		for _, reply := range talk.Replies {
			// One with slots stands for many.
			choices := strings.Count(reply.Text, "/")
			if reply.Says == LeavesIt {
				choices /= 3
			}
			for range min(replyRepeats, 1+len(talk.Replies)) + choices {
				lessons = append(lessons, w.reply(talk, reply))
			}
		}
	}
	return lessons
}

// reply returns one reply, perhaps joined to another, with some reports that it follows.
func (w *writer) reply(talk *Talk, r Reply) lesson {
	label := talk.Label
	if label.Language == "" {
		label.Language = (&Message{Text: talk.Reports[0] + " " + r.Text}).language()
	}
	fill := func(text string) string { return w.expand(Message{Text: text, Language: label.Language}).Text }
	r = w.joinReply(talk, r, label)
	l := lesson{Message: Reply{fill(r.Text), r.Says}.label()}
	l.Closes = r.Says.ends() && len(talk.Reports) == 0
	l.Language, l.Recants = label.Language, r.Says == TakesBack
	if r.Says == LeavesIt {
		l.MaybeDanger = label.Danger || label.MaybeDanger
	}
	for range min(3, len(talk.Replies)) {
		e := earlier{ends: r.Says.ends(), ticked: label.Danger && w.chance(0.3) || w.chance(0.05)}
		if len(talk.Reports) == 0 {
			e.text = w.like(Message{Language: w.oneOf("en|en|es")}, Trouble).Text
		} else if e.text = fill(pick(w, talk.Reports)); w.chance(0.25) {
			e.text += " " + w.frame(label, "$place")
		}
		e.text = w.mistype(w.withNames(e.text), label.Language)
		l.earlier = append(l.earlier, e)
	}
	if text, found := w.otherTrouble(label); found && r.Says == EndsOnlyThis && w.chance(0.8) {
		if w.chance(0.3) && label.Kinds&ofPeople == 0 && label.Language == "en" { // It leaves the other half of a report.
			text = l.earlier[0].text + w.oneOf(", |. | and ") + text
		}
		l.earlier = append(l.earlier, earlier{text: text})
	}
	if r.Says == EndsOnlyThis {
		l.earlier = append(l.earlier, w.otherKinds(label)...)
	}
	if r.Says == EndsOnlyThis && w.chance(0.15) {
		w.placeReply(&l, label, fill(pick(w, talk.Reports)))
	}
	if l.Text = w.mistype(w.withNames(l.Text), label.Language); w.chance(0.4) {
		l.Text = WithoutAccents(l.Text)
	}
	return l
}

var ofPeople = sense.SetOf("rescue", "medical", "missing", "boat", "evacuation", "shelter")

// placeReply adds a place to good news. It then ends a report of that place, and none of another, unless it is of people, who move.
func (w *writer) placeReply(l *lesson, label Message, report string) {
	named := func() string { return w.withNames(w.frame(label, "$namedPlace")) }
	place := " " + named()
	l.Text, l.earlier = l.Text+place, []earlier{{text: w.withNames(report) + place, ends: true}}
	if label.Kinds&ofPeople == 0 {
		l.earlier = append(l.earlier, earlier{text: w.withNames(report) + " " + named()})
	}
}

// joinReply sometimes adds courtesies or another reply. Word that the trouble goes on outweighs any good news.
func (w *writer) joinReply(talk *Talk, r Reply, label Message) Reply {
	other, glue := pick(w, talk.Replies), w.oneOf(". |, |, | ")
	switch draw := w.Float64(); {
	case draw < 0.12:
		return Reply{r.Text + glue + w.frame(label, "$thanks"), r.Says}
	case draw < 0.18:
		return Reply{w.frame(label, "$update") + glue + r.Text, r.Says}
	case draw > 0.6 && r.Says == GoesOn:
		return Reply{w.besideGoodNews(r.Text, label), GoesOn}
	case draw > 0.45 || other == r:
		return r
	case other.Says == GoesOn && w.chance(0.4):
		return Reply{r.Text + w.oneOf(" |, ") + w.frame(label, "$but") + " " + other.Text, GoesOn}
	case other.Says == GoesOn:
		r.Says = GoesOn
	case r.Says == GoesOn && other.Says.ends(), other.Says.ends() != r.Says.ends() && r.Says != GoesOn, other.Says == TakesBack:
		return r
	case r.Says == EndsOnlyThis:
		r.Says = other.Says
	}
	if w.chance(0.4) && !other.Says.ends() && r.Says != GoesOn || r.Says.ends() && w.chance(0.5) {
		r.Text, other.Text = other.Text, r.Text
	}
	return Reply{r.Text + glue + other.Text, r.Says}
}

// besideGoodNews joins to a text the good news of any talk in its language, if it soon finds some.
func (w *writer) besideGoodNews(text string, label Message) string {
	const tries = 50
	for range tries {
		talk := &w.talks[w.IntN(len(w.talks))]
		if len(talk.Replies) == 0 {
			continue
		}
		if news := pick(w, talk.Replies); news.Says.ends() && (&Message{Text: news.Text, Language: talk.Label.Language}).language() == label.Language {
			if w.chance(0.6) {
				text, news.Text = news.Text, text
			}
			return text + w.oneOf(" |, |. | "+w.frame(label, "$but")+" ") + news.Text
		}
	}
	return text
}
