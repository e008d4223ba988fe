package events

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// chronicle is a scene whose hub misses epochs, revises them and is restored, while gazetteers come and go.
// Its events lie far apart, so each must have one ID in every ranking.
type chronicle struct {
	*scene
	// done are the steps that the hub has not lost, and backup is how many of them its backup has.
	done   []func(*central.Fold)
	backup int
	// rulesOf gives each epoch's version of the rules, and owed the epochs that lack a complete ranking.
	rulesOf map[int64]string
	owed    []int64
	absent  map[string]bool

	idOf map[int]string
	log  []string
}

const chronicled = 12

func siteOf(event int) geo.Point { return at(int64(event%4*5000), int64(20_000+event/4*5000)) }

// tell has some people report an event. Every other one has no pins, and only one cloudlet hears every third.
func (c *chronicle) tell(event, people int) {
	text := []string{"Fire at %s", "Gas leak at %s", "People trapped at %s", "Ambulance needed at %s"}[event/2%4]
	where, all := within(10, siteOf(event)), c.ids
	if event%2 == 0 {
		where = unpinned
	}
	if event%3 == 0 {
		c.ids = all[event/3%len(all):][:1]
	}
	c.say(people, fmt.Sprintf(text, landmark(event)), where)
	c.ids = all
	c.log = append(c.log, fmt.Sprintf("told in %d by %d: %s, late %v", c.epoch, people, landmark(event), c.late))
}

// list loads a gazetteer with some of the events' places, under a longer name.
func (c *chronicle) list() {
	var places []rules.Place
	for event := range chronicled {
		if c.random.IntN(2) == 0 {
			places = append(places, listed(landmark(event)+" Hall", siteOf(event), landmark(event)))
		}
	}
	for _, id := range c.ids {
		if c.random.IntN(3) == 0 && c.behind[id] == "" {
			c.behind[id] = c.version
		}
	}
	c.load(func(r *rules.Rules) { r.Places = places })
	c.log = append(c.log, fmt.Sprint("rules ", c.version, " list ", places))
}

// closeOrUndo closes an event that has been ranked, or undoes the last ruling.
func (c *chronicle) closeOrUndo() {
	seq := uint64(len(c.rules().Rulings))
	ruling := rules.Ruling{Action: rules.Undo, Undoes: seq}
	if id := c.idOf[c.random.IntN(chronicled)]; id != "" {
		ruling = rules.Ruling{Action: []rules.Action{rules.Resolve, rules.MarkFalse}[seq%2], Events: []string{id}}
	} else if seq == 0 {
		return
	}
	ruling.Seq, ruling.FromEpoch, ruling.At = seq+1, c.epoch, c.rules().Settings.End(c.epoch-1).Add(time.Second)
	c.load(func(r *rules.Rules) { r.Rulings = append(slices.Clip(r.Rulings), ruling) })
	c.log = append(c.log, fmt.Sprint("rules ", c.version, " ", ruling.Action, ruling.Events, ruling.Undoes))
}

// run ranks an epoch that has ended. A cloudlet reads even a past one by the words that it has now.
func (c *chronicle) run(epoch int64) {
	record := &ranking.Step{Epoch: epoch, Revision: 1, Rules: c.rulesOf[epoch], Prepares: c.random.IntN(2) == 0}
	for _, id := range c.ids {
		if c.absent[id] {
			record.Missing = append(record.Missing, ranking.Missing{ID: id})
			continue
		}
		log, readsBy := c.logs[id], cmp.Or(c.behind[id], c.version)
		if c.versions[readsBy].Vocabulary().Version == c.versions[record.Rules].Vocabulary().Version {
			readsBy = ""
		}
		cuts := tally.CutsOf(c.rules(), epoch, func(end time.Time) uint64 {
			return uint64(sort.Search(len(log), func(i int) bool { return !log[i].received.Before(end) }))
		})
		record.Producers = append(record.Producers, ranking.StepProducer{ID: id, Vocabulary: readsBy, Cuts: cuts})
	}
	outcome, err := c.fold.Next(record)
	if err != nil {
		c.t.Fatalf("epoch %d: %v", epoch, err)
	}
	c.done = append(c.done, func(f *central.Fold) { _, _ = f.Next(record) }) // It has just succeeded.
	if c.owed = slices.DeleteFunc(c.owed, func(e int64) bool { return e == epoch }); len(record.Missing) > 0 {
		c.owed = append(c.owed, epoch)
	}
	c.log = append(c.log, fmt.Sprintf("rules %s, now %s, behind %v, without %v: %s %+v", record.Rules, c.version, c.behind, record.Missing, brief(&outcome.Ranking), outcome.Ranking.Changes))
	c.check(&outcome.Ranking)
}

func (c *chronicle) check(r *ranking.Ranking) {
	for event := range chronicled {
		for _, row := range r.Events {
			if !strings.Contains(row.Title, landmark(event)) {
				continue
			}
			if c.idOf[event] = cmp.Or(c.idOf[event], row.ID); c.idOf[event] != row.ID {
				c.t.Fatalf("%s was %s, and is %s:\n%s", landmark(event), c.idOf[event], row.ID, strings.Join(c.log, "\n"))
			}
		}
	}
}

// restore puts the hub back to its backup. Its witness remembers the events that were ranked.
func (c *chronicle) restore() {
	lost, fold := c.fold.State(), central.NewFold(c.scene, c.versions)
	c.done = c.done[:c.backup]
	for _, do := range c.done {
		do(fold)
	}
	kept := fold.State()
	remembered := step.Ranked(lost).Beyond(kept.Catalog)
	past := ranking.Incarnation{Epoch: lost.Epoch, LastID: uint64(lost.Catalog.LastID), LastChange: lost.LastChange}
	resume := func(f *central.Fold) { f.Resume(step.Remember(step.Reincarnate(f.State(), past), remembered)) }
	resume(fold)
	c.fold, c.done = fold, append(c.done, resume)
	for epoch := range c.rulesOf {
		if epoch > kept.Epoch {
			c.rulesOf[epoch] = cmp.Or(c.rulesOf[kept.Epoch], "0")
			c.owed = append(c.owed, epoch)
		}
	}
	slices.Sort(c.owed)
	c.version = cmp.Or(c.rulesOf[kept.Epoch], "0")
	c.log = append(c.log, fmt.Sprint("restored to ", kept.Epoch))
}

// live is one epoch of random events.
func (c *chronicle) live() {
	oneIn := func(n int) bool { return c.random.IntN(n) == 0 }
	for range c.random.IntN(4) {
		c.late = c.late || oneIn(4)
		c.tell(c.random.IntN(chronicled), []int{1, 2, 4, 8, 16, 32, 400}[c.random.IntN(7)])
	}
	for _, id := range c.ids {
		c.absent[id] = c.absent[id] != oneIn(5)
		if oneIn(2) {
			delete(c.behind, id)
		}
	}
	c.absent[c.ids[c.random.IntN(len(c.ids))]] = false
	if oneIn(5) {
		c.list()
	}
	if oneIn(5) {
		c.closeOrUndo()
	}
	epoch := c.epoch
	c.rulesOf[epoch], c.epoch, c.late = c.version, epoch+1, false
	if oneIn(5) {
		c.owed = append(c.owed, epoch)
		return
	}
	c.run(epoch)
	for len(c.owed) > 0 && oneIn(2) {
		c.run(c.owed[c.random.IntN(len(c.owed))])
	}
	switch {
	case oneIn(8):
		c.backup = len(c.done)
	case oneIn(12):
		c.restore()
	}
}

func TestAnEventHasOneIDThroughOutagesRestoresAndNewGazetteers(t *testing.T) {
	for seed := range uint64(80) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &chronicle{scene: newScene(t, 3), rulesOf: map[int64]string{}, absent: map[string]bool{}, idOf: map[int]string{}}
			c.random, c.behind = rand.New(rand.NewPCG(seed, 3)), map[string]string{}
			c.rules().Settings.K, c.rules().Settings.Window = 2+c.random.IntN(4), 1+c.random.IntN(4)
			for range 30 {
				c.live()
			}
		})
	}
}
