package message

import (
	"cmp"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/base/mix"
	"crest/internal/base/wire"
	"crest/internal/step/tally"
)

// A change of the scheme crosses the hub's line once for each cloudlet, so it has a coding of its own. After the digest of the
// result and the bytes of the added entries, package mix codes the following. journal/catalog-down.md compares it with others.
//
//	for each group of held entries with one tag and number: which of them go, and the bodies that come
//	for each other group: its tag, the gap from the last number, and its bodies
//
// Both ends first learn from held entries, since a new name is mostly made of known words.

const (
	// maxMixed bounds the bytes of the added entries, which take about a microsecond each.
	maxMixed = 256 << 10
	// lessonTimes is how many bytes are learnt from for each of those, up to mostLesson.
	lessonTimes, mostLesson = 8, 64 << 10
)

const (
	flagMixer mix.Mixer = iota
	gapMixer
	numbersMixer
	numbersEndMixer
	wordsMixer
	wordsEndMixer
)

// What a context is of.
const (
	ofGoing mix.Context = iota << 16
	ofMore
	ofGroup
	ofTag
	ofGap
	ofBody
)

// group is the entries that differ only in their bodies, which are sorted.
type group struct {
	tally.EntryParts
	bodies []string
}

func compareGroups(a, b group) int {
	return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.Number, b.Number))
}

// groupsOf takes a set without an empty entry.
func groupsOf(set entries.Set) (groups []group) {
	for _, entry := range set {
		parts := tally.PartsOf(entry)
		groups = append(groups, group{tally.EntryParts{Tag: parts.Tag, Number: parts.Number}, []string{parts.Body}})
	}
	slices.SortStableFunc(groups, compareGroups)
	joined := groups[:0]
	for _, g := range groups {
		if last := len(joined) - 1; last >= 0 && compareGroups(joined[last], g) == 0 {
			joined[last].bodies = append(joined[last].bodies, g.bodies[0])
		} else {
			joined = append(joined, g)
		}
	}
	return joined
}

func bodiesIn(groups []group, g group) []string {
	if i, found := slices.BinarySearchFunc(groups, g, compareGroups); found {
		return groups[i].bodies
	}
	return nil
}

// mixable reports whether mixed can make the change, and how many bytes of entries that adds.
func mixable(from, to entries.Set) (added int, ok bool) {
	added = entries.Added(from, to)
	return added, added <= maxMixed && !slices.Contains(from, "") && !slices.Contains(to, "")
}

// mixChange returns the change from one set to another, which adds so many bytes.
func mixChange(from, to entries.Set, added int) []byte {
	w := wire.Writer{mixed}
	w.Fixed64(uint64(to.Digest()))
	w.Len(added)
	c := changeCoder{Coder: mix.NewWriter(added + lessonFor(added)), left: added}
	c.code(groupsOf(from), groupsOf(to))
	return append(w, c.Finish()...)
}

// applyMixed is given what follows the first byte.
func applyMixed(from entries.Set, data []byte) (entries.Set, error) {
	r := wire.NewReader(data)
	want, added := entries.Digest(r.Fixed64()), int(r.UintUpTo(maxMixed))
	if r.Err() != nil || slices.Contains(from, "") {
		return nil, wire.ErrMalformed
	}
	c := changeCoder{Coder: mix.NewReader(added+lessonFor(added), r.Rest()), left: added}
	c.code(groupsOf(from), nil)
	if slices.Sort(c.result); c.failed() || c.result.Digest() != want {
		return nil, wire.ErrMalformed
	}
	return c.result, nil
}

func lessonFor(added int) int { return min(lessonTimes*added, mostLesson) }

// changeCoder writes a change, or reads one. A reader is given no groups to change to, and ignores all that comes of those.
type changeCoder struct {
	*mix.Coder
	// left is how many more bytes of entries may be added.
	left   int
	result entries.Set
	// latest holds the last body of each layout.
	latest map[uint32]string
}

func (c *changeCoder) failed() bool { return c.left < 0 || c.Overread() }

func (c *changeCoder) code(from, to []group) {
	c.latest = map[uint32]string{}
	c.learn(from, lessonFor(c.left))
	var changes uint32 // a bit for each of the latest groups
	for _, g := range from {
		if changes <<= 1; c.heldGroup(g, bodiesIn(to, g), changes) {
			changes++
		}
	}
	fresh := slices.DeleteFunc(slices.Clone(to), func(g group) bool { return bodiesIn(from, g) != nil })
	for last := (group{}); !c.failed() && c.Bool(len(fresh) > 0, flagMixer, ofGroup); {
		g := shift(&fresh)
		if g.Tag = c.Byte(g.Tag, gapMixer, ofTag.With(uint32(last.Tag))); g.Tag != last.Tag {
			last = group{EntryParts: tally.EntryParts{Tag: g.Tag}}
		}
		layout, _ := last.Layout()
		g.Number = last.Number + c.Number(g.Number-last.Number, gapMixer, ofGap.With(layout))
		if c.add(g.EntryParts, g.bodies, nil, "", 0) == 0 {
			c.left = -1
		}
		last = g
	}
}

// shift takes the first of a list, or nothing.
func shift[T any](list *[]T) (first T) {
	if len(*list) > 0 {
		first, *list = (*list)[0], (*list)[1:]
	}
	return first
}

// learn takes about so many bytes of held entries, evenly. Names teach the most.
func (c *changeCoder) learn(from []group, bytes int) {
	const wordsTimes = 8
	weigh := func(g group) (weight int) {
		if _, words := g.Layout(); words {
			return wordsTimes
		}
		return 1
	}
	total := 0
	for _, g := range from {
		for _, body := range g.bodies {
			total += weigh(g) * len(body)
		}
	}
	c.Learning = true
	credit := 0
	for _, g := range from {
		if credit += weigh(g) * bytes; credit >= total {
			credit %= max(total, 1)
			for _, body := range g.bodies {
				c.body(g.EntryParts, body[:min(len(body), bytes)], "")
			}
		}
	}
	c.Learning = false
}

// heldGroup codes which bodies go and which come, and reports whether any does.
func (c *changeCoder) heldGroup(g group, wanted []string, changes uint32) bool {
	layout, _ := g.Layout()
	var gone []string
	for i, body := range g.bodies {
		_, stays := slices.BinarySearch(wanted, body)
		context := ofGoing.With(layout)
		if c.Bool(!stays, flagMixer, context.With(changes&7), context.With(changes&3).With(uint32(min(len(gone), 2))).With(uint32(min(i, 2)))) {
			gone = append(gone, body)
		} else {
			c.result = append(c.result, tally.EntryParts{Tag: g.Tag, Number: g.Number, Body: body}.Entry())
		}
	}
	coming := slices.DeleteFunc(slices.Clone(wanted), func(body string) bool { _, held := slices.BinarySearch(g.bodies, body); return held })
	return c.add(g.EntryParts, coming, gone, g.bodies[0], 1+changes&7)+len(gone) > 0
}

// add codes the bodies that come, and returns how many do. Each is likely to resemble one that has gone, or else another of its group.
func (c *changeCoder) add(parts tally.EntryParts, coming, gone []string, model string, changes uint32) (added int) {
	layout, words := parts.Layout()
	for ; !c.failed(); added++ {
		context := ofMore.With(layout).With(uint32(min(added, 3))).With(uint32(min(len(gone), 3)))
		if !c.Bool(len(coming) > 0, flagMixer, context.With(min(changes, 1)), context.With(changes)) {
			break
		}
		if added == 0 && words {
			c.Learning = true
			for _, body := range gone {
				c.body(parts, body, "")
			}
			c.Learning = false
		}
		model = cmp.Or(shift(&gone), model)
		parts.Body = c.body(parts, shift(&coming), model)
		entry := parts.Entry()
		c.result, c.left, model = append(c.result, entry), c.left-len(entry), parts.Body
	}
	return added
}

// body codes each byte after a flag that says whether there is one.
func (c *changeCoder) body(parts tally.EntryParts, body, model string) string {
	layout, words := parts.Layout()
	at := bodyCursor{layout: ofBody.With(layout), group: uint32(parts.Number), model: cmp.Or(model, c.latest[layout]), related: model != ""}
	var coded []byte
	for c.Learning || len(coded) <= c.left && !c.Overread() {
		contexts, mixer := at.numberContexts(), numbersMixer
		inWords := words && len(coded) > 0
		if inWords {
			contexts, mixer = at.wordContexts(), wordsMixer
		}
		if !c.Bool(len(coded) < len(body), mixer+1, contexts[:]...) {
			break
		}
		var b byte
		if len(coded) < len(body) {
			b = body[len(coded)]
		}
		b = c.Byte(b, mixer, contexts[:]...)
		coded = append(coded, b)
		if at.advance(b, inWords); words && !inWords {
			at.recent, at.all, at.word = 0, 0, 0
		}
	}
	c.latest[layout] = string(coded)
	return string(coded)
}

// bodyCursor is what has come so far of a body: numbers of seven bits to a byte, and then perhaps words.
type bodyCursor struct {
	layout mix.Context
	group  uint32
	// model is the rest of a body that this one may resemble, from the same field on. agreed has a bit for each byte that did.
	model   string
	related bool
	agreed  uint32
	// field counts whole numbers, and inField the bytes since. first is the first byte, and recent the last four.
	field, inField, first, recent uint32
	// all is a hash of the bytes or the words so far, and word of those since a space.
	all, word mix.Context
}

func (at *bodyCursor) expected() mix.Context {
	context := mix.Context(at.agreed & 3)
	if at.related {
		context += 4
	}
	if at.model != "" {
		context = context.With(uint32(at.model[0]))
	}
	return context
}

func (at *bodyCursor) numberContexts() [mix.MostContexts]mix.Context {
	const fields = 8
	place := at.layout.With(min(at.field, fields+at.field%2)).With(at.inField)
	return [...]mix.Context{
		place, place.With(uint32(at.expected())), at.layout.With(uint32(at.expected())), place.With(at.recent & 0xff),
		place.With(at.recent & 0xffff), place.With(at.first & 63), at.layout.With(uint32(at.all)),
	}
}

func (at *bodyCursor) wordContexts() [mix.MostContexts]mix.Context {
	return [...]mix.Context{
		at.expected(), mix.Context(at.recent & 0xff), mix.Context(at.recent & 0xffff), mix.Context(at.recent & 0xffffff),
		at.word, at.all, at.word.With(at.group),
	}
}

func (at *bodyCursor) advance(b byte, inWords bool) {
	if at.agreed <<= 1; at.model != "" && at.model[0] == b {
		at.agreed++
	}
	if at.field+at.inField == 0 {
		at.first = uint32(b)
	}
	at.recent, at.all, at.word = at.recent<<8|uint32(b), at.all.With(uint32(b)), at.word.With(uint32(b))
	if b == ' ' {
		at.word = 0
	}
	modelGoesOn := func() bool { return at.model != "" && at.model[0] >= 0x80 }
	switch {
	case inWords:
	case b >= 0x80:
		if at.inField++; !modelGoesOn() {
			return
		}
	default:
		for at.field, at.inField = at.field+1, 0; modelGoesOn(); {
			at.model = at.model[1:]
		}
	}
	at.model = at.model[min(len(at.model), 1):]
}
