package budget

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// hubsLog is a Shared whose writes fail at random, sometimes after they have taken effect. Without random, none fails.
type hubsLog struct {
	random  *rand.Rand
	records [][]byte
	savedAt []time.Time
}

func (l *hubsLog) LoadBudgets() (log Log, leased bool) {
	leased = l.SaveBudgets(nil, false) == nil
	for i, record := range l.records {
		log.Changes = append(log.Changes, Saved{record, time.Since(l.savedAt[i])})
	}
	return Log{log.Changes[0], log.Changes[1:]}, leased
}

func (l *hubsLog) SaveBudgets(record []byte, whole bool) error {
	luck := 7
	if l.random != nil {
		luck = l.random.IntN(8)
	}
	if luck > 0 {
		if whole {
			l.records, l.savedAt = nil, nil
		}
		l.records, l.savedAt = append(l.records, record), append(l.savedAt, time.Now())
	}
	if luck < 4 {
		return errors.New("no majority")
	}
	return nil
}

func TestNoWindowExceedsTheLimitThroughTakeovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		log := &hubsLog{rand.New(rand.NewPCG(3, 4)), [][]byte{nil}, []time.Time{time.Now()}}
		limits, sent, most := map[string]Limits{}, map[string][]time.Time{}, 0
		ids := []string{"a", "b", "c", "d", "e"}
		for _, id := range ids {
			limits[id] = Limits{Epoch: limit}
		}
		for range 2000 {
			book, err := OpenShared(log, epoch, limits, false, nil)
			if err != nil {
				t.Fatal(err)
			}
			for range random.IntN(8) {
				id := ids[random.IntN(len(ids))]
				for n := random.IntN(80); n > 0; n-- {
					if synctest.Wait(); book.Account(id).Spend(Control, 100) {
						sent[id] = append(sent[id], time.Now())
					}
				}
				for len(sent[id]) > 0 && time.Since(sent[id][0]) > epoch {
					sent[id] = sent[id][1:]
				}
				most = max(most, 100*len(sent[id]))
				time.Sleep(time.Duration(random.IntN(1<<random.IntN(7))) * time.Second)
			}
			synctest.Wait()
			book.Close()
		}
		if most > limit || most < limit*9/10 {
			t.Errorf("the busiest epoch had %d bytes of %d", most, limit)
		}
	})
}
