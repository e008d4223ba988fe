package calls

import (
	"maps"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// switchKey is there if the journal has gone on at some time from a switch, and from no restore.
func switchKey(at time.Time) []byte { return key(headTable, milliOf(at)) }

// takeCarried takes in rows of an ended operation, under the IDs and versions that they had there. They may be nil.
func (s *sorter) takeCarried(carried *call.Carried) {
	if carried == nil {
		return
	}
	if carried.KeepsVersions {
		s.put(switchKey(s.head.Restored), []byte{1})
	}
	for cloudlet, ceiling := range carried.Ceilings {
		s.store(key(ceilingsTable, hashOf("ids", cloudlet)), func(c coder) { numbers(c, &ceiling) })
	}
	s.takePast(carried.Past)
	s.takeFormers(carried.Callers)
	s.takeImports(carried.Imports)
	for _, messageKey := range carried.Recalls {
		s.put(key(recallsTable, messageKey), []byte{1})
	}
	for _, cloudlet := range slices.Sorted(maps.Keys(carried.Answers)) {
		for _, answer := range carried.Answers[cloudlet] {
			s.listReply(cloudlet, call.Answers, answer)
		}
	}
	for i := range carried.Messages {
		c := &carried.Messages[i]
		s.expect(&c.Call)
		m, reading := s.message(c.Key), &scene.Message{Producer: c.Producer, Call: c.Call, Quoted: c.Quoted, Pin: scene.Pin(c.Pin)}
		for _, sender := range reading.Callers() {
			known := s.known(sender)
			known.Full, m.Key = max(known.Full, c.Threads[sender]), c.Key
			s.join(threadOf(sender, c.Threads[sender]), sender, m)
		}
		m.Carriers = append(m.Carriers, c.Carriers...)
		s.keep(reading)
		s.bear(c, false)
	}
	s.settle() // A row takes the first ID that it finds, so the former ones come only now.
	for i := range carried.Messages {
		s.bear(&carried.Messages[i], true)
	}
}

func (s *sorter) bear(c *call.CarriedMessage, former bool) {
	for _, id := range c.IDs {
		if id.IsFormer == former {
			m, l := s.message(c.Key), label{Bearer: call.Ref{Key: c.Key, As: id.As}, Version: id.Version - oneIf(!former)}
			m.Bears, s.unsaved[c.Key] = append(m.Bears, borneID{id.As, id.ID}), true
			s.store(key(idsTable, hashOf(id.ID)), l.code)
		}
	}
}
