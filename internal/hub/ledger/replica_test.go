package ledger_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// A ledger that gets each command as JSON, and restarts at random, must end up
// like one that is called directly and never stops. In both, a published
// revision and the rules of a published epoch never change.
func TestReplicasAgree(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
			direct, replica := lt.Open(t, t.TempDir()), lt.Open(t, dir)
			fixed := map[string]string{}
			for i := range int64(50) {
				command, err := randomCommand(random, direct, 10+i/3)
				if replicaErr := replica.ApplyJSON(must(json.Marshal(command))); fmt.Sprint(err) != fmt.Sprint(replicaErr) {
					t.Fatalf("command %d: %v, but %v on the replica", i, err, replicaErr)
				}
				if random.IntN(4) == 0 {
					replica.Close()
					replica = lt.Open(t, dir)
				}
				if diff := cmp.Diff(summary(direct), summary(replica)); diff != "" {
					t.Fatalf("after command %d: %s", i, diff)
				}
				for name, now := range history(replica) {
					if was, ok := fixed[name]; ok && was != now {
						t.Fatalf("command %d changed %s from %s to %s", i, name, was, now)
					}
					fixed[name] = now
				}
			}
			if diff := cmp.Diff(history(direct), fixed); diff != "" || len(fixed) < 10 {
				t.Errorf("%d things were fixed: %s", len(fixed), diff)
			}
		})
	}
}

type object = map[string]any

// randomCommand calls l, and returns the same call as a command.
func randomCommand(random *rand.Rand, l *ledger.Ledger, now int64) (object, error) {
	epoch := now - random.Int64N(4)
	at := lt.During(epoch + 1)
	switch random.IntN(8) {
	case 0, 1:
		r := []rules.Ruling{
			rename(fmt.Sprint("título ", random.IntN(2))),
			{By: "ops", Action: rules.Mute, Reporter: fmt.Sprint(random.IntN(3)), Events: []string{}},
			{By: "ops", Action: rules.Undo, Undoes: 1 + random.Uint64N(4)},
		}[random.IntN(3)]
		key := []string{"", "", "a", "b"}[random.IntN(4)]
		_, _, err := l.Rule(r, key, at)
		r.At = at
		return object{"rule": object{"ruling": r, "key": key, "if": object{}}}, err
	case 2:
		places := []rules.Place{{Name: "Peñón", At: geo.FromDegrees(29, -89)}}[:random.IntN(2)]
		change := ledger.RulesChange{By: "ops", At: at, Places: &places}
		_, err := l.SetRules(change)
		return object{"set_rules": change}, err
	case 3:
		loss := ledger.Loss{Cloudlet: "p0", By: "ops", At: at}
		_, err := l.AcceptLoss(loss)
		return object{"accept_loss": loss}, err
	}
	e := lt.Partial(lt.Next(l, epoch, []string{"a", "b", "c"}[:random.IntN(4)]...), random.IntN(2))
	for i := range random.IntN(3) {
		e.Ranking.Changes = append(e.Ranking.Changes, ranking.Change{Seq: uint64(len(l.Changes(0)) + 1 + i), Epoch: epoch, Type: ranking.Rules})
	}
	e.Step.Rules = l.Version(e.Rules)
	return object{"publish": object{"step": e.Step, "ranking": e.Ranking, "state": e.State, "marks": e.Marks}}, l.Commit(e)
}

func summary(l *ledger.Ledger) string {
	index, state, r := l.Head()
	newest, _ := l.NewestRules()
	lastRanking, _ := l.LastRanking("E-2")
	return string(must(json.MarshalIndent([]any{
		index, state, l.Version(r), l.Version(newest), l.Latest(), lastRanking, l.Epochs(0), l.Changes(0), l.Marks(), l.Losses(),
	}, "", " ")))
}

// history returns everything that must never change, by name.
func history(l *ledger.Ledger) map[string]string {
	all := map[string]string{}
	for _, s := range must(l.Steps()).Steps {
		all[fmt.Sprint("step ", s.Index)] = string(must(json.Marshal([]any{s, must(l.Revision(s.Epoch, s.Revision))})))
		all[fmt.Sprint("the rules of epoch ", s.Epoch)] = l.Version(l.RulesFor(s.Epoch))
	}
	return all
}
