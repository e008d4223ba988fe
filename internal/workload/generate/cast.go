package generate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	// deckSize is how many events a deck holds. Each deck has every hard case of
	// identity, and the first takes ranks 1 to 25 in a shuffled order.
	deckSize = 25
	decks    = 4
)

// zipf is the weight of the event at a rank, counted from 1.
func zipf(rank int) float64 { return math.Pow(float64(rank+1), -1.05) }

func (b *builder) addEvents(count int) {
	for len(b.events) < min(count, decks*deckSize) {
		deck := b.deck()
		shuffle(b.dice, deck)
		b.events = append(b.events, deck...)
	}
	ranked := b.events
	b.events = nil
	// The shape's events are major too, so they claim their ground before the minor ones.
	b.addShape(max(count, len(ranked)))
	for len(ranked) < count {
		ranked = append(ranked, b.minor())
	}
	for i, e := range ranked {
		e.weight, e.life = zipf(i+1), b.randomLife()
		if b.Shape == Split && i < decks*deckSize {
			e.life = constant
		}
		if b.Districts > 0 {
			e.farShare = b.outsideShare()
		}
		e.regulars = 1 + int(b.reportsIn(b.Epoch)*e.weight/30)
	}
	b.events = append(b.events, ranked...)
	b.addFalseAlarms(2)
	for i, e := range slices.Concat(b.events, b.level) {
		e.index = uint64(i)
	}
}

func (b *builder) addFalseAlarms(rumours int) {
	b.spam = b.minor()
	for len(b.rumours) < rumours {
		if e := b.minor(); !e.kind.Novel {
			b.rumours = append(b.rumours, e)
		}
	}
}

func (b *builder) deck() []*event {
	return slices.Concat(
		[]*event{
			b.plain("plain"), b.plain("plain"), b.plain("plain"), b.plain("plain"),
			b.twoKinds(), b.twoKinds(), b.twoKinds(),
			b.spread(wide), b.spread(wide), b.spread(long), b.spread(moving),
			b.novel(), b.novel(), b.novel(),
		},
		b.neighbours(2), b.neighbours(3), b.strangers(), b.strangers(), b.namesakes(),
	)
}

func (b *builder) commonKind(f form) *kind {
	return pick(b.dice, b.kindsWhere(func(k *kind) bool { return !k.Novel && k.Forms[f] != nil }))
}

func (b *builder) pointScene() scene {
	return scene{form: point, radius: 100, scatter: b.between(15, 60)}
}

// major makes an event that may be ranked. Its role and names go into its truth,
// for the reader of a score's explanations.
func (b *builder) major(role string, k *kind, t *town, p *place, s scene) *event {
	e := b.newEvent(role, k, t, p, s)
	e.farShare = b.between(0.05, 0.3)
	e.audience = b.audience(e, math.MaxInt, 2500+s.radius)
	if p.hashtags == nil {
		b.makeFamous(p, 1+b.IntN(3))
	}
	t.major = append(t.major, e)
	return e
}

func (b *builder) newEvent(role string, k *kind, t *town, p *place, s scene) *event {
	truth := b.unique(func(suffix string) string {
		return fmt.Sprintf("%s-%s-%s-%03d%s", role, k.Name, squash(p.name[0]), b.IntN(1000), strings.TrimSpace(suffix))
	})
	return &event{truth: truth, kind: k, town: t, place: p, scene: s}
}

// majorAnywhere makes a major event at a new landmark, clear of its kin.
func (b *builder) majorAnywhere(role string, k *kind, s scene) *event {
	t := b.drawTown()
	p := b.landmark(k.Forms[s.form], b.clearSpot(t, s.radius, k.Family), b.Geography.Listed)
	return b.major(role, k, t, p, s)
}

func (b *builder) plain(role string) *event {
	return b.majorAnywhere(role, b.commonKind(point), b.pointScene())
}

// twoKinds is one scene that witnesses describe as two related kinds.
func (b *builder) twoKinds() *event {
	k := pick(b.dice, b.kindsWhere(func(k *kind) bool { return k.Related != "" }))
	e := b.majorAnywhere("related", k, b.pointScene())
	e.related = b.kind(k.Related)
	return e
}

func (b *builder) novel() *event {
	return b.majorAnywhere("novel", pick(b.dice, b.kindsWhere(func(k *kind) bool { return k.Novel })), b.pointScene())
}

// spread is a wide, long or moving event, with several landmarks on its ground.
func (b *builder) spread(f form) *event {
	radius := b.between(800, 1800)
	if f == wide {
		radius = b.between(500, 1300)
	}
	return b.spreadOver(f, radius)
}

func (b *builder) spreadOver(f form, radius float64) *event {
	const marks = 4
	s := scene{form: f, radius: radius, scatter: 40}
	s.axis = b.heading(s.radius)
	e := b.majorAnywhere(string(f), b.commonKind(f), s)
	e.markShare = 0.3
	for i := range marks {
		offset := s.axis.times((2*float64(i)+1)/marks - 1)
		if f == wide {
			offset = b.inDisc(0.8 * s.radius)
		}
		e.marks = append(e.marks, b.landmark(anySite, e.at.plus(offset), b.Geography.Listed))
	}
	return e
}

// neighbours are separate events of one kind in a row, a few hundred metres apart.
func (b *builder) neighbours(count int) (events []*event) {
	k, t := b.commonKind(point), b.drawTown()
	gap := b.between(280, 500)
	step, middle := b.heading(gap), b.clearSpot(t, gap*float64(count)/2, k.Family)
	for i := range count {
		at := middle.plus(step.times(float64(i) - float64(count-1)/2))
		p := b.landmark(k.Forms[point], at, b.Geography.Listed)
		events = append(events, b.major("neighbour", k, t, p, scene{form: point, radius: 100, scatter: 30}))
	}
	return events
}

// strangers are unrelated events at one landmark.
func (b *builder) strangers() []*event {
	names, t := pick(b.dice, b.Strangers), b.drawTown()
	first, second := b.kind(names[0]), b.kind(names[1])
	p := b.landmark(first.Forms[point], b.clearSpot(t, 100, first.Family, second.Family), b.Geography.Listed)
	events := []*event{b.major("samespot", first, t, p, b.pointScene()), b.major("samespot", second, t, p, b.pointScene())}
	events[0].sharesSpot, events[1].sharesSpot = true, true
	return events
}

// namesakes are events of one kind, at landmarks of one name, in two towns.
func (b *builder) namesakes() []*event {
	first := b.plain("namesake")
	t := first.town
	for t == first.town {
		t = b.drawTown()
	}
	second := b.namesakeOf(first, t)
	first.sharesName, second.sharesName = true, true
	return []*event{first, second}
}

func (b *builder) namesakeOf(first *event, t *town) *event {
	p := &place{name: first.name, word: first.word, at: b.clearSpot(t, 100, first.kind.Family), listed: b.IntN(2)}
	b.landmarks = append(b.landmarks, p)
	return b.major("namesake", first.kind, t, p, b.pointScene())
}

// minor is an event of the long tail, which only the nearest cloudlets hear of.
func (b *builder) minor() *event {
	k, t := b.commonKind(point), b.drawTown()
	at := b.clearSpot(t, 0, k.Family)
	p := b.corner(at)
	if b.chance(0.2) {
		p = b.landmark(k.Forms[point], at, b.Geography.Listed/2)
	}
	e := b.newEvent("minor", k, t, p, b.pointScene())
	e.audience = b.audience(e, 1+b.IntN(5), 1000)
	return e
}

// audience weighs the nearest cloudlets by their load and their distance.
func (b *builder) audience(e *event, count int, reachM float64) (audience lottery[*cloudlet]) {
	near := slices.Clone(e.town.cloudlets)
	if len(near) == 0 {
		near = slices.Clone(b.cloudlets.items)
	}
	slices.SortStableFunc(near, func(c, d *cloudlet) int { return cmp.Compare(c.at.distance(e.at), d.at.distance(e.at)) })
	for _, c := range near[:min(count, len(near))] {
		audience.add(c, c.load/(1+math.Pow(c.at.distance(e.at)/reachM, 2)))
	}
	return audience
}
