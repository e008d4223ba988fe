package generate

import (
	"fmt"
	"slices"
	"strings"
)

// place is a landmark or street corner, with all that people call it.
type place struct {
	name [2]string
	// word is the name without its sort: "Pelican" for Pelican Bridge.
	word [2]string
	at   xy
	// Each cloudlet's users favour one of the nicknames and one of the hashtags.
	nicknames, hashtags []string
	// coined holds the epoch from which each nickname is in use, in order. It is nil if all always are.
	coined []float64
	// listed is how many of its names the gazetteer has.
	listed int
}

// knownAt returns the place without the nicknames, and their hashtags, that are coined after epoch t.
func (p *place) knownAt(t float64) *place {
	count, _ := slices.BinarySearch(p.coined, t)
	if count == len(p.coined) {
		return p
	}
	known := *p
	known.nicknames, known.hashtags = p.nicknames[:count], p.hashtags[:len(p.name)+count]
	return &known
}

// nameIn returns the name of which one of the place's hashtags is made.
func (p *place) nameIn(hashtag string) string {
	return append(p.name[:], p.nicknames...)[slices.Index(p.hashtags, hashtag)]
}

// unique calls coin until it gives a name that nothing else has. The suffix
// that it offers is empty until the plain names seem to have run out.
func (b *builder) unique(coin func(suffix string) string) string {
	for try := 0; ; try++ {
		suffix := ""
		if try >= 30 {
			suffix = fmt.Sprint(" ", try/10)
		}
		if name := coin(suffix); b.take(name) {
			return name
		}
	}
}

// take reserves a name, and reports whether it was free.
func (b *builder) take(name string) bool {
	key := nameKey(name)
	free := !b.taken[key]
	b.taken[key] = true
	return free
}

// landmark makes a landmark of one of the given sorts. Its word is shared with
// many others; its whole name is not.
func (b *builder) landmark(sorts choices, at xy, listedShare float64) *place {
	p := &place{at: at}
	b.unique(func(suffix string) string {
		pattern := pair(pick(b.dice, b.Sites[pick(b.dice, sorts)]))
		p.word = pair(pick(b.dice, b.Words))
		for i := range p.name {
			p.name[i] = strings.Replace(pattern[i], "*", p.word[i], 1) + suffix
		}
		return p.name[0]
	})
	if b.chance(listedShare) {
		p.listed = 1 + b.IntN(2)
	}
	b.landmarks = append(b.landmarks, p)
	return p
}

// corner makes a street corner, which no gazetteer has.
func (b *builder) corner(at xy) *place {
	p := &place{at: at, word: pair(pick(b.dice, b.Words))}
	cross := pair(pick(b.dice, b.Words))
	for i, s := range b.Speech {
		p.name[i] = s.say(b.dice, "corner", &slots{word: p.word[i], place: cross[i]})
	}
	return p
}

func (b *builder) nickname() string {
	return b.unique(func(suffix string) string {
		return b.Speech[b.IntN(2)].say(b.dice, "nickname", nil) + suffix
	})
}

// makeFamous gives a place nicknames, and hashtags made of each of its names.
func (b *builder) makeFamous(p *place, nicknames int) {
	for range nicknames {
		p.nicknames = append(p.nicknames, b.nickname())
	}
	for i, name := range append(p.name[:], p.nicknames...) {
		p.hashtags = append(p.hashtags, b.Speech[i%2].say(b.dice, "hashtag", &slots{place: squash(name)}))
	}
}

// addQuietLandmarks lists places where nothing happens. One in ten bears the
// name of a landmark in another town.
func (b *builder) addQuietLandmarks(count int) {
	for i := range count {
		at := b.somewhere(b.towns.draw(b.dice), 1)
		if other := pick(b.dice, b.landmarks); i%10 == 0 && at.distance(other.at) > b.Geography.TownGapM {
			b.landmarks = append(b.landmarks, &place{name: other.name, word: other.word, at: at, listed: 1})
		} else {
			b.landmark(anySite, at, 1)
		}
	}
}

// anySite are the sorts of landmark that are found all over a town.
var anySite = choices{"public", "shop", "homes"}
