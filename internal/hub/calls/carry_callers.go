package calls

import (
	"iter"
	"maps"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/call"
)

// Ana's call at p1 is closed and stays behind, while her gate code still waits at p2. That sends it only once it hears that she has called.
// So the next operation remembers such callers, by their hashed keys, for the sake of what they wrote before the switch. When one of
// those words comes, the leader recalls the closed call (recall.go), and the word reopens it by the usual rules.

// formerCaller is one whose closed call or possible plea has stayed with an ended operation.
type formerCaller struct {
	Sender uint64
	// What they wrote between From and Until goes with those calls. Switched is when the next operation began. All are Unix milliseconds.
	From, Until, Switched uint64
	// Had gives the time of the last message of theirs that had come from each cloudlet.
	Had []lastHad
}

type lastHad struct {
	Cloudlet string
	At       uint64
}

func (f *formerCaller) code(c coder) {
	numbers(c, &f.Sender, &f.From, &f.Until, &f.Switched)
	list(c, &f.Had, func(c coder, h *lastHad) { texts(c, &h.Cloudlet); numbers(c, &h.At) })
}

func (f *formerCaller) key() []byte { return key(formersTable, f.Sender, f.Switched) }

func (f *formerCaller) hadAt(cloudlet string) int {
	return slices.IndexFunc(f.Had, func(h lastHad) bool { return h.Cloudlet == cloudlet })
}

// formerCallers gathers them by sender, from the messages of the operation that ends.
type formerCallers map[uint64]*formerCaller

func (all formerCallers) note(m *message, staysBehind bool) {
	sender, at := call.SenderKey(m.Reporter), milliOf(m.Received)
	if sender == 0 {
		return
	}
	if all[sender] == nil {
		all[sender] = &formerCaller{Sender: sender}
	}
	f := all[sender]
	for _, cloudlet := range append([]string{m.Home(), m.Producer}, m.Carriers...) {
		if i := f.hadAt(cloudlet); i >= 0 {
			f.Had[i].At = max(f.Had[i].At, at)
		} else {
			f.Had = append(f.Had, lastHad{cloudlet, at})
		}
	}
	if !staysBehind || m.Says != call.Danger && !call.IsDoubt(m.Kind) {
		return
	}
	if from := milliOf(m.Received.Add(-call.LeadIn)); f.Until == 0 || from < f.From {
		f.From = from
	}
	for _, mark := range m.Marks {
		at = max(at, mark.Order)
	}
	f.Until = max(f.Until, milliOf(timeOfMark(at).Add(call.FollowFor)))
}

// encodeFormers packs those whose words may wait at some cloudlet, or are owed a recall, with the ones that this operation has taken over.
func (x index) encodeFormers(own formerCallers, choice Choice, isOwed map[uint64]bool) (w wire.Writer) {
	var since uint64
	if len(choice.UnheardSince) > 0 {
		since = milliOf(slices.MinFunc(slices.Collect(maps.Values(choice.UnheardSince)), time.Time.Compare).Add(-call.LeadIn))
	} else if !choice.AnyWordMayWait {
		return nil
	}
	add := func(f *formerCaller) {
		if f.Until > since || f.Switched != 0 && isOwed[f.Sender] {
			lend(f.code, func(encoded []byte) { w.Bytes(encoded) })
		}
	}
	for f := range x.formersFrom(0) {
		add(f)
	}
	for _, sender := range slices.Sorted(maps.Keys(own)) {
		add(own[sender])
	}
	return w
}

func (s *sorter) takeFormers(encoded []byte) {
	for r := wire.NewReader(encoded); r.More(); {
		f := &formerCaller{}
		if decode(r.Bytes(), f.code); f.Switched == 0 {
			f.Switched = milliOf(s.head.Restored)
		}
		f.Until = min(f.Until, f.Switched)
		s.store(f.key(), f.code)
	}
}

// formersFrom goes through them by their senders, from one on.
func (x index) formersFrom(sender uint64) iter.Seq[*formerCaller] {
	return func(yield func(*formerCaller) bool) {
		for stored := range x.scan(key(formersTable), key(formersTable, sender), false) {
			f := &formerCaller{}
			if decode(stored.Value(), f.code); !yield(f) {
				return
			}
		}
	}
}

// formersOf returns those whose calls a message may go with.
func (x index) formersOf(m *message) (all []*formerCaller) {
	sender, at := call.SenderKey(m.Reporter), milliOf(m.Received)
	for f := range x.formersFrom(sender) {
		if f.Sender != sender {
			break
		} else if f.From <= at && at < f.Until {
			all = append(all, f)
		}
	}
	return all
}

// formersNamed returns those whom a writer at a cloudlet may be, each with the time after all that the hubs had of them from there.
func (x index) formersNamed(writer call.Writer, bits int, since time.Time, cloudlet string) (found []call.Caller) {
	secondAfter := func(milli uint64) time.Time { return time.Unix(int64(milli/1000)+1, 0) }
	for f := range x.formersFrom(writer.FirstSender(bits)) {
		if call.WriterOf(f.Sender, bits) != writer {
			break
		}
		from := f.From
		if i := f.hadAt(cloudlet); i >= 0 {
			from = f.Had[i].At
		}
		if max(from, milliOf(since)) < f.Until {
			found = append(found, call.Caller{Sender: f.Sender, At: secondAfter(from), Former: true}, call.Caller{Sender: f.Sender, At: secondAfter(f.Until), Former: true})
		}
	}
	return found
}

// meetFormer has the closed calls recalled that a new message may go with.
func (s *sorter) meetFormer(m *message) {
	if m.Received.Before(s.head.Restored) && !s.hasPast(closedBit(m.Origin)) && len(s.formersOf(m)) > 0 {
		s.put(key(recallsTable, m.Key), []byte{1})
	}
}
