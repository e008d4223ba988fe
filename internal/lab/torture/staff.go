package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/cluster"
)

// staffed has staff work at a node during a fault, and for a moment after it.
func staffed(p part, inflict inflicter) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		s := &staff{rig: g, node: g.process(p, b.node), token: g.cluster.Token, dice: rand.New(rand.NewPCG(b.dice.Uint64(), 0))}
		if p != hub {
			s.token = g.stations[b.node].token()
		}
		working, stop := context.WithCancel(ctx)
		var done sync.WaitGroup
		done.Go(func() { s.work(working) })
		done.Go(func() { s.quarrel(working) })
		err := inflict(g, ctx, b)
		sleep.For(ctx, time.Second)
		stop()
		done.Wait()
		return err
	}
}

type staff struct {
	*rig
	node  *cluster.Process
	token string
	dice  *rand.Rand
}

// branch is some rankings of one node, with its steps as they were afterwards.
type branch struct {
	steps, reports []byte
	exported       time.Time
	// rankings gives each one's index in the record.
	rankings map[history.Edition]int
}

// ask reports whether the node has answered by itself.
func (s *staff) ask(ctx context.Context, method, path string, body, into any) bool {
	data, _ := json.Marshal(body) // It holds only plain values.
	response, answer, err := s.roundTrip(ctx, method, s.node.URL+"/v1/local"+path, bearer(s.token), bytes.NewReader(data))
	return err == nil && response.StatusCode == http.StatusOK && response.Header.Get("Crest-Provisional") == "true" && json.Unmarshal(answer, into) == nil
}

func (s *staff) work(ctx context.Context) {
	branches := map[string]*branch{}
	for sleep.For(ctx, s.sweepEvery()/2) {
		var page callsPage
		if s.ask(ctx, http.MethodGet, "/calls?state=all&limit=50", nil, &page) && len(page.Calls) > 0 {
			state := []string{"open", "acknowledged", "closed"}[s.dice.IntN(3)]
			words := fmt.Sprintf("%s at %s, %x", state, s.node.ID, s.dice.Uint64())
			if s.ask(ctx, http.MethodPost, "/calls/"+page.Calls[s.dice.IntN(len(page.Calls))].ID, map[string]string{"state": state, "by": author, "note": words}, new(any)) {
				note(s.run, &s.record.DecisionsApart, history.DecisionApart{Node: s.node.ID, Note: words, At: time.Now()})
			}
		}
		s.readRanking(ctx, branches)
	}
	for _, b := range branches {
		s.export(b)
		note(s.run, &s.branches, b)
	}
}

// quarrel keeps old, quiet calls open, and has a commander close each a moment later.
func (s *staff) quarrel(ctx context.Context) {
	for sleep.For(ctx, 2*s.sweepEvery()) {
		var page callsPage
		s.ask(ctx, http.MethodGet, "/calls?order=oldest&limit=200", nil, &page)
		// A fault of a hub holds the lock already, so waiting for it behind a restore would never end.
		if i := slices.IndexFunc(page.Calls, func(row callRow) bool { return row.Version == 1 }); i >= 0 && s.decisions.TryRLock() {
			s.quarrelOver(ctx, page.Calls[i].ID)
			s.decisions.RUnlock()
		}
	}
}

func (s *staff) quarrelOver(ctx context.Context, id string) {
	tag := fmt.Sprintf("%s, against %s at %d", id, s.node.ID, time.Now().UnixNano())
	q := history.Quarrel{Reopening: "open " + tag, Closing: "closed " + tag}
	if !s.ask(ctx, http.MethodPost, "/calls/"+id, map[string]string{"state": "open", "by": author, "note": q.Reopening}, new(any)) {
		return
	}
	note(s.run, &s.record.DecisionsApart, history.DecisionApart{Node: s.node.ID, Note: q.Reopening, At: time.Now(), Call: id})
	var row callRow
	if !s.post(ctx, "/v1/calls/"+id, q.Closing, map[string]string{"state": "closed", "by": author, "note": q.Closing}, &row) {
		return
	}
	for _, past := range row.History {
		q.Seen = append(q.Seen, past.Decision.Note)
	}
	if !slices.Contains(q.Seen, q.Reopening) {
		note(s.run, &s.record.Quarrels, q)
	}
}

// readRanking keeps a ranking only if the same steps began before and after it, since the node may begin again at any time.
func (s *staff) readRanking(ctx context.Context, branches map[string]*branch) {
	firstStep := func() (first string, all json.RawMessage) {
		var list struct{ Steps []json.RawMessage }
		if s.ask(ctx, http.MethodGet, "/steps", nil, &all) && json.Unmarshal(all, &list) == nil && len(list.Steps) > 0 {
			first = string(list.Steps[0])
		}
		return first, all
	}
	before, _ := firstStep()
	shown := history.Provisional{Node: s.node.ID}
	if before == "" || !s.ask(ctx, http.MethodGet, "/ranking", nil, &shown) {
		return
	}
	after, steps := firstStep()
	if after != before {
		return
	}
	if branches[before] == nil {
		branches[before] = &branch{rankings: map[history.Edition]int{}}
	}
	b := branches[before]
	b.steps = steps
	list := b.list()
	for _, step := range list.Steps {
		if step.Edition == shown.Edition {
			shown.Step = list.withRules(step)
		}
	}
	if _, read := b.rankings[shown.Edition]; !read {
		s.mu.Lock()
		defer s.mu.Unlock()
		b.rankings[shown.Edition], s.record.Provisionals = len(s.record.Provisionals), append(s.record.Provisionals, shown)
	}
}

func (b *branch) list() (list stepList) {
	_ = json.Unmarshal(b.steps, &list) // Then it cannot be recomputed, which the judge objects to.
	return list
}

// counted returns the cloudlets that the branch's steps count, and the first of their epochs.
func (b *branch) counted() (cloudlets map[string]bool, first int64) {
	cloudlets, first = map[string]bool{}, math.MaxInt64
	for _, step := range b.list().Steps {
		for _, p := range step.Producers {
			cloudlets[p.ID], first = true, min(first, step.Epoch)
		}
	}
	return cloudlets, first
}

// export takes the branch's reports at once, since a later fault may empty a disk.
func (s *staff) export(b *branch) {
	ctx, cancel := context.WithTimeout(context.Background(), s.patience()/2)
	defer cancel()
	cloudlets, _ := b.counted()
	for id := range cloudlets {
		exported, err := exec.CommandContext(ctx, s.crest, "export", id, "--dir", s.dir).Output()
		// Another fault may have it down. If it stays so, a ranking that counts it differs.
		for err != nil && sleep.For(ctx, retryWait) {
			exported, err = exec.CommandContext(ctx, s.crest, "export", id, "--dir", s.dir).Output()
		}
		b.reports = append(b.reports, exported...)
	}
	b.exported = time.Now()
}

// logIsGone reports whether a cloudlet lost its disk, or had a clone, between the branch's first step and the export.
func (g *rig) logIsGone(b *branch) bool {
	cloudlets, first := b.counted()
	return slices.ContainsFunc(g.record.Faults, func(f history.Fault) bool {
		meanwhile := f.From.Before(b.exported) && first <= f.To.UnixMilli()/g.record.Settings.EpochMs
		return meanwhile && (f.LosesDisk || f.Kind == history.CloneFault) && cloudlets[f.Nodes[0]]
	})
}

// recomputeProvisional records each ranking that staff have read, with that of `crest rank`.
func (g *rig) recomputeProvisional(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*g.patience())
	defer cancel()
	reports, steps := filepath.Join(g.dir, "exports.jsonl"), filepath.Join(g.dir, "local-steps.json")
	for _, b := range g.branches {
		var said bytes.Buffer
		rank := exec.CommandContext(ctx, g.crest, "rank", reports, "--steps", steps)
		rank.Stderr = &said
		err := errors.Join(os.WriteFile(reports, b.reports, 0o600), os.WriteFile(steps, b.steps, 0o600))
		out, failure := rank.Output()
		central := map[history.Edition]*history.Ranking{}
		for line := range bytes.Lines(out) {
			if r := new(history.Ranking); json.Unmarshal(line, r) == nil && r.District == "" {
				central[r.Edition] = r
			}
		}
		for _, i := range b.rankings {
			shown := &g.record.Provisionals[i]
			shown.LogIsGone = g.logIsGone(b)
			if shown.Central = central[shown.Edition]; shown.Central == nil {
				shown.Failure = fmt.Sprint(errors.Join(err, failure), " ", &said)
			}
		}
	}
}
