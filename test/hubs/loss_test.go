package hubs

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/base/durable"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

func (r *rig) all() []int { return []int{0, 1, 2}[:len(r.clients)] }

func witnessOf(hub cluster.Node) string { return strings.TrimSuffix(hub.Config, ".json") + ".witness" }

// loseEverything leaves the hubs stopped, with nothing but their settings.
func (r *rig) loseEverything() {
	r.kill(r.all()...)
	for _, hub := range r.layout.Hubs {
		r.must(os.RemoveAll(hub.Dir))
		r.must(os.RemoveAll(witnessOf(hub)))
	}
}

func (r *rig) token(name string, role access.Role) string {
	token, err := r.clients[0].CreateToken(r.Context(), access.Holder{Name: name, Role: role}, "ops", "")
	r.must(err)
	return token
}

func (r *rig) memoOf(cloudlet int) string {
	return filepath.Join(r.layout.Cloudlets[cloudlet].Dir, "cluster-history")
}

// revokeToken returns once a cloudlet has been told.
func (r *rig) revokeToken(name, token string, cloudlet int) {
	r.mustCrest("token", "revoke", name)
	hash, err := hex.DecodeString(access.Hash(token))
	r.must(err)
	r.until("a cloudlet remembers", func(context.Context) bool {
		memo, _ := os.ReadFile(r.memoOf(cloudlet))
		return bytes.Contains(memo, hash)
	})
}

func (r *rig) opens(hub int, token string) bool {
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	_, err := client.New(r.layout.Hubs[hub].URL, token).Status(ctx)
	return err == nil
}

func (r *rig) changes(hub int) []ranking.Change {
	var reply struct{ Changes []ranking.Change }
	data, err := r.clients[hub].Get(r.Context(), "/v1/changes?after=0")
	r.must(err)
	r.must(json.Unmarshal(data, &reply))
	return reply.Changes
}

// checkAnnounced expects one restore, with a number above after.
func (r *rig) checkAnnounced(hub int, after uint64) {
	r.Helper()
	steps, err := r.clients[hub].Steps(r.Context())
	r.must(err)
	if !slices.ContainsFunc(steps.Steps, func(s ranking.Step) bool { return s.Incarnation != nil && s.Incarnation.LastChange >= after }) {
		r.Error("no step begins an incarnation")
	}
	got := slices.DeleteFunc(r.changes(hub), func(c ranking.Change) bool { return c.Type != ranking.Restore })
	if len(got) != 1 || got[0].Seq <= after || got[0].Note == "" {
		r.Errorf("after announcement %d, the restores are %+v", after, got)
	}
}

func wholeLoss(r *rig, withBackup bool) {
	r.report(0, "Pelican Bridge is down")
	stolen, backup := r.token("Stolen", access.Admin), filepath.Join(r.TempDir(), "backup")
	r.mustCrest("backup", backup)
	last := r.report(0, "fire at the refinery")
	r.mustCrest("rule", "rename", last.ID, "Refinery")
	r.await(0, func(got *ranking.Ranking) bool { return got.Events[1].Title == "Refinery" })
	changes := r.changes(0)
	r.mustCrest("revoke", "p1")
	r.revokeToken("Stolen", stolen, 0)

	// The revoked cloudlet calls first, and knows nothing of its revocation.
	r.nodes.Cloudlets[0].Pause()
	r.loseEverything()
	if !withBackup {
		r.revive(r.all()...)
		for _, hub := range r.all() {
			r.until("the hub asks for a restore", func(ctx context.Context) bool {
				_, err := r.clients[hub].Status(ctx)
				if err == nil {
					r.Fatal("a hub that has lost everything answers")
				}
				return unavailable(err) && strings.Contains(err.Error(), "crest restore")
			})
		}
		r.kill(r.all()...)
		backup = "--empty"
	}
	r.mustCrest("restore", backup)
	r.revive(r.all()...)
	time.Sleep(time.Second)
	r.nodes.Cloudlets[0].Resume()
	for _, hub := range r.all() {
		r.until("the hub serves", func(context.Context) bool {
			if r.opens(hub, stolen) {
				r.Fatal("a revoked token works")
			}
			return r.opens(hub, r.layout.Token)
		})
		got := r.await(hub, func(got *ranking.Ranking) bool { return len(got.Events) == 2 })
		if len(got.Missing) != 1 || got.Missing[0].ID != "p1" {
			r.Errorf("a revoked key works: %+v", got)
		}
		for i, e := range got.Events {
			if kept := withBackup && i == 0; kept != (r.number(e) <= r.number(last)) {
				r.Errorf("after %s, event %d is %s", last.ID, i, e.ID)
			}
		}
		r.checkAnnounced(hub, changes[len(changes)-1].Seq)
	}
	r.verify()
}

// restoreLosingNothing copies the ledger of a stopped hub.
func restoreLosingNothing(r *rig) {
	r.report(0, "Pelican Bridge is down")
	r.kill(0)
	hubLedger, err := ledger.OpenReadOnly(r.layout.Hubs[0].Dir)
	r.must(err)
	whole, err := hubLedger.Copy()
	r.must(err)
	backup := filepath.Join(r.TempDir(), "backup")
	r.must(errors.Join(durable.Replace(backup, whole.Write), hubLedger.Close()))
	r.mustCrest("restore", backup)
	r.revive(0)
	r.await(0, complete)
	r.checkAnnounced(0, 0)
	r.verify()
}

// wholeImage takes the witness back with the ledger, so only the cloudlets know better.
func wholeImage(r *rig) {
	kept := r.report(0, "Pelican Bridge is down")
	r.kill(0)
	disk, witness, image := r.copyDisk(0), witnessOf(r.layout.Hubs[0]), r.TempDir()
	r.must(os.CopyFS(image, os.DirFS(witness)))
	r.revive(0)
	lost := r.report(0, "fire at the refinery")
	r.await(0, complete)
	r.kill(0)
	r.replaceDisk(0, disk)
	r.must(os.RemoveAll(witness))
	r.must(os.CopyFS(witness, os.DirFS(image)))
	r.revive(0)
	events := r.await(0, func(got *ranking.Ranking) bool { return got.Complete && len(got.Events) == 2 }).Events
	if events[0].ID != kept.ID || r.number(events[1]) <= r.number(lost) {
		r.Errorf("%s and %s became %+v", kept.ID, lost.ID, events)
	}
	r.checkAnnounced(0, 0)
	r.verify()
}

// lateMemory also gives a cloudlet a memo that no hub wrote, which must change nothing.
func lateMemory(r *rig) {
	r.report(0, "Pelican Bridge is down")
	stolen, backup := r.token("Stolen", access.Viewer), filepath.Join(r.TempDir(), "backup")
	r.mustCrest("backup", backup)
	r.nodes.Cloudlets[0].Kill()
	r.await(0, func(got *ranking.Ranking) bool { return !got.Complete })
	memo, err := os.ReadFile(r.memoOf(0))
	r.must(err)
	memo[3]-- // an older history
	r.must(os.WriteFile(r.memoOf(0), memo, 0o600))
	r.nodes.Cloudlets[0].Revive()
	r.await(0, complete)

	r.nodes.Cloudlets[0].Kill()
	r.await(0, func(got *ranking.Ranking) bool { return !got.Complete })
	r.revokeToken("Stolen", stolen, 1)
	r.nodes.Cloudlets[1].Pause()
	r.loseEverything()
	r.mustCrest("restore", backup)
	r.revive(0)
	r.nodes.Cloudlets[0].Revive()
	r.await(0, func(got *ranking.Ranking) bool { return len(got.Producers) == 1 })
	r.nodes.Cloudlets[1].Resume()
	if r.await(0, complete); r.opens(0, stolen) {
		r.Error("a revoked token works")
	}
	r.verify()
}

func foreignState(r *rig) {
	r.report(0, "Pelican Bridge is down")
	backup, dir := filepath.Join(r.TempDir(), "backup"), r.TempDir()
	r.mustCrest("backup", backup)
	r.nodes.Stop()
	refused := func(what string, command ...string) {
		ctx, cancel := context.WithTimeout(r.Context(), 20*time.Second)
		defer cancel()
		if out, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(out), "cluster "+r.layout.ID) {
			r.Errorf("another cluster's %s gave %v: %s", what, err, out)
		}
	}
	if out, err := exec.Command(r.program, "init", "--dir", dir, "--fleet", filepath.Join(r.layout.Dir, "fleet.json"), "--epoch", "1s", "--window", "all").CombinedOutput(); err != nil {
		r.Fatalf("%v: %s", err, out)
	}
	other, err := cluster.Load(dir)
	r.must(err)
	refused("backup", r.program, "restore", backup, "--dir", dir)
	for what, c := range map[string]struct {
		from, to string
		node     cluster.Node
	}{
		"ledger":  {r.layout.Hubs[0].Dir, other.Hubs[0].Dir, other.Hubs[0]},
		"witness": {witnessOf(r.layout.Hubs[0]), witnessOf(other.Hubs[0]), other.Hubs[0]},
		"reports": {r.layout.Cloudlets[0].Dir, other.Cloudlets[0].Dir, other.Cloudlets[0]},
	} {
		r.must(os.RemoveAll(c.to))
		r.must(os.CopyFS(c.to, os.DirFS(c.from)))
		refused(what, c.node.Command...)
		r.must(os.RemoveAll(c.to))
	}
}

func imageWithoutWitness(r *rig) {
	r.report(0, "Pelican Bridge is down")
	stolen := r.token("Stolen", access.Viewer)
	r.kill(0)
	image := r.copyDisk(0)
	r.revive(0)
	r.await(0, complete)
	r.revokeToken("Stolen", stolen, 0)
	r.kill(0)
	r.replaceDisk(0, image)
	r.must(os.RemoveAll(witnessOf(r.layout.Hubs[0])))
	r.revive(0)
	r.until("the hub serves", func(context.Context) bool {
		if r.opens(0, stolen) {
			r.Fatal("a revoked token works")
		}
		return r.opens(0, r.layout.Token)
	})
}
