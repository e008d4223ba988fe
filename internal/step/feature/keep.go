package feature

import (
	"strings"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
)

// Kept features are encoded ones with the names of each unlisted phrase written out, so that no count of a long
// window reads a name again. Such a phrase is a zero and a text: its sort, and then Text and each name after a keptMark.
const keptMark = "\x00"

// The sorts of a kept phrase. That of a house with an Alone is keptHouse, plus the number of names in that.
const (
	keptName = iota + 1
	keptAddress
	keptHouse
)

// Keep is Encode for features that stay in this process.
func (e *Extractor) Keep(w *wire.Writer, f *Features, site *geo.Point) {
	e.encodeAllButPhrases(w, f, site)
	for _, p := range f.Phrases {
		sort := byte(keptName)
		switch {
		case p.Listed:
			e.encodePhrase(w, p)
			continue
		case p.Alone != nil:
			sort = keptHouse + byte(len(p.Alone.Names))
		case p.Address:
			sort = keptAddress
		}
		w.Uint(0)
		w.Text(string([]byte{sort}) + keptMark + p.Text + keptMark + strings.Join(p.Names, keptMark))
	}
}

// Kept reads what Keep wrote, and trusts it. It reuses the memory of some earlier features' phrases.
func (e *Extractor) Kept(phrases []*Phrase, data []byte, site *geo.Point) Features {
	r := wire.NewReader(data)
	f, n := e.decodeAllButPhrases(r, site)
	for f.Phrases = phrases[:0]; n > 0; n-- {
		if code := r.Uint(); code != 0 {
			f.Phrases = append(f.Phrases, e.listedPhrase(int(code/2)))
		} else {
			f.Phrases = append(f.Phrases, e.kept.get(r.Bytes(), keptPhrase))
		}
	}
	return f
}

func keptPhrase(kept string) Phrase {
	sort, parts := kept[0], strings.Split(kept[1+len(keptMark):], keptMark)
	p := Phrase{Text: parts[0], Names: parts[1:], Address: sort != keptName}
	if sort >= keptHouse {
		own := sort - keptHouse
		p.Alone = &Phrase{Text: p.Text, Names: p.Names[:own:own], Address: true}
	}
	return p
}
