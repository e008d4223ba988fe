package hubs

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/rehearsal"
	"crest/internal/photo/phototest"
	"crest/internal/step/catalog"
)

// The scenarios mostly wait on the clock, so they go side by side.
func TestHubs(t *testing.T) {
	program := buildSettable(t)
	// On a core that serves many clusters, no handshake between hubs ends in time.
	var scenarios errgroup.Group
	scenarios.SetLimit(2 * runtime.GOMAXPROCS(0))
	play := func(name string, scenario func(*testing.T)) {
		scenarios.Go(func() error { t.Run(name, scenario); return nil })
	}
	for _, s := range []struct {
		name string
		hubs int
		run  func(*rig)
	}{
		{"a killed leader loses no ranking, ruling or photo", 3, killedLeader},
		{"a paused leader wakes as a follower", 3, pausedLeader},
		{"a leader that no cloudlet reaches hands over", 3, func(r *rig) { leaderWithoutCloudlets(r, 2) }},
		{"a leader that one cloudlet does not reach hands over", 3, func(r *rig) { leaderWithoutCloudlets(r, 1) }},
		{"a hub that is cut off publishes nothing and says so", 3, isolatedLeader},
		{"an empty disk waits for the leader", 3, func(r *rig) { lostDisk(r, false) }},
		{"an older disk waits for the leader", 3, func(r *rig) { lostDisk(r, true) }},
		{"hubs restart together, and a new machine joins", 3, restartsAndReplacement},
		{"two empty disks start from a copy of the third", 3, twoLostDisks},
		{"five hubs outlast two", 5, twoOfFive},
		{"three hubs start again from a backup", 3, restoredBackup},
		{"a lone hub starts again from a backup", 1, restoredBackup},
		{"a lone hub reuses nothing after losing its disk", 1, loneHubLosesDisk},
		{"a lone hub that keeps its witness keeps its IDs after losing its disk", 1, loneHubKeepsWitness},
		{"a lone hub that lost everything waits to be told so", 1, func(r *rig) { wholeLoss(r, false) }},
		{"a lone hub that lost everything takes a backup", 1, func(r *rig) { wholeLoss(r, true) }},
		{"three hubs that lost everything wait to be told so", 3, func(r *rig) { wholeLoss(r, false) }},
		{"three hubs that lost everything take a backup", 3, func(r *rig) { wholeLoss(r, true) }},
		{"a lone hub put back from an image reuses nothing", 1, wholeImage},
		{"a lone hub announces a restore that loses nothing", 1, restoreLosingNothing},
		{"a cloudlet that was away brings back a revocation", 1, lateMemory},
		{"a lone hub put back without its witness waits for the cloudlets", 1, imageWithoutWitness},
		{"another cluster's folders and backups are refused", 1, foreignState},
		{"a lone hub ignores a jump of its wall clock", 1, clockJumps},
		{"three hubs ignore a jump of all their wall clocks", 3, clockJumps},
		{"a lone hub that boots a day ahead keeps the cloudlets' time", 1, bootAhead},
		{"three hubs that boot a day ahead keep the cloudlets' time", 3, bootAhead},
		{"a folder from before a restore is set aside", 3, rollbackAcrossRestore},
		{"a restore by a wall clock that is behind sets no clock back", 1, restoreWithClockBehind},
		{"three hubs keep their IDs through two restores", 3, twoRestores},
		{"a hub put back from an image waits for all the others", 3, imageOfOneHub},
		{"a lone hub put back from an image gives no revision twice", 1, imageWithNoNewEvent},
		{"a photo that was hidden after the backup stays hidden", 1, hiddenAfterBackup},
		{"a restore notices a cloudlet that was rolled back", 1, restoreAndRolledBackCloudlet},
		{"a cloudlet enrolled after the backup is listed though the witness is lost", 1, enrolledAfterBackup},
		{"verify skips the steps of a retired cloudlet's lost reports", 1, lostAndRetired},
		{"verify fails without a hub's ledger", 3, absentLedger},
		{"a fleet that comes back late is waited for", 1, lateFleet},
		{"verify reads only the folder that it is given", 1, movedFolder},
		{"verify skips and names the steps of lost reports", 1, lostReports},
	} {
		play(s.name, func(t *testing.T) { s.run(start(t, program, s.hubs)) })
	}
	play("a restore announces nothing as late that was shown", func(t *testing.T) { fadedBeforeRestore(start(t, program, 1, "--window", "8")) })
	_ = scenarios.Wait() // each reports to its own test
}

func killedLeader(r *rig) {
	leader, followers := r.roles()
	event := r.report(leader, "Pelican Bridge is down", rehearsal.Photo{Bytes: func() []byte { return phototest.JPEG(1, 640, 480) }})
	_, err := r.clients[followers[0]].Rule(r.Context(), rules.Ruling{By: "ops", Action: rules.Rename, Events: []string{event.ID}, Name: "North span"})
	r.must(err)
	r.await(followers[1], func(got *ranking.Ranking) bool { return got.Events[0].Title == "North span" })

	// With the cloudlets gone too, only the other hubs can have the photo.
	for _, cloudlet := range r.nodes.Cloudlets {
		cloudlet.Kill()
	}
	r.kill(leader)
	for _, hub := range followers {
		data, err := r.clients[hub].Photo(r.Context(), event.Photos[0])
		latest, errLatest := r.clients[hub].Latest(r.Context())
		if err != nil || len(data) == 0 || errLatest != nil || !slices.Contains(latest.Events[0].Photos, event.Photos[0]) {
			r.Errorf("hub %d lacks the photo: %v, %v, %+v", hub, err, errLatest, latest)
		}
	}
	for _, cloudlet := range r.nodes.Cloudlets {
		cloudlet.Revive()
	}
	if after := r.await(followers[0], complete).Events[0]; after.ID != event.ID || after.Title != "North span" {
		r.Errorf("the event became %+v", after)
	}
	r.revive(leader)
	r.finish()
}

func pausedLeader(r *rig) {
	leader, followers := r.roles()
	r.report(leader, "Pelican Bridge is down")
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	r.nodes.Hubs[leader].Pause()
	r.report(followers[0], "fire at the refinery")
	r.nodes.Hubs[leader].Resume()
	r.finish()
}

func isolatedLeader(r *rig) {
	leader, followers := r.roles()
	event := r.report(leader, "Pelican Bridge is down")
	r.isolate(leader, true)
	cutAt := time.Now()
	r.report(followers[0], "fire at the refinery")
	r.until("the hub says that it is stale", func(ctx context.Context) bool {
		status, err := r.clients[leader].Status(ctx)
		return err == nil && !status.Fresh && status.Role == "follower"
	})
	if latest, err := r.clients[leader].Latest(r.Context()); err != nil || latest.PublishedAt.After(cutAt) {
		r.Errorf("cut off at %v, the hub gave %+v, %v", cutAt, latest, err)
	}
	if _, _, err := r.clients[leader].Revoke(r.Context(), "p0", "ops", ""); !unavailable(err) {
		r.Errorf("a decision at the hub that is cut off gave %v", err)
	}
	r.isolate(leader, false)
	r.await(leader, func(got *ranking.Ranking) bool { return len(got.Events) == 2 && got.Events[0].ID == event.ID })
	r.finish()
}

// lostDisk leaves some rankings on the leader alone: one follower never had
// them, and the other forgets them. Those two must not make a majority.
func lostDisk(r *rig, older bool) {
	leader, followers := r.roles()
	r.report(leader, "Pelican Bridge is down")
	forgetful, absent, disk := followers[0], followers[1], r.TempDir()
	if older {
		r.kill(forgetful)
		disk = r.copyDisk(forgetful)
		r.revive(forgetful)
		r.await(forgetful, complete)
	}
	r.await(absent, complete) // or it may die before it hears of the first ranking, and have none to show
	r.kill(absent)
	r.report(leader, "fire at the refinery")
	r.kill(leader, forgetful)
	r.replaceDisk(forgetful, disk)
	r.revive(forgetful, absent)

	r.until("both are up", func(ctx context.Context) bool {
		_, errForgetful := r.clients[forgetful].Latest(ctx)
		_, errAbsent := r.clients[absent].Latest(ctx)
		return unavailable(errForgetful) && errAbsent == nil
	})
	time.Sleep(4 * time.Second) // several elections' time
	if _, err := r.clients[forgetful].Latest(r.Context()); !unavailable(err) {
		r.Errorf("the hub that lost its disk gave %v", err)
	}
	if status, err := r.clients[absent].Status(r.Context()); err != nil || status.Leader != "" || status.Fresh {
		r.Errorf("the hub that had been down says %+v, %v", status, err)
	}
	r.revive(leader)
	r.finish()
}

func restartsAndReplacement(r *rig) {
	r.report(0, "Pelican Bridge is down")
	r.kill(0, 1, 2)
	r.revive(0, 1) // whole disks need no third hub to vouch for them
	r.await(0, complete)

	r.replaceDisk(2, r.TempDir())
	r.must(os.RemoveAll(witnessOf(r.layout.Hubs[2])))
	r.revive(2)
	r.await(2, complete)
	r.kill(0)
	r.await(2, complete)
	r.revive(0)
	r.finish()
}

func twoLostDisks(r *rig) {
	leader, followers := r.roles()
	r.report(leader, "Pelican Bridge is down")
	r.kill(followers...)
	r.kill(leader)
	for _, hub := range followers {
		r.replaceDisk(hub, r.layout.Hubs[leader].Dir)
	}
	r.revive(0, 1, 2)
	r.finish()
}

func twoOfFive(r *rig) {
	leader, followers := r.roles()
	r.report(leader, "Pelican Bridge is down")
	r.mustCrest("revoke", "p1", "--by", "ops")
	lacksP1 := func(got *ranking.Ranking) bool { return len(got.Missing) == 1 && got.Missing[0].ID == "p1" }
	r.await(leader, lacksP1)
	r.kill(leader, followers[0])
	r.await(followers[1], lacksP1)
	if got := r.await(followers[2], func(*ranking.Ranking) bool { return true }); !lacksP1(got) {
		r.Errorf("the new leader took the revoked cloudlet back: %+v", got)
	}
	r.verify()
}

func (r *rig) number(event ranking.Event) catalog.ID {
	id, err := catalog.ParseID(event.ID)
	r.must(err)
	return id
}

func restoredBackup(r *rig) {
	kept := r.report(0, "Pelican Bridge is down")
	backup := filepath.Join(r.TempDir(), "backup")
	r.mustCrest("backup", backup)
	lost := r.report(0, "fire at the refinery")
	if out, err := r.crest("restore", backup); err == nil || !strings.Contains(out, "stop that hub") {
		r.Errorf("restoring running hubs gave %v: %s", err, out)
	}
	all := r.all()
	r.kill(all...)
	r.mustCrest("restore", backup)
	r.revive(all...)
	for _, hub := range all {
		events := r.await(hub, func(got *ranking.Ranking) bool { return got.Complete && len(got.Events) == 2 }).Events
		if events[0].ID != kept.ID || events[1].ID != lost.ID {
			r.Errorf("%s and %s became %+v", kept.ID, lost.ID, events)
		}
		r.checkAnnounced(hub, 0)
	}
	if next := r.report(0, "flooding at the school"); r.number(next) <= r.number(lost) {
		r.Errorf("%s was given after %s", next.ID, lost.ID)
	}
	r.verify()
}

func loneHubLosesDisk(r *rig) {
	r.report(0, "Pelican Bridge is down")
	r.kill(0)
	older := r.copyDisk(0)
	r.revive(0)
	newest := r.report(0, "fire at the refinery")
	for _, disk := range []string{older, r.TempDir()} {
		last := r.await(0, complete)
		r.kill(0)
		r.replaceDisk(0, disk)
		r.must(os.RemoveAll(filepath.Join(witnessOf(r.layout.Hubs[0]), "trace"))) // which would give the events their IDs back
		r.revive(0)
		event := r.await(0, func(got *ranking.Ranking) bool { return got.Complete && len(got.Events) == 2 }).Events[1]
		if r.number(event) <= r.number(newest) {
			r.Errorf("%s was given after %s", event.ID, newest.ID)
		}
		newest = event
		r.checkAnnounced(0, 0)
		r.await(0, complete) // by now late epochs would be out
		if again, err := r.clients[0].Ranking(r.Context(), last.Epoch); err == nil {
			r.Errorf("a lost epoch was published again: %+v", again)
		}
	}
	r.verify()
}

func loneHubKeepsWitness(r *rig) {
	given := []string{r.report(0, "Pelican Bridge is down").ID}
	r.kill(0)
	older := r.copyDisk(0)
	r.revive(0)
	newest := r.report(0, "fire at the refinery")
	given = append(given, newest.ID)
	for _, loss := range []struct{ disk, next string }{{older, "flooding at the school"}, {r.TempDir(), "gas leak at the depot"}} {
		last := r.await(0, complete)
		r.kill(0)
		r.replaceDisk(0, loss.disk)
		r.revive(0)
		var ids []string
		for _, event := range r.await(0, func(got *ranking.Ranking) bool { return got.Complete && len(got.Events) == len(given) }).Events {
			ids = append(ids, event.ID)
		}
		if !slices.Equal(slices.Sorted(slices.Values(ids)), slices.Sorted(slices.Values(given))) {
			r.Errorf("%v became %v", given, ids)
		}
		r.checkAnnounced(0, 0)
		next := r.report(0, loss.next) // by now late epochs would be out
		if r.number(next) <= r.number(newest) {
			r.Errorf("%s was given after %s", next.ID, newest.ID)
		}
		newest, given = next, append(given, next.ID)
		if again, err := r.clients[0].Ranking(r.Context(), last.Epoch); err == nil {
			r.Errorf("a lost epoch was published again: %+v", again)
		}
	}
	r.verify()
}

func lostReports(r *rig) {
	r.report(0, "Pelican Bridge is down")
	cloudlet := r.nodes.Cloudlets[1]
	cloudlet.Kill()
	r.await(0, func(got *ranking.Ranking) bool { return !got.Complete })
	r.must(os.RemoveAll(cloudlet.Dir))
	cloudlet.Revive()
	r.await(0, func(got *ranking.Ranking) bool { return !got.Complete && got.Missing[0].Reason == ranking.DataLost })
	r.mustCrest("accept-loss", "p1", "--by", "ops")
	r.report(0, "fire at the refinery")
	r.nodes.Stop()
	out, err := r.crest("verify")
	if err == nil || strings.Count(out, "skipped steps") == 0 || !strings.Contains(out, "equal the centralized computation") || strings.Contains(out, " 0 rankings") {
		r.Errorf("verify gave %v: %s", err, out)
	}
}

func movedFolder(r *rig) {
	r.report(0, "Pelican Bridge is down")
	r.nodes.Stop()
	original, moved := r.layout.Dir, r.TempDir()
	r.must(os.CopyFS(moved, os.DirFS(original)))
	r.layout.Dir = moved
	r.must(os.Truncate(filepath.Join(moved, "state", "hubs", "h0", "ledger.db"), 3*int64(os.Getpagesize())))
	if out, err := r.crest("verify"); err == nil || !strings.Contains(out, "damaged") || strings.Contains(out, "goroutine") {
		r.Errorf("verifying a damaged copy gave %v: %s", err, out)
	}
	r.must(os.RemoveAll(filepath.Join(moved, "state")))
	r.must(os.Rename(filepath.Join(original, "state"), filepath.Join(moved, "state")))
	r.mustCrest("verify")
}

func lateFleet(r *rig) {
	before := r.await(0, complete)
	r.kill(0)
	for _, cloudlet := range r.nodes.Cloudlets {
		cloudlet.Pause()
	}
	r.revive(0)
	r.until("the hub is back", func(ctx context.Context) bool {
		var err error
		before, err = r.clients[0].Latest(ctx)
		return err == nil
	})
	time.Sleep(6 * time.Second)
	for _, cloudlet := range r.nodes.Cloudlets {
		cloudlet.Resume()
		time.Sleep(600 * time.Millisecond)
	}
	for epoch := r.await(0, complete).Epoch; epoch > before.Epoch; epoch-- {
		if first, err := r.clients[0].Revision(r.Context(), epoch, 1); err == nil && !first.Complete {
			r.Errorf("epoch %d went out without %+v", epoch, first.Missing)
		}
	}
}
