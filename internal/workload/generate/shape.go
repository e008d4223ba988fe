package generate

import (
	"math"
	"time"
)

// addShape adds the events that make the shape, beside the given number of Zipf ones.
func (b *builder) addShape(zipfEvents int) {
	switch b.Shape {
	case Flat:
		b.addLevelEvents()
	case Split:
		b.addFragments()
	case Surge:
		b.addSurges(zipfEvents)
	}
}

// addLevelEvents adds 500 events of nearly one weight, or fewer where the
// reports are too few to give each about eight an epoch.
func (b *builder) addLevelEvents() {
	count := min(max(int(b.reportsIn(b.Epoch)*levelShare/8), 30), 500)
	for range count {
		e := b.plain("level")
		e.farShare, e.weight = 1, b.between(0.98, 1)
		b.level = append(b.level, e)
	}
}

// addFragments adds ten events with one truth: each has its own name, side of
// the scene, tenth of the fleet and clock. Together they outweigh the third
// Zipf event, and each is lighter than the 25th.
func (b *builder) addFragments() {
	const fragments, ringM = 10, 110
	whole := b.majorAnywhere("split", b.commonKind(point), scene{form: point, radius: 250})
	for i := range fragments {
		name := b.nickname()
		e := *whole
		e.place = &place{
			name: [2]string{name, name},
			word: [2]string{name, name},
			at:   whole.at.plus(polar(ringM, 2*math.Pi*float64(i)/fragments)),
		}
		b.makeFamous(e.place, 0)
		e.scatter, e.marks, e.markShare = 40, []*place{whole.place}, 0.04
		e.weight, e.life = 0.88*zipf(deckSize), constant
		e.regulars = 1 + int(b.reportsIn(b.Epoch)*e.weight/30)
		e.clockError = time.Duration(i-fragments/2) * 47 * time.Minute
		e.audience, e.farShare = lottery[*cloudlet]{}, 0
		for j := i % b.Cloudlets; j < b.Cloudlets; j += fragments {
			e.audience.add(b.cloudlets.items[j], b.cloudlets.items[j].load)
		}
		b.events = append(b.events, &e)
	}
}

// surge is a burst of reports on top of the steady rate.
type surge struct {
	event    *event
	from, to time.Duration
	reports  float64
}

// addSurges makes an event erupt just before the end of the third epoch, and of
// every fourth from there. The burst alone matches a full window of the eighth
// Zipf event; afterwards the event is reported like the second, and fades.
func (b *builder) addSurges(zipfEvents int) {
	const maxSurges, windowEpochs = 200, 3.5 // values 6 down to 1 add up to 3.5 newest epochs
	total := 0.0
	for rank := range zipfEvents {
		total += zipf(rank + 1)
	}
	reports := max(windowEpochs*b.reportsIn(b.Epoch)*eventShare*zipf(8)/total, 5)
	first, ends := b.epochEnds()
	for i := max(min(2, ends-1), 0); i < ends; i += max(4, ends/maxSurges) {
		end := first + time.Duration(i)*b.Epoch
		e := b.plain("surge")
		e.weight, e.life = zipf(2), pulse(b.epochs(end), 0.01, 1.5, 1)
		b.events = append(b.events, e)
		b.surges = append(b.surges, surge{e, max(end-min(2*time.Second, b.Epoch/10), 0), end, reports})
	}
}
