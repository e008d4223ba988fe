package calls

import (
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// prefetch reads on all cores what an entry's deliveries will need: their senders' threads, and then those threads' messages.
func (s *sorter) prefetch(e *call.Entry) {
	var writers, others, messageKeys []uint64
	for i := range e.Deliveries {
		d := &e.Deliveries[i]
		for j := range d.Calls {
			c := &d.Calls[j]
			s.expect(c)
			messageKeys = append(messageKeys, c.Key)
			writers, others = append(writers, call.SenderKey(c.Reporter)), append(others, call.ContactKey(c.Contact))
		}
		for _, st := range d.Stubs {
			if messageKey := call.KeyOf(st.Origin); s.isUnheardOf(st.Origin, messageKey) {
				s.absent[messageKey] = true
			}
			others = append(others, st.Sender)
		}
	}
	if s.pending == nil {
		return
	}
	loadAll(s.threads, slices.Concat(writers, others), s.knownThread, s.storedThread)
	for _, id := range writers {
		if t := s.threads[id]; t != nil && t.known.Full == 0 {
			messageKeys = append(messageKeys, t.Keys...)
			for _, p := range t.Parts[max(len(t.Parts)-scene.Recent, 0):] {
				messageKeys = append(messageKeys, p.Row)
			}
		}
	}
	loadAll(s.messages, messageKeys, s.knownMessage, s.storedMessage)
}

// loadAll adds the keys that a map lacks, but for 0. It asks known first, which may give nil, and then calls read on all cores.
func loadAll[T any](into map[uint64]*T, keys []uint64, known, read func(uint64) *T) {
	type job struct {
		key   uint64
		value *T
	}
	var jobs []*job
	for _, k := range keys {
		if _, there := into[k]; k != 0 && !there {
			if into[k] = known(k); into[k] == nil {
				jobs = append(jobs, &job{key: k})
			}
		}
	}
	inParallel(jobs, func(_ int, j *job) { j.value = read(j.key) })
	for _, j := range jobs {
		into[j.key] = j.value
	}
}
