package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/base/ports"
	_ "crest/internal/base/seeded"
	"crest/internal/hub/api"
	"crest/internal/hub/consensus"
	"crest/internal/hub/diskspace"
	"crest/internal/hub/fleetclock"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/hub/witness"
	"crest/internal/link"
	"crest/internal/model/config"
)

// The model: a hub goes by the newest roster that is left, and runs alone only if nothing shows that it has had others.
// It also refuses to start if its only copy is damaged.
func TestAHubGoesByTheNewestRosterThatIsLeft(t *testing.T) {
	key := filepath.Join(t.TempDir(), "key")
	own := must(link.NewKey(key))
	numbered := func(n int64) config.Roster {
		return config.Roster{Number: n, Hubs: []config.Member{{ID: "h0", PublicKey: own, State: config.Voting}, {ID: fmt.Sprint("h", n), State: config.Voting}}}
	}
	rapid.Check(t, func(rt *rapid.T) {
		cfg := &config.Hub{ID: "h0", Cluster: "ours", Key: key, Dir: t.TempDir(), Witness: t.TempDir()}
		newest, hadOthers := rapid.Int64Range(0, 1).Draw(rt, "settings"), false
		if newest > 0 {
			cfg.Enter(numbered(newest))
		}
		var sound, damaged bool
		for _, dir := range []string{cfg.Dir, cfg.Witness} {
			writer, number := &Keeper{Cluster: "ours", Config: &config.Hub{Dir: dir, Witness: dir}}, rapid.Int64Range(1, 3).Draw(rt, "number")
			switch rapid.SampledFrom([]string{"lost", "sound", "damaged", "foreign"}).Draw(rt, "copy") {
			case "sound":
				must(0, writer.Save(numbered(number)))
				newest, sound = max(newest, number), true
			case "damaged":
				must(0, os.WriteFile(filepath.Join(dir, RosterFile), []byte("{"), 0o600))
				damaged = true
			case "foreign":
				writer.Cluster = "theirs"
				must(0, writer.Save(numbered(number)))
			}
		}
		h := must(NewKeeper(cfg))
		h.Witness = must(witness.Open(cfg.Witness))
		defer h.Witness.Close()
		if rapid.Bool().Draw(rt, "log") {
			must(0, os.Mkdir(filepath.Join(cfg.Dir, consensus.RaftDir), 0o700))
			hadOthers = true
		}
		if rapid.Bool().Draw(rt, "promises") {
			must(0, consensus.Found(h.Witness))
			hadOthers = true
		}
		var inBackup *config.Roster
		if number := rapid.Int64Range(0, 3).Draw(rt, "backup"); number > 0 {
			inBackup, newest, sound = new(numbered(number)), max(newest, number), true
		}
		err := h.Load(inBackup)
		if mustRefuse := newest == 0 && hadOthers || damaged && !sound; mustRefuse != (err != nil) || h.Roster().Number != newest {
			rt.Fatalf("it goes by roster %d, not %d, and says %v", h.Roster().Number, newest, err)
		}
	})
}

func TestALoneHubThatCannotCopyItsLedgerStaysAlone(t *testing.T) {
	cfg := &config.Hub{ID: "h0", Key: filepath.Join(t.TempDir(), "key"), Dir: t.TempDir(), Witness: t.TempDir()}
	must(link.NewKey(cfg.Key))
	h := NewService(must(NewKeeper(cfg)), lt.Open(t, cfg.Dir), fleetclock.Steady(lt.During(lt.Epoch)), nil)
	h.Witness = must(witness.Open(cfg.Witness))
	defer h.Witness.Close()
	lt.Commit(t, h.Ledger, lt.Next(h.Ledger, lt.Epoch, "a"))
	must(0, h.Ledger.Close())
	other := config.Member{ID: "h1", PublicKey: must(link.NewKey(cfg.Key + "1")), Peer: "h1:1", Link: "h1:2", URL: "http://h1"}
	_, err := h.addToLone(api.HubChange{Add: &other, OwnPeer: must(ports.Free(1))[0]})
	if !strings.Contains(fmt.Sprint(err), "crest backup") || !h.IsLone() {
		t.Errorf("it has the hubs %v, and says %v", h.Roster().Hubs, err)
	}
}

func TestALoneHubWithoutRoomForALogStaysAlone(t *testing.T) {
	h := &Service{Keeper: &Keeper{Config: &config.Hub{}}, Ledger: lt.Open(t, t.TempDir())}
	if err := h.checkCopies(diskspace.ReserveBytes); !strings.Contains(fmt.Sprint(err), "free space") {
		t.Errorf("on its reserve it says %v", err)
	}
	must(0, h.checkCopies(2*diskspace.ReserveBytes))
}
