package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"crest/internal/cloudlet/clock"
	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

// cloudlet is a rounds.Responder over a disk in memory.
type cloudlet struct {
	fleet.Producer
	world *world
	disk  *disk
	// responder is nil after a crash, until the cloudlet dials again.
	responder *rounds.Responder
	starts    uint64
	dials     uint32
	// labelledIn is the highest epoch whose count a stand-in has sent it.
	labelledIn int64
	// kept is what it still holds after a crash. A reboot loses that too.
	kept         rounds.Sets
	vocabularies [2]*rounds.Vocabulary

	link     *link
	up, down meter
	// shared are the lines beyond its own link, which add sharedDelay each way.
	shared      []sharedLine
	sharedDelay time.Duration
	// Until these times it exchanges no packets, or only at 20 kbps, or its link holds them.
	silentUntil, slowUntil, heldUntil time.Time
}

func (w *world) addCloudlets() error {
	w.cloudlets = map[string]*cloudlet{}
	for _, p := range w.Fleet.Producers {
		c := &cloudlet{Producer: p, world: w, disk: &disk{log: w.logs.copyOf(p.ID), world: w, random: rand.New(rand.NewPCG(w.random.Uint64(), 0))}}
		c.disk.restart(true)
		w.cloudlets[p.ID] = c
	}
	for id := range w.logs.of {
		if w.cloudlets[id] == nil {
			return fmt.Errorf("a report is from %s, which is not in the fleet", id)
		}
	}
	for _, fault := range w.Faults {
		c := w.cloudlets[fault.Producer]
		if c == nil {
			return fmt.Errorf("a fault is at %s, which is not in the fleet", fault.Producer)
		}
		c.plan(fault)
	}
	return nil
}

// plan schedules a fault. A cut link and a paused process look alike from the hub.
func (c *cloudlet) plan(fault workload.Fault) {
	w := c.world
	end := w.now.Add(fault.At() + fault.For())
	if fault.ForS == workload.ForeverS {
		// A run ends only once every report has counted, so this one heals after the last report's epoch.
		end = later(w.settings.End(w.settings.EpochOf(w.logs.last)+1), w.now.Add(fault.At()))
	}
	w.calmFrom = later(w.calmFrom, end)
	w.after(fault.At(), func() {
		switch fault.Fault {
		case workload.Slow:
			c.slowUntil = later(c.slowUntil, end)
		case workload.Stall:
			c.heldUntil = later(c.heldUntil, end)
		default:
			if c.silentUntil = later(c.silentUntil, end); fault.Fault == workload.Kill {
				c.crash(false)
			}
		}
	})
}

func (c *cloudlet) roundTrip() time.Duration { return c.ownRoundTrip() + 2*c.sharedDelay }

func (c *cloudlet) ownRoundTrip() time.Duration {
	return time.Duration(c.RTTMs * float64(time.Millisecond))
}

func (c *cloudlet) crash(reboot bool) {
	c.link.close()
	if c.disk.restart(reboot); reboot {
		c.kept, c.vocabularies = rounds.Sets{}, [2]*rounds.Vocabulary{}
		c.disk.loseFiles()
	} else if c.responder != nil {
		c.kept, c.vocabularies = c.responder.Sets(), c.responder.Vocabularies()
	}
	c.responder = nil
}

func (c *cloudlet) dial() {
	w := c.world
	if c.link != nil && !c.link.closed {
		return
	}
	if w.hub.coordinator == nil || w.now.Before(c.silentUntil) {
		w.after(w.upTo(longestFault/4), c.dial)
		return
	}
	if c.responder == nil {
		c.starts++
		c.responder = rounds.NewResponder(c.ID, w.library, w.Rules, c.kept, nil)
		if held := c.vocabularies; held[0] != nil {
			c.responder = rounds.NewResponderWith(c.ID, w.library, w.Rules.Frame(), c.kept, held[0], held[1])
		}
		c.responder.SetBook(c.disk.book())
	}
	c.link, c.dials = newLink(c), c.dials+1
	c.disk.hearClock()
	w.hub.linkOpened(c.link)
	hello := message.Hello{Log: 1, Instance: c.starts, Link: c.dials, CanBeQuiet: !w.AllBusy, Window: c.disk.windowSize(), IsPost: c.ID == w.Post}
	hello.TakesParts = !w.WholeCatalog
	hello.Resumed = c.responder.Resumable(w.now)
	if c.link.atCloudlet.send(c.responder.Hello(hello), true); hello.Resumed != nil {
		c.receive(c.link, hello.Resumed.Encode())
	}
}

func (c *cloudlet) receive(l *link, data []byte) {
	w := c.world
	got, err := c.responder.Receive(data)
	if got.Download != nil {
		var v *rounds.Vocabulary
		v, err = got.Download.Build()
		got.Receipt = c.responder.Install(got.Download, v)
	}
	if got.Results != nil && err == nil {
		kept, err := c.responder.Keep(got.Results, c.disk)
		for _, count := range kept.Counts {
			if w.Labelled != nil {
				w.Labelled(c.ID, count, w.now)
			}
			if count.Epoch > c.labelledIn {
				c.labelledIn, w.traffic(count.Epoch).Labelled = count.Epoch, w.now.Sub(w.settings.End(count.Epoch))
			}
		}
		if kept.Excerpt != nil {
			w.result.Excerpts[c.ID] = len(kept.Excerpt.Events)
		}
		w.traffic(w.settings.EpochOf(w.now) - 1).Results += len(data)
		w.fail(err)
		return
	}
	task := got.Task
	if w.fail(err); task == nil {
		l.atCloudlet.send(got.Receipt, false)
		return
	}
	request := len(task.Bare().Encode())
	w.traffic(task.Epoch).Requests += request
	w.traffic(task.Epoch).Catalog += len(data) - request

	c.disk.hearClock()
	w.fail(c.responder.TakeNotes(c.disk))
	if rewound := c.responder.Rewound(); rewound != nil {
		c.send(l, task, rewound, task.Urgent)
	}
	if task.Under.IsPart() {
		w.result.Parts++
	}
	c.answer(l, task)
}

// answer waits for the task's cut by the cloudlet's own clock.
func (c *cloudlet) answer(l *link, task *rounds.Task) {
	w := c.world
	if isUnaware := w.Standby && c.link == l && c.responder != nil; l.closed && !isUnaware || !c.responder.Current(task) {
		return
	}
	if task.IsLookup() {
		supply, err := c.responder.LookUp(task, c.disk)
		w.fail(err)
		c.send(l, task, supply, task.Urgent)
		return
	}
	due := task.Due(task.Rules.Settings)
	learnt := c.disk.until(task.Rules.Settings.LearnAt(task.Epoch)) <= 0
	if learnt && task.Counts() {
		c.disk.seal(task.Rules.Settings.LearnAt(task.Epoch))
		cuts := tally.EarlyCuts(task.Rules, task.Epoch, c.disk.cutAt)
		if task.At() == tally.Final && c.disk.until(due) <= 0 {
			c.disk.seal(due)
			cuts.Cut = c.disk.cutAt(due)
		}
		lacks, err := c.responder.TakeCensuses(task, cuts, c.disk)
		if w.fail(err); lacks != nil {
			c.send(l, task, lacks, task.Urgent)
			return
		}
	}
	if wait := c.disk.until(due); wait > 0 {
		if task.Prepares() && learnt {
			window := c.disk.window(task.Reader, tally.CutsOf(task.Rules, task.Epoch, c.disk.cutAt))
			if draft, urgent := c.responder.Prepare(task, window, c.member(), wait); draft != nil {
				c.send(l, task, draft, urgent)
			}
			if look, again := task.NextLook(wait); again {
				wait = look
			}
		}
		w.after(wait+time.Microsecond, func() { c.answer(l, task) })
		return
	}
	if wait := c.disk.until(due.Add(task.Turn(c.ID))); wait > 0 {
		w.after(wait+time.Microsecond, func() { c.answer(l, task) })
		return
	}
	if task.IsStanding() && l.atCloudlet.isOverdue() {
		w.after(100*time.Millisecond, func() { c.answer(l, task) })
		return
	}
	c.disk.seal(due)
	cuts := tally.CutsOf(task.Rules, task.Epoch, c.disk.cutAt)
	if task.At() == tally.Early {
		cuts.Cut = 0 // it has not happened yet
	} else if task.At() == tally.Late {
		cuts.Cut = c.disk.cutAt(due)
	} else if !c.disk.timeline.Placed(clock.StampOf(due)) {
		l.atCloudlet.send(c.responder.Refuse(task, ranking.Clock), task.Urgent)
		c.goOn(l, task)
		return
	}

	window := c.disk.window(task.Reader, cuts)
	if w.Garble != nil {
		w.Garble(c.ID, task, window)
	}
	answer := c.responder.Answer(task, window, tally.Stop(cuts, task.At()))
	c.send(l, task, answer, task.Urgent)
	c.responder.NoteSuccessor(w.Standby)
	c.copyToSuccessor(c.responder.Copy(task, answer, -c.disk.until(due)))
	c.goOn(l, task)
}

// goOn answers the task that follows a standing one.
func (c *cloudlet) goOn(l *link, task *rounds.Task) {
	if next := c.responder.Next(task, c.world.now); next != nil {
		c.disk.hearClock()
		c.answer(l, next)
	}
}

func (c *cloudlet) send(l *link, task *rounds.Task, data []byte, urgent bool) {
	traffic := c.world.traffic(task.Epoch)
	if traffic.Up[c.ID] += len(data); task.Sample != nil {
		traffic.Evidence += len(data)
	} else if task.Fetch != nil {
		traffic.Votes += len(data)
	} else {
		traffic.Sums += len(data)
	}
	l.atCloudlet.send(data, urgent)
}
