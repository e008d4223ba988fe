package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/google/go-cmp/cmp"

	"crest/internal/base/sealed"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

// anyCommand is randomCommand, with calls and photos too. Its photos are large enough to push older ones out of memory.
func anyCommand(random *rand.Rand, l *ledger.Ledger, now int64) {
	item, shot := fireText("p0", 1+random.Uint64N(60), 1), photo.Shot{ID: photo.ID{byte(random.IntN(40))}, Look: 9}
	switch item.CountsAt = 1 + random.Uint64N(5); random.IntN(12) {
	case 0:
		must(l.AddCalls(&call.Entry{At: lt.During(now), Cursors: map[string]call.Cursor{"p0": {}}}))
	case 1:
		must(l.AddCalls(&call.Entry{At: lt.During(now), Decision: &call.Decision{By: "ops", State: call.Closed}}))
	case 2:
		item.Photo, item.Content.Text = &photo.Offer{Shot: shot}, strings.Repeat("fire ", 200_000)
		must(0, l.AddItems([]*ledger.Item{item}))
	case 3:
		must(0, l.AddItems([]*ledger.Item{item, {Cloudlet: "p0", Report: photo.Report{Seq: random.Uint64N(60)}, WithdrawnAt: 3}}))
	case 4:
		must(0, l.HidePhoto(shot.ID.String(), "ops", random.IntN(3) > 0, lt.During(now)))
	default:
		_, _ = randomCommand(random, l, now) // Some are refused.
	}
}

// everything reads all that a ledger holds.
func everything(l *ledger.Ledger) []any {
	all := []any{summary(l), history(l), l.Reach()}
	for n := range l.CallEntries() {
		all = append(all, must(l.CallEntry(n+1)))
	}
	for n := range l.Facts() {
		all = append(all, l.Lineage(n+1), must(l.Checkpoint(n+1)) != nil)
	}
	return all
}

func lenderOf(other *ledger.Ledger) ledger.Lender {
	return func(ctx context.Context, wanted ledger.Volume, into sealed.Folder) (ledger.Volume, error) {
		v, err := other.Lend(wanted.End)
		if err != nil {
			return v, err
		}
		return v, into.Pull(ctx, v.File, sealed.NewSource(func(_ context.Context, p sealed.Part) ([]byte, error) {
			return p.Read(vfs.Default, other.Sealed().Path(p.File))
		}))
	}
}

// keepUntil has a ledger keep its history until a condition holds.
func keepUntil(t *testing.T, l *ledger.Ledger, done func() bool) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var keeping sync.WaitGroup
	defer keeping.Wait()
	defer stop()
	for keeping.Go(func() { l.KeepHistory(ctx) }); !done(); time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("the history stays at %+v", l.History())
		}
	}
}

func fetchAll(t *testing.T, l, from *ledger.Ledger) {
	l.BorrowFrom(lenderOf(from))
	keepUntil(t, l, func() bool { return l.History().LackingFiles == 0 })
}

// The model is a ledger that takes the same commands, and never seals or stops.
func TestALedgerThatSealsHoldsWhatOneThatDoesNotHolds(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, model := rand.New(rand.NewPCG(seed, 0)), lt.Open(t, t.TempDir())
			dirs := []string{"", t.TempDir(), t.TempDir()}
			log := &sharedLog{ledgers: []*ledger.Ledger{model, lt.Open(t, dirs[1]), lt.Open(t, dirs[2])}}
			model.Replicate(log)
			late := lt.Open(t, t.TempDir())
			for i := range int64(700) {
				anyCommand(random, model, 10+i/4)
				switch random.IntN(60) {
				case 0, 1:
					must(0, log.ledgers[1].Seal(t.Context()))
				case 2:
					log.ledgers[1].Close()
					log.ledgers[1] = lt.Open(t, dirs[1])
				case 3:
					must(0, late.Load(bytes.NewReader(copyOf(t, log.ledgers[1]))))
				}
			}
			// The second seals all at once, as after an upgrade.
			for i := 1; i <= 2; i++ {
				must(0, errors.Join(log.ledgers[i].Seal(t.Context()), log.ledgers[i].Close()))
				log.ledgers[i] = lt.Open(t, dirs[i])
			}
			often, once := must(log.ledgers[1].Copy()).Volumes(), must(log.ledgers[2].Copy()).Volumes()
			if len(once) < 5 || once[4].End.Calls == 0 {
				t.Fatalf("%d volumes are too few to try every way of sealing", len(once))
			}
			if !cmp.Equal(often, once) {
				t.Fatalf("one has sealed %v, and the other %v", often, once)
			}
			must(0, late.Load(bytes.NewReader(copyOf(t, log.ledgers[1]))))
			fetchAll(t, late, log.ledgers[2])
			want := everything(model)
			for i, l := range append(log.ledgers[1:], late) {
				if got := everything(l); !reflect.DeepEqual(want, got) {
					t.Errorf("ledger %d differs: %s", i, cmp.Diff(want, got))
				}
				if !reflect.DeepEqual(model.PhotoMemory(), l.PhotoMemory()) {
					t.Errorf("ledger %d has other photos", i)
				}
			}
		})
	}
}

func publishThrough(t testing.TB, l *ledger.Ledger, from, through int64) *ledger.Ledger {
	for epoch := from; epoch <= through; epoch++ {
		lt.Commit(t, l, lt.Next(l, epoch, "a", "b"))
	}
	return l
}

func TestAPowerCutOrAFailedWriteWhileSealingLosesNothing(t *testing.T) {
	t.Parallel()
	original := t.TempDir()
	l := publishThrough(t, lt.Open(t, original), 1, 80)
	want := everything(l)
	l.Close()
	reopen := func(live string, volumes vfs.FS) (*ledger.Ledger, string) {
		dir := t.TempDir()
		must(0, os.CopyFS(dir, os.DirFS(live)))
		l := lt.Open(t, dir)
		l.SealInto(sealed.Folder{FS: volumes, Dir: "/sealed"})
		return l, dir
	}
	for last, failed := 0, true; failed; last++ {
		disk, done := vfs.NewCrashableMem(), 0
		l, dir := reopen(original, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if done++; done > last {
				return errorfs.ErrInjected
			}
			return nil
		})))
		failed = l.Seal(t.Context()) != nil
		if l.Err() != nil {
			t.Fatalf("the failure of operation %d stops the ledger", last)
		}
		for _, unsyncedPercent := range []int{0, 100} {
			after, _ := reopen(dir, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 0))}))
			before := everything(after)
			if err := after.Seal(t.Context()); err != nil || after.History().Files != 2 || !reflect.DeepEqual([]any{before, everything(after)}, []any{want, want}) {
				t.Fatalf("after operation %d, it has %+v: %v", last, after.History(), err)
			}
		}
	}
}

func sealedLedger(t *testing.T, dir string) (*ledger.Ledger, string) {
	l := publishThrough(t, lt.Open(t, dir), 1, 50)
	must(0, l.Seal(t.Context()))
	return l, l.Sealed().Path(must(l.Copy()).Volumes()[0].File)
}

func TestADamagedVolumeIsReadRightOrNotAtAll(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	sound, _ := sealedLedger(t, t.TempDir())
	l, path := sealedLedger(t, dir)
	whole, refused := must(os.ReadFile(path)), 0
	for at := 0; at < len(whole); at += 211 {
		damaged := bytes.Clone(whole)
		damaged[at] ^= 4
		must(0, errors.Join(l.Close(), os.WriteFile(path, damaged, 0o600)))
		l = lt.Open(t, dir)
		for epoch := range int64(24) {
			got, err := l.Ranking(epoch + 1)
			if errors.Is(err, ranking.ErrUnreadable) && l.Damage() != nil {
				refused++
			} else if !reflect.DeepEqual(got, must(sound.Ranking(epoch+1))) {
				t.Fatalf("a change at byte %d gave %+v, %v", at, got, err)
			}
		}
	}
	if refused == 0 {
		t.Error("no damage was noticed")
	}
}

func TestAVolumeThatNobodyReadsIsMendedToo(t *testing.T) {
	t.Parallel()
	other, sound := sealedLedger(t, t.TempDir())
	for name, harm := range map[string]func(string) error{
		"gone":    os.Remove,
		"damaged": func(path string) error { return os.WriteFile(path, make([]byte, must(os.Stat(path)).Size()), 0o600) },
	} {
		l, path := sealedLedger(t, t.TempDir())
		l.BorrowFrom(lenderOf(other))
		must(0, harm(path))
		keepUntil(t, l, func() bool { now, _ := os.ReadFile(path); return bytes.Equal(now, must(os.ReadFile(sound))) })
		if _, err := l.Ranking(1); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestANewLedgerGoesOnBeforeItHasItsVolumes(t *testing.T) {
	t.Parallel()
	source, _ := sealedLedger(t, t.TempDir())
	// This one stands for a hub whose release packs the same values in another way.
	other, dir := lt.Open(t, t.TempDir()), t.TempDir()
	for epoch := range int64(50) {
		e := lt.Next(other, epoch+1, "a", "b")
		e.Ranking.Events[0].ExtentM = 77
		lt.Commit(t, other, e)
	}
	l := lt.Open(t, dir)
	l.BorrowFrom(lenderOf(other))
	must(0, errors.Join(other.Seal(t.Context()), l.Load(bytes.NewReader(copyOf(t, source)))))
	publishThrough(t, l, 51, 80)
	if _, err := l.Ranking(3); !errors.Is(err, ranking.ErrFetching) || l.Damage() != nil || l.Seal(t.Context()) != nil || l.History().Files != 2 {
		t.Errorf("an early ranking gives %v, and the history is %+v", err, l.History())
	}
	if s, err := l.Snapshot(3); !errors.Is(err, ranking.ErrFetching) {
		t.Errorf("a snapshot that it cannot know of is %v, %v", s, err)
	}
	fetchAll(t, l, other)
	l.Close()
	if got := must(lt.Open(t, dir).Ranking(3)); got.Events[0].ExtentM != 77 {
		t.Errorf("then it is %+v", got)
	}
}

func TestALedgerKeepsItsOwnPastWhenACopyReplacesIt(t *testing.T) {
	t.Parallel()
	ahead, _ := sealedLedger(t, t.TempDir())
	l := publishThrough(t, lt.Open(t, t.TempDir()), 1, 30)
	must(0, l.Load(bytes.NewReader(copyOf(t, ahead))))
	if !reflect.DeepEqual(everything(l), everything(ahead)) {
		t.Error("the ledgers differ")
	}
}

func TestALoneHubSalvagesADamagedVolumeForABackup(t *testing.T) {
	t.Parallel()
	l, path := sealedLedger(t, t.TempDir())
	damaged := must(os.ReadFile(path))
	damaged[40] ^= 1
	must(0, os.WriteFile(path, damaged, 0o600))
	_, _ = l.Step(1) // It meets the damage.
	var backup bytes.Buffer
	must(0, must(l.Backup(nil)).Write(&backup))
	found, dir := must(ledger.Survey(bytes.NewReader(backup.Bytes()))), t.TempDir()
	must(0, os.CopyFS(filepath.Join(dir, ledger.SealedDir), os.DirFS(l.Sealed().Dir)))
	restored := lt.Open(t, dir)
	must(0, restored.Load(&backup))
	if _, err := restored.Step(1); found.Lost != 1 || !errors.Is(err, ranking.ErrGivenUp) || must(restored.Step(2)).Epoch != 2 || restored.Damage() != nil {
		t.Errorf("the backup lacks %d values, and the first step gives %v", found.Lost, err)
	}
	if err := must(restored.Copy()).Write(io.Discard); err != nil || l.Damage() == nil {
		t.Errorf("a copy gives %v, and the damaged hub says %v", err, l.Damage())
	}
}

func TestLedgersThatPartedInTheirVolumesKnowItAndRegain(t *testing.T) {
	t.Parallel()
	f := newFork(t)
	publishThrough(t, f.lost, 11, 40)
	f.rule(f.lost, "rename E-1")
	parted := f.lost.Lineage(math.MaxUint64)
	for _, l := range []*ledger.Ledger{f.lost, f.kept} {
		must(0, publishThrough(t, f.on(l), 41, 100).Seal(t.Context()))
	}
	if !f.kept.Contradicts(parted) || f.kept.Contradicts(f.lost.Lineage(parted.Facts-1)) {
		t.Error("the fork is misplaced")
	}
	moved := t.TempDir()
	must(0, errors.Join(f.lost.Close(), ledger.Move(filepath.Dir(f.lost.Sealed().Dir), moved)))
	decisions := must(f.kept.Regain(lt.Open(t, moved)))
	if now, _ := f.kept.NewestRules(); decisions != 1 || len(now.Rulings) != 1 {
		t.Errorf("%d decisions came back, and the rulings are %v", decisions, now.Rulings)
	}
}
