package ledger_test

import (
	"bytes"
	"encoding/gob"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func copyOf(t testing.TB, l *ledger.Ledger) []byte {
	var out bytes.Buffer
	if err := must(l.Copy()).Write(&out); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestACopyBringsAnyEarlierLedgerUpToDate(t *testing.T) {
	random, dir := rand.New(rand.NewPCG(1, 0)), t.TempDir()
	source, replica := lt.Open(t, t.TempDir()), lt.Open(t, dir)
	var earlier []byte
	for round := range int64(8) {
		for i := range int64(10) {
			_, _ = randomCommand(random, source, 10+round*4+i/3)
		}
		whole := copyOf(t, source)
		before := summary(replica)
		if err := replica.Load(bytes.NewReader(whole[:len(whole)-9])); err == nil || summary(replica) != before {
			t.Fatalf("a copy that broke off gave %v, or changed the ledger", err)
		}
		if err := replica.Load(bytes.NewReader(whole)); err != nil {
			t.Fatal(err)
		}
		if earlier != nil {
			if err := replica.Load(bytes.NewReader(earlier)); err != nil {
				t.Fatal(err)
			}
		}
		replica.Close()
		replica, earlier = lt.Open(t, dir), whole
		if diff := cmp.Diff(summary(source), summary(replica)) + cmp.Diff(history(source), history(replica)); diff != "" {
			t.Fatal(diff)
		}
	}
	if state := must(replica.Checkpoint(24)); state == nil || must(replica.Checkpoint(23)) != nil && len(replica.Losses()) == 0 {
		t.Errorf("the checkpoint of step 24 is %v", state)
	}
}

func TestACopyOfALaterFormatIsRefused(t *testing.T) {
	var later bytes.Buffer
	must(0, gob.NewEncoder(&later).Encode(struct{ Format string }{"99"}))
	wantError(t, lt.Open(t, t.TempDir()).Load(&later), `format "99"`)
}

func FuzzLoad(f *testing.F) {
	source := lt.Open(f, f.TempDir())
	lt.Commit(f, source, lt.Next(source, lt.Epoch, "a"))
	f.Add(copyOf(f, source))
	f.Fuzz(func(t *testing.T, data []byte) {
		l := lt.Open(t, t.TempDir())
		if err := l.Load(bytes.NewReader(data)); err != nil && l.Latest() != nil {
			t.Errorf("a copy that was refused (%v) left a ranking", err)
		}
	})
}

func TestANewIncarnationReusesNothing(t *testing.T) {
	dir := t.TempDir()
	lost, restored := lt.Open(t, t.TempDir()), lt.Open(t, dir)
	var witnessed ledger.Reach
	if err := lost.Witness(func(r ledger.Reach) error { witnessed = witnessed.Join(r); return nil }); err != nil {
		t.Fatal(err)
	}
	announce := func(l *ledger.Ledger, epoch int64, seq uint64, titles ...string) error {
		e := lt.Next(l, epoch, titles...)
		e.Ranking.Changes, e.State.LastChange = []ranking.Change{{Seq: seq, Type: ranking.Rules}}, seq
		return l.Commit(e)
	}
	err := errors.Join(announce(lost, 10, 1, "a"), restored.Load(bytes.NewReader(copyOf(t, lost))), announce(lost, 12, 2, "a", "b", "c"))
	must(lost.Revoke(ledger.Revocation{Cloudlet: "p7", By: "ops"}))
	if err != nil || restored.Reach().Covers(witnessed) || !lost.Reach().Covers(witnessed) {
		t.Fatalf("%v; the witness has %+v", err, witnessed)
	}

	if err := restored.Reincarnate(witnessed, lt.During(13)); err != nil {
		t.Fatal(err)
	}
	restored.Close()
	restored = lt.Open(t, dir)
	if _, state, _ := restored.Head(); state.Catalog.LastID != 3 || !restored.Reach().Covers(witnessed) || len(restored.Revocations()) != 1 {
		t.Errorf("it goes on from %+v, with the reach %+v", state, restored.Reach())
	}
	for _, epoch := range []int64{10, 11, 12} {
		if err := announce(restored, epoch, 3); !errors.Is(err, ledger.ErrStale) {
			t.Errorf("publishing epoch %d again gave %v", epoch, err)
		}
	}
	wantError(t, announce(restored, 13, 2), "announcement 2")
	if err := errors.Join(announce(restored, 13, 3), announce(restored, 14, 4)); err != nil {
		t.Fatal(err)
	}
	want := &ranking.Incarnation{Epoch: 12, LastID: 3, LastChange: 2, KeptEpoch: 10, KeptChange: 1}
	again := lt.Next(restored, 10, "b")
	again.Step.Revision, again.Ranking.Revision = restored.LeastRevision(10), restored.LeastRevision(10)
	if err := restored.Commit(again); err != nil || again.Step.Revision < 1000 || must(restored.Revision(10, again.Step.Revision)).Events[0].Title != "b" {
		t.Errorf("a lost epoch has the revisions %v: %v", restored.Revisions(10), err)
	}
	if diff := cmp.Diff(want, must(restored.Step(2)).Incarnation); diff != "" || must(restored.Step(3)).Incarnation != nil {
		t.Errorf("only the first step must name the incarnation: %s", diff)
	}
	if after := restored.Changes(2); len(after) != 2 || after[0].Seq != 3 {
		t.Errorf("a reader of the lost announcement gets %+v", after)
	}
}

// gob has no checksum, and zstd's covers neither a value's name nor its absence.
func TestACopyWithAnyByteChangedIsRefusedOrReadRight(t *testing.T) {
	small := &rules.Rules{Settings: rules.Default().Settings}
	source := must(ledger.Open(t.TempDir(), small))
	defer source.Close()
	lt.Commit(t, source, lt.Next(source, 10, "a"))
	lt.Commit(t, source, lt.Next(source, 11, "b"))
	whole, target := copyOf(t, source), lt.Open(t, t.TempDir())
	for at := range whole {
		damaged := bytes.Clone(whole)
		damaged[at] ^= 3
		if err := target.Load(bytes.NewReader(damaged)); err != nil && target.Reach().Facts == 0 {
			continue
		}
		if !bytes.Equal(copyOf(t, target), whole) {
			t.Errorf("a change at byte %d of %d gave another ledger", at, len(whole))
		}
		target = lt.Open(t, t.TempDir())
	}
}
