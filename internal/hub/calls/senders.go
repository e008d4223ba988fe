package calls

import (
	"iter"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/call"
)

// recentScenes is how many of a sender's scenes a message is compared with, beside that of its address.
const recentScenes = 8

// sender is what the index keeps of a device that has called.
type sender struct {
	// scenes are those that it has last called about, the newest first.
	scenes []uint64
	// told is the Unix time of its last call that other cloudlets hear of.
	told int64
	// first and last are the Unix times of its calls since it last made none for a call.LongestCut.
	first, last int64
}

func (x index) sender(id uint64) sender { return readSender(x.get(key(sendersTable, id))) }

func readSender(stored []byte) (s sender) {
	if stored == nil {
		return s
	}
	r := wire.NewReader(stored)
	for s.told, s.first, s.last = r.Int(), r.Int(), r.Int(); r.More(); {
		s.scenes = append(s.scenes, r.Uint())
	}
	must(r.End())
	return s
}

// callsOf gives the first and the last call since a time of each sender that a writer may be.
func (x index) callsOf(writer call.Writer, oldest time.Time) (found []call.Caller) {
	for senders := range x.scan(key(sendersTable), key(sendersTable, writer.FirstSender()), false) {
		id := lastNumber(senders.Key())
		if call.WriterOf(id) != writer {
			break
		}
		if known := readSender(senders.Value()); known.last >= oldest.Unix() {
			found = append(found, call.Caller{Sender: id, At: time.Unix(max(known.first, oldest.Unix()), 0)}, call.Caller{Sender: id, At: time.Unix(known.last, 0)})
		}
	}
	return found
}

func addressName(c *call.Call) uint64 { return hashOf("address", c.Reporter, c.House) }

// noteCaller makes a scene the newest of each device that a call stands for.
func (s sorter) noteCaller(sc *scene, producer string, c *call.Call) {
	if c.Sender() != "" && c.House != "" {
		s.name(addressName(c), sc)
	}
	s.changeSenders(c, func(id uint64, known *sender) {
		s.noteCallTime(id, known, producer, c)
		others := slices.DeleteFunc(known.scenes, func(number uint64) bool { return number == sc.number })
		known.scenes = append([]uint64{sc.number}, others[:min(len(others), recentScenes-1)]...)
	})
}

// noteCallTimes takes the time that a call has turned out to have.
func (s sorter) noteCallTimes(producer string, c *call.Call) {
	s.changeSenders(c, func(id uint64, known *sender) { s.noteCallTime(id, known, producer, c) })
}

func (s sorter) noteCallTime(id uint64, known *sender, producer string, c *call.Call) {
	at, earliest := c.Received.Unix(), c.Received
	if c.MayBeStale { // what its sender wrote before its stamp may follow it too
		earliest = earliest.Add(-call.FollowFor)
	}
	if since := c.Received.Sub(time.Unix(known.told, 0)); since < 0 || since >= call.RetellAfter {
		known.told = at
		if s.listCaller(producer, call.Caller{Sender: id, At: c.Received}); c.MayBeStale {
			s.listCaller(producer, call.Caller{Sender: id, At: earliest})
		}
	}
	if len(known.scenes) == 0 || c.Received.Sub(time.Unix(known.last, 0)) > call.LongestCut {
		known.first, known.last = at, at
	}
	known.first, known.last = min(known.first, earliest.Unix()), max(known.last, at)
}

// changeSenders saves what do does to each device that a call stands for.
func (s sorter) changeSenders(c *call.Call, do func(id uint64, known *sender)) {
	for _, id := range append([]uint64{call.SenderKey(c.Reporter)}, c.Senders...) {
		if id == 0 {
			continue
		}
		known := s.sender(id)
		do(id, &known)
		var w wire.Writer
		w.Int(known.told)
		w.Int(known.first)
		w.Int(known.last)
		for _, number := range known.scenes {
			w.Uint(number)
		}
		s.put(key(sendersTable, id), w)
	}
}

// households returns those that a message's sender has called about, the newest first. Those that were closed long ago are left out.
func (x index) households(c *call.Call) (found []*household) {
	if c.Sender() == "" {
		return nil
	}
	numbers := x.sender(senderOf(c)).scenes
	if sc := x.named(addressName(c)); sc != nil && !slices.Contains(numbers, sc.number) {
		numbers = append(numbers, sc.number)
	}
	for i, number := range numbers {
		sc := x.scene(number)
		longOver := sc.State == call.Closed && c.Received.Sub(time.Unix(int64(sc.Last), 0)) > call.FollowFor
		if !longOver || i == 0 && c.Says != call.Danger {
			found = append(found, x.household(sc))
		}
	}
	return found
}

// scenesOf goes through every stored scene that a sender has been heard at.
func (x index) scenesOf(sender uint64) iter.Seq[*scene] {
	return func(yield func(*scene) bool) {
		for voices := range x.scan(key(voicesTable, sender), nil, false) {
			if !yield(x.scene(lastNumber(voices.Key()))) {
				return
			}
		}
	}
}
