package calls

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"crest/internal/model/call"
)

func TestPagesHoldEachRowOnceWhileRowsMove(t *testing.T) {
	const households = 30
	d, dice := openDesk(t, t.TempDir(), t.TempDir()), rand.New(rand.NewPCG(10, 2))
	defer d.stop()
	for n := range households {
		d.deliver(d.from(fmt.Sprint(n), 0, func(c *call.Call) { c.Flood = n%3 == 0 }))
	}
	for round := range 12 {
		q := Query{States: []call.State{call.Open, call.Acknowledged, call.Closed}[:2+round/2%2], Order: max(Order(round%2), Order(round/8)*Urgent), Limit: 1 + dice.IntN(5)}
		owed, listed := map[string]bool{}, map[string]int{}
		for _, row := range d.rows() {
			owed[row.ID] = slices.Contains(q.States, row.State)
		}
		for first := true; first || q.After != ""; first = false {
			rows, next, err := d.Page(q)
			must(err)
			for _, row := range rows {
				listed[row.ID]++
			}
			for range 3 {
				n, state := dice.IntN(households), []call.State{call.Open, call.Acknowledged, call.Closed, "", ""}[dice.IntN(5)]
				if state == "" {
					d.deliver(d.from(fmt.Sprint(n), 0, func(c *call.Call) { c.Plight.People = int32(c.Seq / 4) }))
					continue
				}
				check(d.rule(n+1, call.Decision{State: state}))
				if !slices.Contains(q.States, state) {
					owed[fmt.Sprint("C-p1-", n+1)] = false
				}
			}
			d.rows()
			q.After = next
		}
		for id, wanted := range owed {
			if listed[id] > 1 || wanted && listed[id] == 0 {
				t.Errorf("round %d lists %s %d times", round, id, listed[id])
			}
		}
	}
}

func TestDamageThatOnlyAReaderMeetsIsMendedWithoutARestart(t *testing.T) {
	ledgerDir, dir := t.TempDir(), t.TempDir()
	d := openDesk(t, ledgerDir, dir)
	var many []call.Call
	for n := range 300 {
		many = append(many, d.from(fmt.Sprint(n), 0))
	}
	d.deliver(many...)
	want, batch := d.rows(), d.batch(1)
	d.stop()
	table := check(filepath.Glob(filepath.Join(dir, indexName, "*.sst")))[0]
	data := check(os.ReadFile(table))
	data[20] ^= 1 // the first block has the cursors, and the head is in a later one
	must(os.WriteFile(table, data, 0o600))

	d = openDesk(t, ledgerDir, dir)
	defer d.stop()
	defer time.AfterFunc(time.Minute, func() { panic("the hub takes no calls") }).Stop()
	d.collect(batch)
	if got := d.rows(); len(got) != 301 || !reflect.DeepEqual(got[1:], want) {
		t.Errorf("there are %d rows", len(got))
	}
}

// The disk fills at each write of a store's opening in turn.
func TestAFatalErrorOfTheStoreIsAnErrorAndNoPanic(t *testing.T) {
	dir := t.TempDir()
	db := check(openStore(dir))
	must(errors.Join(update(db, func(x index) { x.put(key(headTable), []byte("{}")) }), db.Close()))
	for room, opened := 0, false; !opened; room++ {
		copied := filepath.Join(t.TempDir(), indexName)
		must(os.CopyFS(copied, os.DirFS(dir)))
		var writes atomic.Int64
		var over atomic.Bool
		db, err := openStoreOn(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if over.Load() {
				select {} // a store that is stuck stays so, and must not spin beside the other tests
			}
			if op.Kind == errorfs.OpFileWrite && writes.Add(1) > int64(room) {
				return syscall.ENOSPC
			}
			return nil
		})), copied)
		if opened = err == nil; opened {
			_ = db.Close() // it may be the first to meet the full disk
		} else if !strings.Contains(err.Error(), "no space") {
			t.Errorf("with room for %d writes it gave %v", room, err)
		}
		over.Store(true)
	}
}
