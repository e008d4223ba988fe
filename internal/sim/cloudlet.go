package sim

import (
	"fmt"
	"sort"
	"time"

	"crest/internal/entries"
	"crest/internal/fleet"
	"crest/internal/ranking"
	"crest/internal/rounds"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

// cloudlet is a rounds.Responder over a log in memory.
type cloudlet struct {
	fleet.Producer
	world     *world
	log       log
	responder *rounds.Responder
	// crashed makes it forget all but its log before it dials again.
	crashed bool

	link *link
	// Until these times it exchanges no messages, or only at 20 kbps.
	silentUntil, slowUntil time.Time
}

// plan schedules a fault. A cut link and a paused process look alike from the hub.
func (c *cloudlet) plan(fault workload.Fault) {
	w := c.world
	end := w.now.Add(fault.At() + fault.For())
	w.calmFrom = later(w.calmFrom, end)
	w.after(fault.At(), func() {
		if fault.Fault == workload.Slow {
			c.slowUntil = later(c.slowUntil, end)
			return
		}
		if c.silentUntil = later(c.silentUntil, end); fault.Fault == workload.Kill {
			c.link.close()
			c.crashed = true
		}
	})
}

// log is a cloudlet's reports, whose seqs count from 1.
type log struct {
	id      string
	reports []*workload.Line
	reader  *tally.Reader
	votes   []tally.Vote
}

func (l *log) cutAt(t time.Time) uint64 {
	return uint64(sort.Search(len(l.reports), func(i int) bool { return !l.reports[i].Received.Before(t) }))
}

func (l *log) window(reader *tally.Reader, cuts ranking.Cuts) *tally.Window {
	site := reader.Rules.Site(l.id)
	if reader != l.reader {
		l.reader, l.votes = reader, nil
		for i, line := range l.reports {
			if vote, counts := reader.Vote(l.id, site, uint64(i+1), &line.Report); counts {
				l.votes = append(l.votes, vote)
			}
		}
	}
	return &tally.Window{Site: site, Cuts: cuts, Votes: l.votes}
}

func (w *world) addCloudlets() error {
	w.cloudlets = map[string]*cloudlet{}
	for _, p := range w.Fleet.Producers {
		w.cloudlets[p.ID] = &cloudlet{Producer: p, world: w, log: log{id: p.ID}, crashed: true}
	}
	for i := range w.Reports {
		c := w.cloudlets[w.Reports[i].Producer]
		if c == nil {
			return fmt.Errorf("a report is from %s, which is not in the fleet", w.Reports[i].Producer)
		}
		c.log.reports = append(c.log.reports, &w.Reports[i])
	}
	for _, fault := range w.Faults {
		if w.cloudlets[fault.Producer] == nil {
			return fmt.Errorf("a fault is at %s, which is not in the fleet", fault.Producer)
		}
	}
	return nil
}

func (c *cloudlet) dial() {
	w := c.world
	if w.hub.coordinator == nil || w.now.Before(c.silentUntil) {
		w.after(w.upTo(longestFault/4), c.dial)
		return
	}
	if c.crashed {
		var err error
		if c.responder, err = rounds.NewResponder(c.ID, entries.Set(w.Rules.Entries()), nil); err != nil {
			w.fail(err)
			return
		}
		c.crashed = false
	}
	c.link = &link{cloudlet: c}
	w.hub.linkOpened(c.link)
	c.send(c.link, c.responder.Hello(1))
}

func (c *cloudlet) send(l *link, data []byte) {
	l.carry(&l.up, len(data), func() { c.world.hub.receive(l, data) })
}

func (c *cloudlet) receive(l *link, data []byte) {
	w := c.world
	task, err := c.responder.Receive(data)
	if err != nil {
		w.fail(err)
		return
	}
	bare := *task.Question
	bare.Rules, bare.Scheme = nil, nil
	request := len(bare.Encode())
	w.traffic(task.Epoch).Requests += request
	w.traffic(task.Epoch).Catalog += len(data) - request

	due := w.settings.End(task.Epoch)
	if task.At() == tally.Early {
		due = w.settings.LearnAt(task.Epoch)
	}
	w.at(due, func() {
		if !l.closed && c.responder.Current(task) {
			c.answer(l, task)
		}
	})
}

func (c *cloudlet) answer(l *link, task *rounds.Task) {
	cuts := tally.CutsOf(c.world.settings, task.Epoch, c.log.cutAt)
	if task.At() == tally.Early {
		cuts.Cut = 0 // it has not happened yet
	}
	data := c.responder.Answer(task, c.log.window(task.Reader, cuts), cuts.Cut)
	traffic := c.world.traffic(task.Epoch)
	if traffic.Up[c.ID] += len(data); task.Sample != nil {
		traffic.Evidence += len(data)
	} else {
		traffic.Sums += len(data)
	}
	c.send(l, data)
}
