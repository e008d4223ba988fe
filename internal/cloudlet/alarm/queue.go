package alarm

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

const (
	// A sender or a scene may call usualRun times in quick succession, and earns one more call every runDrain. Calls beyond
	// that come last, and repeats are folded. The same words about a crowd's scene have crowdRun and crowdDrain.
	usualRun   = 8
	crowdRun   = 2
	runDrain   = time.Minute
	crowdDrain = 30 * time.Minute
	// The turns before firstTurn are those of the grave calls, by their call.Gravity. Later words that help to find nobody go in
	// chatTurn, behind every call that is not of a long run. Those begin at longRunTurn, and from lastTurn on share one line.
	firstTurn   = int(call.Ordinary)
	chatTurn    = firstTurn + usualRun
	longRunTurn = chatTurn + 1
	longestRun  = 4 * usualRun
	lastTurn    = firstTurn + longestRun
	// Once that line is longestLine long, which is hours of a slow link, a device that floods is folded whatever its words and pin.
	longestLine = 50_000
	// A fold names at most mostSenders, so that it fits the least budget.
	mostSenders = 100
	// cellUnits is the side of the map's cells that take turns as scenes: about as wide as one building.
	cellUnits = 20
	// remembered bounds the table of runs. One that it forgets only starts again.
	remembered = 1 << 13
)

// topic is a sender, a scene, or something that is said again and again.
type topic struct {
	reporter, words, contact, place string
	says                            call.Word
	at                              geo.Point
	later, witnesses                bool
	// carried repeats are always named, since their own cloudlet may have counted any part of them.
	carried     bool
	event, boot uint64
	// A sender has a run for each gravity, and one of the calls that the lookout has found.
	grave, ahead bool
	gravity      call.Gravity
}

// key stands for a topic in the tables, which then hold no texts.
func (t topic) key() uint64 { return maphash.Comparable(seed, t) }

var seed = maphash.MakeSeed()

// run counts a topic's recent calls. It drains as time passes.
type run struct {
	calls float64
	at    time.Time
	// plight, in a crowd's run, is the gravest of those that have travelled.
	plight plight.Plight
}

// add counts one more call, and returns how many came before it.
func (r *run) add(at time.Time, drain time.Duration) int {
	before := max(r.calls-float64(max(at.Sub(r.at), 0))/float64(drain), 0)
	r.calls, r.at = min(before+1, longestRun), at
	return int(before + 0.5)
}

// item is a call that waits. It holds no text, so a long queue takes little memory.
type item struct {
	word
	seq   uint64
	flood bool
	turn  int
	// author stands for its sender, or for the report itself if that has none.
	author uint64
	// due is when it could first be sent.
	due  time.Time
	fold *fold
	// trails is the seq of the call that an earlier word follows, or 0.
	trails uint64
	// follows is its sender's last item before it, or nil. gone means that it has left the queue.
	follows *item
	gone    bool
}

// fold is what an item stands for beside itself.
type fold struct {
	topic uint64
	// event is that of a crowd.
	event uint64
	// seqs are the repeats that travel only as a count. authors has theirs, and senders those of the authors that name a device.
	seqs, authors, senders []uint64
	// named and nameless have the origins of its calls, with that of the item.
	named, nameless []report.OriginID
}

// queue puts the grave calls first, and the rest in a fair order: every sender's and every scene's first call before anyone's
// second, and the oldest first among equals. A later word never overtakes its sender's earlier messages. It does no I/O.
type queue struct {
	producer string
	runs     *simplelru.LRU[uint64, run]
	// A fold gathers for linger.
	linger time.Duration

	// inOrder keeps each sender's messages in their order, where the hub has only that to go by.
	inOrder bool

	turns [lastTurn + 1][]*item
	// streak counts the grave calls that have gone since the oldest message last did.
	streak int
	// folds are still gathering, by topic.
	folds map[uint64]*item
	// last has each author's item that will be the last to go.
	last map[uint64]*item
	// open lists, rising, the reports that the hubs lack, but for those in done.
	open []uint64
	done map[uint64]bool
	// trailing counts the items that trail each call.
	trailing map[uint64]int
}

func newQueue(producer string, epoch time.Duration) *queue {
	q := &queue{producer: producer, linger: min(epoch, longestLinger), folds: map[uint64]*item{}, last: map[uint64]*item{}, done: map[uint64]bool{}, trailing: map[uint64]int{}}
	q.runs, _ = simplelru.NewLRU[uint64, run](remembered, nil) // fails only for a size below one
	return q
}

// sceneOf says which calls take turns with a call. It returns false for one that has no place.
func sceneOf(c *call.Call) (scene topic, ok bool) {
	switch {
	case c.Crowd:
		return topic{event: c.Event}, true
	case c.Sharp():
		return topic{place: c.House, at: geo.Point{Lat: c.At.Lat / cellUnits, Lon: c.At.Lon / cellUnits}}, true
	}
	return topic{place: c.House}, c.House != ""
}

// count adds a call to a topic's run, and returns how many came before it.
func (q *queue) count(t topic, at time.Time) int {
	drain := runDrain
	if t.event != 0 {
		drain = crowdDrain
	}
	r, _ := q.runs.Get(t.key())
	before := r.add(at, drain)
	q.runs.Add(t.key(), r)
	return before
}

// voice is whose a call is, as far as that lets it travel as a count.
type voice int

const (
	newVoice voice = iota
	// callersVoice is that of a device that has called before, and so may be of someone in danger.
	callersVoice
	mutedVoice
)

// addsNothing counts a witness's call, and reports whether a usualRun of its crowd's have travelled, and have told of all its plight.
func (q *queue) addsNothing(crowd topic, c *call.Call) bool {
	before := q.count(crowd, c.Received)
	r, _ := q.runs.Get(crowd.key())
	told := r.plight
	r.plight = told.With(c.Plight)
	q.runs.Add(crowd.key(), r)
	isRepeat := q.count(topic{event: c.Event, words: c.Text}, c.Received) >= crowdRun
	return r.plight == told && (before >= usualRun || isRepeat)
}

// foldOf returns the topic under which a call may travel as a count. Only a repeat may, or a flood, or a witness's that adds nothing to a crowd's.
// A contact or an address that is new to the topic never does, since it is part of the topic.
func (q *queue) foldOf(c *call.Call, v voice, before int, g call.Gravity) (t topic, folds bool) {
	t = topic{reporter: c.Reporter, says: c.Says, contact: c.Contact, place: c.House, boot: c.Origin.Boot, carried: c.Origin.Producer != q.producer}
	floods := c.Sender() != "" && before >= usualRun && g == call.Ordinary
	switch {
	case floods && len(q.turns[lastTurn-1])+len(q.turns[lastTurn]) >= longestLine:
		return t, true
	case c.Corrects != 0:
		return t, false
	case c.Crowd && v != callersVoice:
		t = topic{event: c.Event, witnesses: true}
		return t, q.addsNothing(t, c)
	}
	t.words, t.at, t.place = c.Text, c.At, c.Place
	return t, c.Sender() != "" && q.count(t, c.Received) >= usualRun
}

// add queues a call in a turn no earlier than notBefore, and returns the item that it travels as.
func (q *queue) add(c *call.Call, v voice, notBefore int, now time.Time) *item {
	sender := call.SenderKey(c.Reporter)
	it := &item{word: word{says: c.Says}, seq: c.Seq, author: cmp.Or(sender, c.Key), due: now}
	before := 0
	if sender != 0 { // its calls have one run, and its later words another
		before = q.count(topic{reporter: c.Reporter, later: c.Says != call.Danger}, c.Received)
	}
	g := q.gravityOf(c, before)
	if v == mutedVoice && g != call.Dying {
		g = call.Ordinary
	}
	t, folds := q.foldOf(c, v, before, g)
	if it.turn = q.turnOf(c, before); g != call.Ordinary && !folds {
		it.turn = int(g)
	}
	it.flood, it.turn = v == mutedVoice || before >= usualRun, max(it.turn, notBefore)
	earlier := q.last[cmp.Or(sender, c.Corrects)]
	if earlier != nil && earlier.fold != nil && (!folds || earlier.fold.topic != t.key()) {
		q.release(earlier)
	}
	mayOvertake := c.Says == call.Danger && c.Corrects == 0 && !folds && !q.inOrder
	q.takeAlong(earlier, it.turn, now)
	if earlier != nil && !mayOvertake {
		if earlier.unread && !earlier.flood {
			q.promote(earlier, it.turn, now)
		}
		it.turn = max(it.turn, earlier.turn)
	}
	it.follows = earlier
	author := it.author
	if folds {
		it = q.gather(t, it, sender)
		it.fold.noteWitness(c)
	} else {
		q.turns[it.turn] = append(q.turns[it.turn], it)
	}
	if earlier == nil || it.turn >= earlier.turn {
		q.last[author] = it
	}
	return it
}

// precede puts some words in line just ahead of an item that has been added last. No cursor
// covers them, so the hubs must have them by the time that they have the item.
func (q *queue) precede(it *item, words []*item) {
	for _, word := range words {
		word.flood, word.turn = it.flood, it.turn
		word.follows, it.follows = it.follows, word
	}
	line := q.turns[it.turn]
	at := len(line)
	if at > 0 && line[at-1] == it {
		at--
	}
	q.turns[it.turn] = slices.Insert(line, at, words...)
}

// trail puts some words in line behind the call at a seq. The cursor stays before that until they have gone.
func (q *queue) trail(seq uint64, words []*item) {
	for i, word := range words {
		word.trails, word.turn = seq, min(chatTurn+i/usualRun, lastTurn)
		q.turns[word.turn] = append(q.turns[word.turn], word)
		q.trailing[seq]++
	}
}

// overtakeFor puts some words in line in their own turns, for a grave call at a seq that has gone. The cursor stays before that until they have too.
func (q *queue) overtakeFor(seq uint64, words []*item) {
	for _, word := range words {
		word.trails = seq
		q.turns[word.turn] = append(q.turns[word.turn], word)
		q.trailing[seq]++
	}
}

// turnOf returns the line for a message that has so many before it in its sender's run.
func (q *queue) turnOf(c *call.Call, before int) int {
	turn := firstTurn + before
	if scene, placed := sceneOf(c); placed && c.Says == call.Danger {
		turn = max(turn, firstTurn+min(q.count(scene, c.Received), usualRun-1))
	}
	switch {
	case before >= usualRun:
		return max(turn, longRunTurn)
	case c.Says == call.Danger:
		return turn
	case c.HelpsToFind():
		return turn + 1
	}
	return chatTurn
}

// gather makes a call the one that travels for its topic, in place of the last, and returns their item.
func (q *queue) gather(t topic, newest *item, sender uint64) *item {
	it := q.folds[t.key()]
	if it != nil && (len(it.fold.authors) >= mostSenders || t.carried && len(it.fold.named) >= mostSenders) {
		q.release(it)
		it = nil
	}
	if it == nil {
		it = newest
		it.fold, it.due = &fold{topic: t.key(), event: t.event}, it.due.Add(q.linger)
		q.folds[t.key()] = it
	} else {
		it.fold.seqs = append(it.fold.seqs, it.seq)
		it.seq, it.author, it.flood, it.turn = newest.seq, newest.author, it.flood && newest.flood, max(it.turn, newest.turn)
	}
	if !slices.Contains(it.fold.authors, newest.author) {
		it.fold.authors = append(it.fold.authors, newest.author)
		if sender != 0 {
			it.fold.senders = append(it.fold.senders, sender)
		}
	}
	return it
}

func (f *fold) noteWitness(c *call.Call) {
	switch {
	case c.Origin.IsZero():
	case f.event == 0 && len(f.seqs) > mostSenders:
		f.named = nil // a flood's names would not fit the least budget
	case c.Sender() == "":
		f.nameless = append(f.nameless, c.Origin)
	default:
		f.named = append(f.named, c.Origin)
	}
}

// release puts a fold in line, unless it is there already.
func (q *queue) release(it *item) {
	if q.folds[it.fold.topic] == it {
		delete(q.folds, it.fold.topic)
		q.turns[it.turn] = append(q.turns[it.turn], it)
	}
}

// ripen lets the folds that are due join the line.
func (q *queue) ripen(now time.Time) {
	var due []*item
	for _, it := range q.folds {
		if !now.Before(it.due) && len(q.turns[it.turn]) == 0 { // it goes on gathering while the link is full
			due = append(due, it)
		}
	}
	slices.SortFunc(due, func(a, b *item) int { return a.due.Compare(b.due) })
	for _, it := range due {
		q.release(it)
	}
}

// take removes the next call, of those up to a turn. It returns nil if there is none.
func (q *queue) take(last int) (it *item, longRun bool) {
	turn := q.nextTurn(last)
	if turn < 0 {
		return nil, false
	}
	line := q.turns[turn]
	it, line[0], q.turns[turn] = line[0], nil, line[1:]
	it.gone, it.follows = true, nil
	if q.trailing[it.trails]--; q.trailing[it.trails] <= 0 {
		delete(q.trailing, it.trails)
	}
	authors := []uint64{it.author}
	if it.fold != nil {
		authors = it.fold.authors
	}
	for _, author := range authors {
		if q.last[author] == it {
			delete(q.last, author)
		}
	}
	return it, turn >= longRunTurn
}

// await keeps the cursor from passing a report until it has been settled.
func (q *queue) await(seq uint64) {
	if i, there := slices.BinarySearch(q.open, seq); !there {
		q.open = slices.Insert(q.open, i, seq)
	}
}

// settle notes that some reports are on their way, and returns the first that is not, or 0.
func (q *queue) settle(seqs []uint64) uint64 {
	for _, seq := range seqs {
		if _, awaited := slices.BinarySearch(q.open, seq); awaited {
			q.done[seq] = true
		}
	}
	for ; len(q.open) > 0; q.open = q.open[1:] {
		if !q.done[q.open[0]] || q.trailing[q.open[0]] > 0 {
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
