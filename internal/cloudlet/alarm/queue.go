package alarm

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/model/call"
	"crest/internal/model/geo"
)

const (
	// A sender or a scene may call usualRun times in quick succession, and earns one more call every runDrain. A crowd,
	// which the ranking shows too, has crowdRun and crowdDrain. Calls beyond that come last, and a scene's are folded.
	usualRun   = 8
	crowdRun   = 2
	runDrain   = time.Minute
	crowdDrain = 30 * time.Minute
	// lastTurn is where all long runs share one line.
	lastTurn = 4 * usualRun
	// Once that line is longestLine long, which is hours of a slow link, a device that floods is treated as muted.
	longestLine = 50_000
	// cellUnits is the side of the map's cells that stand for scenes here: about as wide as one building.
	cellUnits = 20
	// siteUnits is the side of those in which one name is one scene: about 55 m.
	siteUnits = 50
	// remembered bounds each table of senders and scenes. The busiest cloudlet of the daily case fills that in about half an hour.
	remembered = 1 << 13
)

// topic is a sender, a scene, or a sender at a scene.
type topic struct {
	reporter, words string
	cell            geo.Point
	event           uint64
}

// key stands for a topic, or a sender at it, in the tables, which then hold no texts.
func (t topic) key(sender string) uint64 {
	return maphash.Comparable(seed, struct {
		topic
		sender string
	}{t, sender})
}

var seed = maphash.MakeSeed()

// run counts a topic's recent calls. It drains as time passes.
type run struct {
	calls float64
	at    time.Time
}

// item is a call that waits. It holds no text, so a long queue takes little memory.
type item struct {
	seq   uint64
	says  call.Word
	flood bool
	// folded are the earlier calls that travel only as a count, and others their new senders.
	folded []uint64
	others int
	// due is when it could first be sent.
	due time.Time
}

// queue puts calls in a fair order: every sender's and every scene's first call
// before anyone's second, and the oldest first among equals. It does no I/O.
type queue struct {
	runs   *simplelru.LRU[uint64, run]
	voices *simplelru.LRU[uint64, struct{}]
	// A fold waits for linger, and a crowd's for a whole epoch.
	linger, epoch time.Duration

	turns [lastTurn + 1][]*item
	folds map[topic]*item
	// open lists, rising, the reports that the hubs lack, but for those in done.
	open []uint64
	done map[uint64]bool
}

func newQueue(epoch time.Duration) *queue {
	q := &queue{linger: min(epoch, 30*time.Second), epoch: epoch, folds: map[topic]*item{}, done: map[uint64]bool{}}
	// These fail only for a size below one.
	q.runs, _ = simplelru.NewLRU[uint64, run](remembered, nil)
	q.voices, _ = simplelru.NewLRU[uint64, struct{}](remembered, nil)
	return q
}

// sceneOf returns false for a call that has no place and no sender, and so is like no other.
func sceneOf(c *call.Call) (scene topic, ok bool) {
	switch {
	case c.Crowd:
		return topic{event: c.Event}, true
	case c.House == "" && c.Name != "" && c.Exact():
		return topic{words: c.Name, cell: geo.Point{Lat: c.At.Lat / siteUnits, Lon: c.At.Lon / siteUnits}}, true
	case c.Sharp():
		return topic{words: c.House, cell: geo.Point{Lat: c.At.Lat / cellUnits, Lon: c.At.Lon / cellUnits}}, true
	case c.House != "":
		return topic{words: c.House}, true
	}
	return topic{reporter: c.Reporter, words: " " + c.Text[:min(len(c.Text), 200)]}, c.Sender() != ""
}

// count adds a call to a topic's run, and returns how many came before it.
func (q *queue) count(t topic, at time.Time) int {
	drain := runDrain
	if t.event != 0 {
		drain = crowdDrain
	}
	r, _ := q.runs.Get(t.key(""))
	before := max(r.calls-float64(max(at.Sub(r.at), 0))/float64(drain), 0)
	q.runs.Add(t.key(""), run{min(before+1, lastTurn), at})
	return int(before + 0.5)
}

// add queues a call in a turn no earlier than notBefore, and returns the turn, or -1 if it was folded.
func (q *queue) add(c *call.Call, muted bool, notBefore int, now time.Time) (turn int) {
	it := &item{seq: c.Seq, says: c.Says, due: now}
	q.open = append(q.open, c.Seq)
	if c.Reporter != "" {
		turn = q.count(topic{reporter: c.Reporter}, c.Received)
	}
	it.flood = muted || turn >= usualRun
	scene, known := sceneOf(c)
	named := c.Sender() != ""
	if muted = muted || it.flood && named && len(q.turns[lastTurn-1])+len(q.turns[lastTurn]) >= longestLine; muted {
		scene, known = topic{reporter: c.Reporter}, true
	}
	if known && (c.Says == call.Danger || muted) {
		run := usualRun
		if scene.event != 0 {
			run = crowdRun
		}
		// Nobody who ticks the box, leaves a contact or corrects a call is folded with strangers.
		if !muted && (c.Ticked || c.Contact != "" || c.Corrects != 0) {
			turn = max(turn, min(q.count(scene, c.Received), usualRun-1))
			scene.reporter, known, run = c.Reporter+"\x00", named, usualRun
		}
		before, heard := q.count(scene, c.Received), named && q.voices.Contains(scene.key(c.Reporter))
		q.voices.Add(scene.key(c.Reporter), struct{}{})
		if muted || known && before >= run {
			q.fold(scene, it, heard)
			return -1
		}
		turn = max(turn, min(before, usualRun-1))
	}
	turn = max(turn, notBefore)
	q.turns[turn] = append(q.turns[turn], it)
	return turn
}

// fold makes a call the one that travels for its scene, in place of the last.
func (q *queue) fold(scene topic, it *item, heard bool) {
	if last := q.folds[scene]; last != nil {
		it.folded, it.others, it.due = append(last.folded, last.seq), last.others, last.due
	} else if it.due = it.due.Add(q.linger); scene.event != 0 {
		it.due = it.due.Add(q.epoch - q.linger)
	}
	if !heard {
		it.others++
	}
	q.folds[scene] = it
}

// ripen lets the folds that are due join the line. They come before a flood's other calls.
func (q *queue) ripen(now time.Time) {
	if len(q.turns[usualRun]) > 0 {
		return // they go on gathering while the link is full
	}
	var due []*item
	for scene, it := range q.folds {
		if !now.Before(it.due) {
			due = append(due, it)
			delete(q.folds, scene)
		}
	}
	slices.SortFunc(due, func(a, b *item) int { return a.due.Compare(b.due) })
	q.turns[usualRun] = due
}

// take removes the next call, unless that is of a long run and those must wait.
func (q *queue) take(longRuns bool) (it *item, longRun bool) {
	for turn, line := range q.turns {
		if longRun = turn >= usualRun; len(line) > 0 && (longRuns || !longRun) {
			it, line[0], q.turns[turn] = line[0], nil, line[1:]
			return it, longRun
		}
	}
	return nil, false
}

// settle notes that some reports are on their way, and returns the first that is not, or 0.
func (q *queue) settle(seqs []uint64) uint64 {
	for _, seq := range seqs {
		q.done[seq] = true
	}
	for ; len(q.open) > 0; q.open = q.open[1:] {
		if !q.done[q.open[0]] {
			return q.open[0]
		}
		delete(q.done, q.open[0])
	}
	return 0
}

// waiting counts the calls in line, and gives the time since which the first has been.
func (q *queue) waiting(now time.Time) (calls int, since time.Time) {
	since = now
	for _, line := range q.turns {
		if calls += len(line); len(line) > 0 && line[0].due.Before(since) {
			since = line[0].due
		}
	}
	return calls, since
}
