package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

// soundLog is a Shared whose writes all succeed.
type soundLog struct{ saved []Saved }

func (l *soundLog) LoadBudgets() (Log, bool) {
	l.saved = append(l.saved, Saved{})
	return Log{l.saved[0], l.saved[1:]}, true
}

func (l *soundLog) SaveBudgets(record []byte, whole bool) error {
	if whole {
		l.saved = nil
	}
	l.saved = append(l.saved, Saved{Record: record})
	return nil
}

func takeOver(t *testing.T, log *soundLog, used bool) *Book {
	book, err := OpenShared(log, epoch, map[string]Limits{"a": {Epoch: 100_000, Day: 100_000}}, used, nil)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	return book
}

func TestHandingTheLeadOverCostsNoneOfADailyCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &soundLog{[]Saved{{}}}
		for i := range 200 {
			book := takeOver(t, log, false)
			if !book.Account("a").Spend(Control, 10) {
				t.Errorf("after %d handovers, nothing may be sent", i)
			}
			if book.Close(); t.Failed() {
				return
			}
		}
	})
}

func TestABookWhoseRecordIsLostSaysThatItIsSilenced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &soundLog{[]Saved{{}}}
		for _, leader := range []string{"first", "next"} {
			book := takeOver(t, log, true)
			if !book.Silenced() {
				t.Errorf("the %s leader may speak", leader)
			}
			book.Close()
		}
		book := takeOver(t, log, true)
		defer book.Close()
		if time.Sleep(2 * Window(epoch)); book.Silenced() {
			t.Error("the silence does not end")
		}
	})
}
