package share

import (
	"math"
	"slices"
	"time"
)

const (
	// usable is the part of a line's rate that is used, so that its queue drains.
	usable = 0.95
	// ahead is how much may wait in the line itself, so that a late timer leaves it busy.
	ahead = 25 * time.Millisecond
	// A packet that waits longer than prompt has met a queue. One has grown if the wait rises by growth.
	prompt = 150 * time.Millisecond
	growth = 100 * time.Millisecond
	// Trouble on fewLinks may be a line's doing. On most links, or on more than stand behind one terminal, it is.
	fewLinks, manyLinks = 3, 32
	// A line's rate falls no lower than leastRate, or than leastShare for each link, in bytes a second.
	leastRate, leastShare = 500, 10
	// Links lose up to one packet in usualOdds by themselves, there and back.
	usualOdds = 5
	// rateMemory is how long a line is believed to carry what it has carried.
	rateMemory = 2 * time.Second
)

// line paces what is sent over one line, and finds its rate.
//
// A line keeps its order. So a packet that crosses promptly shows that the line had no queue, whatever
// befell other links. And while it has one, the bytes between two packets and the time between their leaving it give its rate.
type line struct {
	// most is infinite for a line that nobody has declared, and so is rate until it has been congested.
	most, rate float64
	links      int
	users      map[user]int // with the links of each
	sent       int64
	idleAt     time.Time // when all that was sent will have left, at rate

	// passed is the highest mark that is known to have crossed.
	passed int64
	// prompt are recent packets that met no queue, and proven the rates that they show.
	prompt []passage
	proven peak[float64]

	// troubled are the flows whose packets have been late since the last prompt one. Of those packets,
	// shortest waited least, and shown holds the rate that each one gave which waited clearly longer.
	troubled map[user]bool
	shortest *passage
	shown    []float64
	// heeded says that the rate has fallen for this trouble.
	heeded bool

	// The rate last fell to fellTo, at the mark fellAt. What was sent before says nothing of the new rate.
	fellTo float64
	fellAt int64

	recovery
	// replied is by how many bytes acknowledgements have lately outweighed all else, up to turnBytes.
	replied int
	// owedToRanking is how many bytes the ranking may send before packets of a later rank have another turn.
	owedToRanking int

	// offered is the most that was sent in a second, of which the latest began with second.
	offered peak[int64]
	second  passage
	// losses is by how many the lost packets outnumber the others, since they began to. They were those of losers.
	losses int
	losers map[user]bool
	// crossed counts the packets that arrived before those, the last at crossedAt. They excuse the usual share
	// of losses, which all show together at the end of a burst, a timeout after the rest.
	crossed   int
	crossedAt time.Time
}

// passage is a packet's way through a line.
type passage struct {
	mark, size int64
	sentAt     time.Time
	waited     time.Duration
}

// rateSince returns the rate at which the line carried what lay between two packets, if they left it slack further apart.
func (p passage) rateSince(earlier passage, slack time.Duration) float64 {
	return float64(p.mark+p.size-earlier.mark-earlier.size) / (max(p.sentAt.Sub(earlier.sentAt)+p.waited-earlier.waited, 0) + slack).Seconds()
}

func newLine(declared float64) *line {
	l := &line{most: declared * usable, passed: -1, users: map[user]int{}, troubled: map[user]bool{}, losers: map[user]bool{}}
	if declared == 0 {
		l.most = math.Inf(1)
	}
	l.rate, l.proven.memory, l.offered.memory = l.most, rateMemory, 5*rateMemory
	l.best.memory = pathMemory
	return l
}

func (l *line) airtime(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / l.rate * float64(time.Second))
}

// share is the rate that each link gets when all send.
func (l *line) share() float64 { return l.rate / float64(max(l.links, 1)) }

func (l *line) freeAt() time.Time {
	if math.IsInf(l.rate, 1) {
		return time.Time{}
	}
	return l.idleAt.Add(-ahead)
}

func (l *line) count(now time.Time, bytes int) {
	if now.Sub(l.second.sentAt) >= time.Second {
		l.second = passage{mark: l.sent, sentAt: now}
	}
	l.regain(now)
	l.sent += int64(bytes)
	l.offered.add(now, l.sent-l.second.mark)
	l.idleAt = later(l.idleAt, now).Add(l.airtime(int64(bytes) * l.caution()))
}

// caution slows a troubled line the more, the more has gone into it unheard of. Behind a
// deep queue, the acknowledgements that would show its rate may be a minute away.
func (l *line) caution() int64 {
	const most = 16
	if len(l.troubled) < fewLinks || l.heeded {
		return 1
	}
	return min(max(int64(l.airtime(l.sent-l.passed)/time.Second), 1), most)
}

// congested reports whether so many links are in trouble at once that the line must be the cause.
func (l *line) congested() bool {
	return l.isMost(l.troubled)
}

func (l *line) isMost(some map[user]bool) bool {
	return len(some) >= min(max(len(l.users)*2/3, fewLinks), manyLinks)
}

func (l *line) arrived(now time.Time, u user, p passage, roundTrip time.Duration) {
	if p.mark <= l.passed {
		return // it has been overtaken, so it waited elsewhere
	}
	if p.mark < l.fellAt {
		l.steadySince = now // what was sent too fast is still draining
	}
	if l.passed = p.mark; p.waited <= prompt+l.airtime(p.size) {
		l.rise(now, p)
		return
	}
	switch l.troubled[u], l.troubledAt = true, now; {
	case p.mark < l.fellAt:
	case l.shortest == nil || p.waited < l.shortest.waited:
		l.shortest = &p
	case p.waited >= l.shortest.waited+growth && len(l.shown) < 2*manyLinks:
		l.shown = append(l.shown, p.rateSince(*l.shortest, 0))
	}
	if l.judge(now); l.congested() && l.fellTo > 0 {
		// What is under way beyond a round trip's worth is queued, or else has been dropped.
		l.idleAt = later(l.idleAt, now.Add(min(l.airtime(l.sent-p.mark)-roundTrip, roundTrip)))
	}
}

func (l *line) timedOut(now time.Time, u user, mark int64) {
	if mark > l.passed {
		l.troubled[u], l.troubledAt = true, now
		l.judge(now)
	}
}

func (l *line) calm() {
	clear(l.troubled)
	l.shortest, l.shown, l.heeded = nil, nil, false
}

// rise tries a rate above what a prompt packet proves: a little above, near the rate that last met a queue.
func (l *line) rise(now time.Time, p passage) {
	l.calm()
	l.prompt = slices.DeleteFunc(l.prompt, func(old passage) bool { return p.sentAt.Sub(old.sentAt) > rateMemory+l.airtime(2*turnBytes) })
	var proven float64
	for _, old := range l.prompt {
		proven = max(proven, p.rateSince(old, prompt))
	}
	if n := len(l.prompt); p.mark >= l.fellAt && (n == 0 || p.sentAt.Sub(l.prompt[n-1].sentAt) > prompt/2) {
		l.prompt = append(l.prompt, p)
	}
	if l.proven.add(now, proven); l.believedTo.IsZero() {
		l.best.add(now, proven)
	}
	gain := 1.25
	if proven > gain*l.fellTo {
		gain = 1.5
	}
	if len(l.losers) < fewLinks { // else what seems to have crossed may have been dropped
		if gain*proven > l.rate/usable {
			l.steadySince = now
		}
		l.rate = min(max(l.rate, gain*proven), l.most)
	}
}

// judge lowers the rate to what the line has shown. A few links can only show that it is somewhat
// too high, unless the line has been kept full for seconds in which nothing has crossed promptly.
func (l *line) judge(now time.Time) {
	if len(l.troubled) < fewLinks {
		return
	}
	if l.prompt = nil; len(l.shown) < 2 { // some of what followed the prompt ones may have been dropped
		return
	}
	slices.Sort(l.shown)
	carries := max(l.shown[(len(l.shown)-1)/2], l.proven.get(now))
	choked := l.idleAt.After(now) && now.Sub(l.shortest.sentAt) > 2*rateMemory
	// One packet that waited elsewhere shows far too low a rate, so a deep fall takes the word of several.
	deepFallShown := (l.congested() || choked) && len(l.shown) >= min(len(l.users)/8, 5)
	if carries < l.rate && (deepFallShown || carries > l.rate/2) {
		l.fall(now, carries*usable)
	}
}

// countLoss halves the rate when most packets of most links are lost, as on a line whose queue is too short to show.
func (l *line) countLoss(now time.Time, u user, mark int64, lost bool) {
	switch {
	case mark < l.fellAt:
	case lost && l.crossed >= usualOdds && now.Sub(l.crossedAt) < swampedFor:
		l.crossed -= usualOdds
	case lost:
		if l.losses, l.losers[u] = l.losses+1, true; l.isMost(l.losers) {
			l.best.kept = nil // it has counted what was dropped
			l.fall(now, min(l.rate, float64(l.offered.get(now)))/2)
		}
	case l.losses > 1:
		l.losses = min(l.losses-1, manyLinks)
	default:
		l.losses, l.crossed, l.crossedAt = 0, min(l.crossed+1, l.links), now
		clear(l.losers)
	}
}

func (l *line) fall(now time.Time, rate float64) {
	l.noteFall(now)
	l.rate = min(max(rate, leastRate, float64(l.links*leastShare), l.leastBelieved(now)), l.most)
	l.fellTo, l.fellAt, l.heeded = l.rate, l.sent, true
	l.prompt, l.shortest, l.shown, l.losses = nil, nil, nil, 0
	clear(l.losers)
}
