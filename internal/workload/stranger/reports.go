package stranger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"crest/internal/model/report"
	"crest/internal/workload"
)

// line is a report with the real event behind it.
type line struct {
	workload.Line
	Truth string `json:"truth"`
}

// tell makes the n-th report, which is about an event drawn from current, a household or nothing.
func (w *world) tell(n int, current lottery) line {
	var l line
	l.ID, l.Reporter = fmt.Sprintf("r%d", n), fmt.Sprintf("d%d", n)
	c := w.draw(w.loads)
	at := w.near(w.cloudlets[c].at, 900)
	fled := false
	switch roll := w.Float64(); {
	case roll < w.chatter:
		l.Text, l.Tags = w.pick(chatter), strings.Fields(w.pick(chatterTags))
	case roll < w.chatter+w.households:
		address := fmt.Sprintf("%d %s %s", 1+w.IntN(999), w.pick(names), w.pick(list("St|Ave|Lane|Rd")))
		l.Text, l.Tags = strings.Replace(w.pick(needs), "%", address, 1), strings.Fields(w.pick(needTags))
		l.Truth = fmt.Sprintf("home-%d", n)
	default:
		e := w.events[w.draw(current)]
		c, at = e.hearers[w.draw(e.odds)], w.near(e.at, e.extentM)
		if fled = w.fled > 0 && w.chance(w.fled); fled {
			c = w.draw(w.loads)
			at = w.cloudlets[c].at
		}
		l.Text, l.Tags = w.describe(e, c)
		l.Truth = fmt.Sprintf("ev%d-%s", e.number, e.kind.tags[0])
		if w.chance(w.repeats) {
			l.Reporter = fmt.Sprintf("regular-%d-%d", e.number, w.IntN(5))
		}
	}
	l.Producer, l.Location = w.cloudlets[c].id, w.pin(at, w.cloudlets[c].at)
	if fled && w.chance(0.5) {
		l.Location = nil
	}
	if w.chance(0.1) {
		l.PhotoCount = 1
	}
	return l
}

func (w *world) pin(at, shelter point) *report.Location {
	sigma := w.gpsM * w.within(span{0.6, 1.4})
	accuracy := sigma * w.within(span{1, 1.5})
	switch roll := w.Float64(); {
	case roll < w.unpinned:
		return nil
	case roll < w.unpinned+w.sheltered:
		at, sigma = shelter, w.shelterJitterM
	case roll < w.unpinned+w.sheltered+w.coarse:
		sigma = w.within(span{300, 1200})
		accuracy = 1.5 * sigma
	}
	var pin report.Location
	pin.Lat, pin.Lon = w.near(at, sigma).degrees()
	if w.chance(w.accurate) {
		pin.AccuracyM = math.Round(accuracy)
	}
	return &pin
}

// describe words a report about e as the people at cloudlet c would.
func (w *world) describe(e *event, c int) (text string, tags []string) {
	if w.bulletins {
		return w.bulletin(e, c)
	}
	nickname, hashtag := w.slang(e, c)
	worded := w.chance(w.worded)
	if !worded || w.chance(w.tagged) {
		tags = append(tags, e.kind.tags[w.IntN(1+w.IntN(len(e.kind.tags)))])
	}
	if w.chance(w.hashtagged) {
		tags = append(tags, hashtag)
	}
	if !worded {
		return "", tags
	}
	phrases, place, vague := e.kind.english, e.landmark(), nowhere
	if w.chance(w.spanish) {
		phrases, place, vague = e.kind.spanish, e.spanish+" "+e.name, nowhereEs
	}
	if !w.chance(w.named) {
		place = w.pick(vague)
	} else if w.chance(w.nicknamed) {
		place = nickname
	}
	if w.loose > 0 && w.chance(w.loose) {
		phrases = looseWords
	}
	text = w.pick(openings) + w.mention(e, w.pick(phrases), place) + w.pick(closings)
	if w.chance(w.lowered) {
		text = strings.ToLower(text)
	}
	if w.chance(w.typos) {
		text = w.mistype(text)
	}
	return text, tags
}

// mention puts place in a phrase. A few who tell of a twin also name the other one, or place theirs by it.
func (w *world) mention(e *event, phrase, place string) string {
	told := strings.Replace(phrase, "%", place, 1)
	if w.mentions == 0 || e.twin == nil || !w.chance(w.mentions) {
		return told
	}
	return strings.NewReplacer("%", told, "@", e.twin.landmark(), "&", strings.Replace(phrase, "%", "the block past "+e.twin.landmark(), 1)).Replace(w.pick(mentionFrames))
}

// slang returns what one circle of people, usually those at cloudlet c, call e.
func (w *world) slang(e *event, c int) (nickname, hashtag string) {
	circle := c
	if w.many > 0 {
		circle = int(math.Pow(float64(w.many+1), w.Float64())) // Zipf
	} else if !w.private {
		circle %= 4
	}
	d := dice{rand.New(rand.NewPCG(w.Seed<<20+uint64(e.number), uint64(circle)))}
	switch d.IntN(3) {
	case 0:
		nickname = "the " + d.pick(nickAdjectives) + " " + d.pick(nickNouns)
	case 1:
		nickname = d.pick(nickAdjectives) + " " + e.name
	default:
		nickname = d.pick(list("el |la |")) + d.madeUp()
	}
	hashtag = d.pick([]string{
		e.landmark(), e.name + title(e.kind.tags[0]), e.spanish + e.name,
		strings.TrimPrefix(nickname, "the "), fmt.Sprint(e.name, d.IntN(100)),
	})
	hashtag = "#" + strings.NewReplacer(" ", "", ".", "").Replace(hashtag)
	if d.chance(w.lowered) {
		hashtag = strings.ToLower(hashtag)
	}
	return nickname, hashtag
}

// mistype drops, doubles or swaps a letter.
func (w *world) mistype(text string) string {
	r := []rune(text)
	i := w.IntN(len(r) - 1)
	pair := []string{string(r[i]), string(r[i]) + string(r[i:i+2]), string(r[i+1]) + string(r[i])}
	return string(r[:i]) + w.pick(pair) + string(r[i+2:])
}
