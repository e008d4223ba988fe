package hubs

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/access"
	"crest/internal/model/config"
)

// operator gives the hubs' commands at random. Its model is the hubs that should vote, and what was confirmed.
type operator struct {
	*rig
	random  *rand.Rand
	voting  []int
	decided []string
	pleas   atomic.Int64
}

// Each command is first killed part way, and then given again. The rig fails the test if two leaders publish one revision.
func TestInterruptedCommandsLoseNothingAndGiveNoSecondLeader(t *testing.T) {
	t.Parallel()
	first, _ := strconv.ParseUint(os.Getenv("CREST_COMMANDS_SEED"), 10, 64)
	for seed := first; seed < first+3; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := &operator{random: rand.New(rand.NewPCG(seed, 0))}
			o.rig = start(t, buildSettable(t), 1+2*o.random.IntN(2))
			o.voting = o.all()
			o.letCloudletsFollow()
			o.await(0, complete)
			ctx, stop := context.WithCancel(t.Context())
			var load sync.WaitGroup
			defer load.Wait()
			defer stop()
			load.Go(func() { o.keepPleading(ctx) })
			steps := []func(){o.add, o.add, o.remove, o.recoverOne, o.restoreAll, o.loseMachine, o.restoreInOutage}
			for _, i := range o.random.Perm(len(steps)) {
				t.Logf("step %d, with hubs %v", i, o.voting)
				o.decide()
				steps[i]()
				o.check()
			}
		})
	}
}

func (o *operator) keepPleading(ctx context.Context) {
	for sleep.For(ctx, 500*time.Millisecond) {
		n := o.pleas.Load()
		body := fmt.Sprintf(`{"id": "c%d", "reporter": "c%[1]d", "text": "We are trapped in the attic at %d Oak Street"}`, n, n+1)
		if code, _ := o.atCloudlet(ctx, int(n%2), http.MethodPost, "/v1/reports", body); code == http.StatusCreated || code == http.StatusOK {
			o.pleas.Add(1)
		}
	}
}

func (o *operator) pick() int { return o.voting[o.random.IntN(len(o.voting))] }

func (o *operator) decide() {
	name := fmt.Sprint("decision ", len(o.decided))
	o.until("a decision is taken", func(ctx context.Context) bool {
		_, _ = o.crest("token", "create", name)
		return o.hasDecisions(ctx, o.voting[0], name)
	})
	o.decided = append(o.decided, name)
}

func (o *operator) hasDecisions(ctx context.Context, hub int, names ...string) bool {
	tokens, err := o.clients[hub].Tokens(ctx)
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		return !slices.ContainsFunc(tokens, func(t access.Token) bool { return t.Name == name })
	})
}

func (o *operator) check() {
	var want []string
	for _, hub := range o.voting {
		want = append(want, o.layout.Hubs[hub].ID)
	}
	pleas := o.pleas.Load()
	for _, hub := range o.voting {
		o.until(fmt.Sprintf("hub %d has the hubs %v, every decision and %d calls", hub, want, pleas), func(ctx context.Context) bool {
			var page struct{ Counts struct{ Calls int64 } }
			text, _ := o.clients[hub].Get(ctx, "/v1/calls?limit=1")
			roster, err := o.clients[hub].Hubs(ctx)
			hasHubs := err == nil && len(roster.Hubs) == len(want) && slices.Equal(roster.In(config.Voting), want)
			hasCalls := json.Unmarshal(text, &page) == nil && page.Counts.Calls >= pleas && page.Counts.Calls <= o.pleas.Load()+1
			return hasHubs && hasCalls && o.hasDecisions(ctx, hub, o.decided...)
		})
	}
	newest := o.await(o.voting[0], complete)
	for hub, c := range o.clients {
		if _, err := c.Latest(o.Context()); !slices.Contains(o.voting, hub) && err == nil {
			o.Errorf("hub %d is out, and serves", hub)
		} else if same, err := c.Revision(o.Context(), newest.Epoch, newest.Revision); err == nil {
			o.must(o.note(same))
		}
	}
}

// interrupt kills a command at some moment of the time that it may take.
func (o *operator) interrupt(within time.Duration, args ...string) {
	ctx, cancel := context.WithTimeout(o.Context(), time.Duration(o.random.Int64N(int64(within))))
	defer cancel()
	_ = exec.CommandContext(ctx, o.program, append(args, "--dir", o.layout.Dir)...).Run()
}

func (o *operator) insist(args ...string) {
	o.Helper()
	var said string
	defer func() {
		if o.Failed() {
			o.Log(said)
		}
	}()
	o.until(fmt.Sprint("crest ", args, " succeeds"), func(context.Context) bool {
		out, err := o.crest(args...)
		said = out
		return err == nil
	})
}

const commandTime = 200 * time.Millisecond

func (o *operator) add() {
	o.interrupt(commandTime, "hubs", "add")
	o.insist("hubs", "add")
	added := o.startAdded()
	o.voting = append(o.voting, added)
	roster, err := o.clients[added].Hubs(o.Context())
	o.must(err)
	for _, neverRan := range roster.In(config.Joining) {
		o.insist("hubs", "remove", neverRan)
	}
}

// remove leaves the hub running, or has it return.
func (o *operator) remove() {
	if len(o.voting) == 1 {
		o.add()
	}
	hub := o.pick()
	o.interrupt(commandTime, "hubs", "remove", o.layout.Hubs[hub].ID)
	o.insist("hubs", "remove", o.layout.Hubs[hub].ID)
	victim := o.pick()
	o.kill(victim)
	o.revive(victim)
	o.voting = slices.DeleteFunc(o.voting, func(h int) bool { return h == hub })
	o.awaitRemoved(hub)
}

func (o *operator) recoverOne() {
	if len(o.voting) == 1 {
		o.add()
	}
	o.check() // A recovery keeps only what its hub has.
	survivor, lost := o.pick(), o.voting
	o.kill(lost...)
	o.interrupt(4*time.Second, "hubs", "recover", o.layout.Hubs[survivor].ID)
	o.mustCrest("hubs", "recover", o.layout.Hubs[survivor].ID)
	o.voting = []int{survivor}
	o.revive(survivor)
	o.await(survivor, complete)
	for _, hub := range lost {
		if hub != survivor {
			o.revive(hub)
			o.awaitRemoved(hub)
		}
	}
}

func (o *operator) restoreAll() {
	backup := o.backup()
	o.kill(o.voting...)
	for _, hub := range o.voting {
		if o.random.IntN(2) == 0 {
			o.giveNewMachine(hub)
		}
	}
	o.interrupt(commandTime, "restore", backup)
	o.mustCrest("restore", backup)
	o.revive(o.voting...)
}

func (o *operator) loseMachine() {
	hub := o.pick()
	if o.kill(hub); len(o.voting) >= 3 {
		o.giveNewMachine(hub)
	}
	o.revive(hub)
}

func (o *operator) restoreInOutage() {
	for len(o.voting) < 3 {
		o.add()
	}
	o.check()
	backup, hub := o.backup(), o.pick()
	o.decide()
	o.kill(o.voting...)
	o.giveNewMachine(hub)
	o.mustRestore(backup, hub)
	o.revive(o.voting...)
}
