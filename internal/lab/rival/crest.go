package rival

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/rounds/memledger"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// recorder runs the product's own coordinator and responders over perfect links,
// and writes down what they say.
type recorder struct {
	*trial
	now        time.Time
	hub        *rounds.Coordinator
	ledger     *memledger.Ledger
	responders []*rounds.Responder
	// standing has the task with which each quiet cloudlet goes on unasked, and nil for a busy one.
	standing []*rounds.Task
	index    map[string]int
	scripts  []script
	// idleTurns counts the turns at this instant in which the hub sent nothing. It may have asked its stand-ins.
	idleTurns int
}

const mostIdleTurns = 1000

func playCrest(t *trial) ([]script, error) {
	r := &recorder{trial: t, now: t.settings.End(t.epochs[0].Ranking.Epoch - 1), standing: make([]*rounds.Task, len(t.logs)), index: map[string]int{}, scripts: []script{{}}}
	err := r.connect()
	defer r.hub.Close()
	for err == nil && len(r.scripts) <= len(t.epochs) {
		err = r.turn()
	}
	return r.scripts[:len(r.scripts)-1], err
}

func (r *recorder) connect() (err error) {
	r.ledger = memledger.New(r.Rules)
	config := rounds.Config{Ledger: r.ledger}
	for i, l := range r.logs {
		r.index[l.ID] = i
		config.Fleet = append(config.Fleet, rounds.Member{ID: l.ID, Kbps: l.Kbps, Budget: l.uplink.BudgetBytes})
	}
	r.hub = rounds.NewCoordinator(config, r.now)

	library := rounds.NewLibrary()
	r.responders, err = each(len(r.logs), func(i int) (*rounds.Responder, error) {
		return rounds.NewResponder(r.logs[i].ID, library, r.Rules, rounds.Sets{}, nil), nil
	})
	for i := 0; err == nil && i < len(r.logs); i++ {
		err = r.hub.Receive(r.logs[i].ID, r.responders[i].Hello(message.Hello{Log: 1, CanBeQuiet: true}), r.now)
	}
	return err
}

// turn publishes a ranking, or plays a round, or waits.
func (r *recorder) turn() error {
	e, s := r.epochs[len(r.scripts)-1], &r.scripts[len(r.scripts)-1]
	proposal, err := r.hub.Advance(r.now)
	if err != nil {
		return err
	}
	if proposal != nil {
		r.ledger.Commit(&proposal.Step, proposal.State, &proposal.Ranking, proposal.Snapshot, proposal.Marks)
		if r.hub.Committed(proposal); proposal.Step.Type == ranking.Learn {
			return nil
		}
		s.pulled = proposal.Effort.Pulled
		r.scripts = append(r.scripts, script{})
		// What the hub says on publishing opens the next epoch's script.
		next := &r.scripts[len(r.scripts)-1]
		return cmp.Or(e.checkRanking(proposal.Ranking, proposal.Districts), r.playRound(e, next, r.hub.Outbox(r.now), r.settings.Epoch()))
	}
	if questions := r.hub.Outbox(r.now); len(questions) > 0 {
		return r.playRound(e, s, questions, 0)
	}
	wake, affirms := r.hub.Wake(), false
	for _, task := range r.standing {
		if task != nil && (wake.IsZero() || !task.Due(r.settings).After(wake)) {
			wake, affirms = task.Due(r.settings), true
		}
	}
	if affirms {
		r.now, r.idleTurns = later(r.now, wake), 0
		return r.playRound(e, s, nil, 0)
	}
	if wake.After(r.now) {
		r.now, r.idleTurns = wake, 0
	} else if r.idleTurns++; r.idleTurns > mostIdleTurns {
		return errors.New("the hub neither asks nor publishes")
	}
	return nil
}

// answer is a cloudlet's part in a round.
type answer struct {
	request parcel
	// replies are in the order of their sending.
	replies  []reply
	learning int
}

type reply struct {
	data   []byte
	sent   time.Time
	urgent bool
}

// playRound adds a round about e to the script of an epoch that ends so much later.
// It has the answers to the hub's messages, and all that quiet cloudlets send until the last of those.
func (r *recorder) playRound(e *epoch, s *script, messages []rounds.Message, endsLater time.Duration) error {
	inboxes := make([][]rounds.Message, len(r.logs))
	for _, m := range messages {
		inboxes[r.index[m.To]] = append(inboxes[r.index[m.To]], m)
	}
	answers, err := each(len(r.logs), func(i int) (a answer, err error) {
		for n := 0; n < len(inboxes[i]) && err == nil; n++ {
			err = r.receive(e, i, inboxes[i][n], &a)
		}
		return a, err
	})
	if err != nil {
		return err
	}
	ends, played := r.now, make(round, len(r.logs))
	for _, a := range answers {
		if len(a.replies) > 0 {
			ends = later(ends, a.replies[len(a.replies)-1].sent)
		}
	}
	for i, a := range answers {
		for r.standing[i] != nil && !r.standing[i].Due(r.settings).After(ends) {
			r.answer(e, i, r.standing[i], &a)
		}
		played[i].request, s.learning = a.request, s.learning+a.learning
		for _, m := range a.replies {
			played[i].replies = append(played[i].replies, parcel{bytes: len(m.data), ahead: e.Ranking.EndsAt.Sub(m.sent) + endsLater, urgent: m.urgent})
			if err := r.hub.Receive(r.logs[i].ID, m.data, ends); err != nil {
				return err
			}
		}
	}
	if r.now = ends; slices.ContainsFunc(played, func(x exchange) bool { return x.bytes() > 0 }) {
		s.rounds = append(s.rounds, played)
	}
	return nil
}

// receive gives a cloudlet one of the hub's messages.
func (r *recorder) receive(e *epoch, i int, m rounds.Message, a *answer) error {
	a.request = parcel{bytes: a.request.bytes + len(m.Data), urgent: a.request.urgent || m.Urgent}
	responder, log := r.responders[i], wholeLog{log: r.logs[i], window: e.Windows[i]}
	got, err := responder.Receive(m.Data)
	if err != nil {
		return err
	}
	if got.Results != nil {
		if _, err = responder.Keep(got.Results, log); got.Results.Restart {
			r.standing[i] = nil
		}
		a.learning += len(m.Data)
		return err
	}
	task := got.Task
	a.learning += len(m.Data) - len(task.Bare().Encode())
	switch err := responder.TakeNotes(log); {
	case err != nil:
		return err
	case task.IsLookup():
		supply, err := responder.LookUp(task, log)
		a.replies = append(a.replies, reply{supply, r.now, task.Urgent})
		return err
	case task.IsStanding():
		r.standing[i] = task
	case task.Epoch != e.Ranking.Epoch:
		return fmt.Errorf("the hub asks about epoch %d during epoch %d, which a script cannot hold", task.Epoch, e.Ranking.Epoch)
	default:
		r.answer(e, i, task, a)
	}
	return nil
}

// answer adds a task's drafts, and then its answer.
func (r *recorder) answer(e *epoch, i int, task *rounds.Task, a *answer) {
	window, due, l := *e.Windows[i], task.Due(r.settings), r.logs[i]
	if task.At() == tally.Early {
		window.Cuts.Cut = 0 // it has not happened yet
	} else if task.At() == tally.Late {
		window.Cuts.Cut = l.cutAt(due)
	}
	for left := due.Sub(r.readyFor(task)); task.Prepares() && left > 0; {
		soFar := window
		soFar.Cuts.Cut = l.cutAt(due.Add(-left))
		if draft, urgent := r.responders[i].Prepare(task, &soFar, rounds.Member{Kbps: l.Kbps, Budget: l.uplink.BudgetBytes}, left); draft != nil {
			a.replies = append(a.replies, reply{draft, due.Add(-left), urgent})
		}
		wait, again := task.NextLook(left)
		if left -= wait; !again {
			break
		}
	}
	data := r.responders[i].Answer(task, &window, window.Cuts.Cut)
	if a.replies = append(a.replies, reply{data, due, task.Urgent}); task.Sample != nil {
		a.learning += len(data)
	}
	if task == r.standing[i] {
		r.standing[i] = r.responders[i].Next(task, due)
	}
}

// readyFor returns when a cloudlet can begin on a task. A standing one's may lie in the past, since the recorder plays that only when it is due.
func (r *recorder) readyFor(task *rounds.Task) time.Time {
	if task.IsStanding() {
		return r.settings.LearnAt(task.Epoch)
	}
	return r.now
}

// wholeLog is as much of a rounds.Log as a trial without rulings needs. Its window has all of the log's votes.
type wholeLog struct {
	rounds.Log
	log    *log
	window *tally.Window
}

func (wholeLog) Holds(message.Check) (bool, error) { return true, nil }

func (wholeLog) KeepBook(*tally.Book, uint64) {}

func (l wholeLog) CutAt(t time.Time) (uint64, error) { return l.log.cutAt(t), nil }

func (l wholeLog) Window(_ *rounds.Task, _ *tally.Reader, cuts ranking.Cuts) (*tally.Window, error) {
	return &tally.Window{Site: l.window.Site, Cuts: cuts, Votes: l.window.Votes}, nil
}
