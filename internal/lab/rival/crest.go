package rival

import (
	"cmp"
	"errors"
	"fmt"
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
	index      map[string]int
	scripts    []script
}

func playCrest(t *trial) ([]script, error) {
	r := &recorder{trial: t, now: t.settings.End(t.epochs[0].Ranking.Epoch - 1), index: map[string]int{}, scripts: []script{{}}}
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
		err = r.hub.Receive(r.logs[i].ID, r.responders[i].Hello(message.Hello{Log: 1}), r.now)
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
	wake := r.hub.Wake()
	if !wake.After(r.now) {
		return errors.New("the hub neither asks nor publishes")
	}
	r.now = wake
	return nil
}

// answer is a cloudlet's reply to a question.
type answer struct {
	// replies are its drafts, and then itself.
	replies  []reply
	learning int
}

type reply struct {
	data   []byte
	sent   time.Time
	urgent bool
}

// playRound adds a round about e to the script of an epoch that ends so much later.
func (r *recorder) playRound(e *epoch, s *script, questions []rounds.Message, endsLater time.Duration) error {
	if len(questions) == 0 {
		return nil
	}
	answers, err := each(len(questions), func(n int) (answer, error) { return r.answer(e, questions[n]) })
	if err != nil {
		return err
	}
	played := make(round, len(r.logs))
	for n, a := range answers {
		q := questions[n]
		x := &played[r.index[q.To]]
		x.request, s.learning = parcel{bytes: len(q.Data), urgent: q.Urgent}, s.learning+a.learning
		for _, m := range a.replies {
			x.replies = append(x.replies, parcel{bytes: len(m.data), ahead: e.Ranking.EndsAt.Sub(m.sent) + endsLater, urgent: m.urgent})
			r.now = later(r.now, m.sent)
			if err := r.hub.Receive(q.To, m.data, r.now); err != nil {
				return err
			}
		}
	}
	s.rounds = append(s.rounds, played)
	return nil
}

func (r *recorder) answer(e *epoch, q rounds.Message) (answer, error) {
	i := r.index[q.To]
	got, err := r.responders[i].Receive(q.Data)
	if err != nil {
		return answer{}, err
	}
	task := got.Task
	if task.Epoch != e.Ranking.Epoch {
		return answer{}, fmt.Errorf("the hub asks about epoch %d during epoch %d, which a script cannot hold", task.Epoch, e.Ranking.Epoch)
	}
	if err := r.responders[i].TakeNotes(pastWindows{trial: r.trial, cloudlet: i}); err != nil {
		return answer{}, err
	}
	window := *e.Windows[i]
	if task.At() == tally.Early {
		window.Cuts.Cut = 0 // it has not happened yet
	}
	a, due, l := answer{}, task.Due(r.settings), r.logs[i]
	if task.At() == tally.Late {
		window.Cuts.Cut = l.cutAt(due)
	}
	for left := due.Sub(r.now); task.Sums != nil && left > 0; {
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
	a.replies = append(a.replies, reply{data, due, task.Urgent})

	bare := task.Bare()
	if a.learning = len(q.Data) - len(bare.Encode()); task.Sample != nil {
		a.learning += len(data)
	}
	return a, nil
}

// pastWindows is as much of a rounds.Log as a trial without rulings needs.
type pastWindows struct {
	rounds.Log
	trial    *trial
	cloudlet int
}

func (pastWindows) Holds(message.Check) (bool, error) { return true, nil }

func (pastWindows) KeepBook(*tally.Book, uint64) {}

func (w pastWindows) Window(near *rounds.Task, _ *tally.Reader, _ ranking.Cuts) (*tally.Window, error) {
	epochs := w.trial.epochs
	return epochs[near.Epoch-epochs[0].Ranking.Epoch].Windows[w.cloudlet], nil
}
