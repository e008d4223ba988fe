package swarm

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/entries"
	"crest/internal/base/sleep"
	"crest/internal/link"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// cloudlet knows its reports in advance. So it makes each answer ahead of the cut, and leaves the cores to the hubs then.
type cloudlet struct {
	id       string
	received []time.Time
	votes    []tally.Vote
	down     atomic.Bool
	settings rules.Settings
	dials    uint32

	mu        sync.Mutex
	responder *rounds.Responder
}

func (c *cloudlet) run(ctx context.Context, dialer *link.Dialer) {
	for {
		conn, err := dialer.Dial(ctx)
		if err != nil {
			return
		}
		c.converse(ctx, conn)
	}
}

func (c *cloudlet) converse(ctx context.Context, conn *link.Conn) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	now := time.Now()
	window := must(c.CutAt(now)) - must(c.CutAt(rounds.WindowStart(c.settings, now)))
	c.dials++
	hello := message.Hello{Log: 1, Instance: 1, Link: c.dials, CanBeQuiet: !*allBusy, TakesParts: true, Window: window, Resumed: c.responder.Resumable(now)}
	err := conn.SendUrgent(c.responder.Hello(hello))
	for err == nil {
		var data []byte
		if hello.Resumed != nil {
			data, hello.Resumed = hello.Resumed.Encode(), nil
		} else if data, err = conn.Receive(ctx); err != nil {
			return
		}
		if task := c.receive(conn, data); task != nil {
			tasks.Go(func() {
				for task != nil {
					task = c.answer(ctx, conn, task)
				}
			})
		}
	}
}

// receive returns the task in a message, if that waits for a cut.
func (c *cloudlet) receive(conn *link.Conn, data []byte) *rounds.Task {
	c.mu.Lock()
	defer c.mu.Unlock()
	got := must(c.responder.Receive(data))
	if got.Results != nil {
		must(c.responder.Keep(got.Results, c))
		return nil
	}
	must(0, c.responder.TakeNotes(c))
	if rewound := c.responder.Rewound(); rewound != nil {
		send(conn, got.Task, rewound)
	}
	if !got.Task.IsLookup() {
		return got.Task
	}
	send(conn, got.Task, must(c.responder.LookUp(got.Task, c)))
	return nil
}

func send(conn *link.Conn, task *rounds.Task, answer []byte) {
	if task.Urgent {
		_ = conn.SendUrgent(answer)
	} else {
		_ = conn.Send(answer)
	}
}

// answer returns the task that follows, if any.
func (c *cloudlet) answer(ctx context.Context, conn *link.Conn, task *rounds.Task) *rounds.Task {
	const ahead = 2 * time.Second
	due := task.Due(task.Rules.Settings)
	if !sleep.Until(ctx, due.Add(-rand.N(ahead)-ahead/4)) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.responder.Current(task) {
		return nil
	}
	cuts := tally.CutsOf(task.Rules, task.Epoch, func(t time.Time) uint64 { return must(c.CutAt(t)) })
	if task.At() == tally.Early {
		cuts.Cut = 0
	} else if task.At() == tally.Late {
		cuts.Cut = must(c.CutAt(due))
	}
	answer := c.responder.Answer(task, must(c.Window(task, task.Reader, cuts)), cuts.Cut)
	sleep.Until(ctx, due)
	copied := c.responder.Copy(task, answer, time.Since(due))
	if copied != nil {
		conn.Stagger()
	}
	send(conn, task, answer)
	if copied != nil {
		conn.RepeatIfLate()
		conn.CopyToSuccessor(copied, task.Fetch != nil)
		c.responder.NoteSuccessor(conn.HasSuccessor())
	}
	return c.responder.Next(task, time.Now())
}

// The rest makes a cloudlet a rounds.Log that loses nothing, in a run without rulings.

func (c *cloudlet) CutAt(t time.Time) (uint64, error) {
	before, _ := slices.BinarySearchFunc(c.received, t, time.Time.Compare)
	return uint64(before), nil
}

func (c *cloudlet) Window(_ *rounds.Task, reader *tally.Reader, cuts ranking.Cuts) (*tally.Window, error) {
	return &tally.Window{Site: reader.Rules.Site(c.id), Cuts: cuts, Votes: c.votes}, nil
}

func (*cloudlet) Holds(message.Check) (bool, error)        { return true, nil }
func (*cloudlet) Census(entries.Digest) *tally.Census      { return nil }
func (*cloudlet) KeepCensus(entries.Digest, *tally.Census) {}
func (*cloudlet) KeepBook(*tally.Book, uint64)             {}
