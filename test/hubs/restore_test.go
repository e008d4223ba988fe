package hubs

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/ops/rehearsal"
	"crest/internal/photo/phototest"
)

func (r *rig) backup() string {
	path := filepath.Join(r.TempDir(), "backup")
	r.mustCrest("backup", path)
	return path
}

func (r *rig) restore(backup string) {
	r.kill(r.all()...)
	r.mustCrest("restore", backup)
	r.revive(r.all()...)
}

func (r *rig) copyOf(dir string) string {
	image := r.TempDir()
	r.must(os.CopyFS(image, os.DirFS(dir)))
	return image
}

func (r *rig) putBack(dir, image string) {
	r.must(os.RemoveAll(dir))
	r.must(os.CopyFS(dir, os.DirFS(image)))
}

func (r *rig) rename(hub int, event ranking.Event, title string) {
	r.until("the ruling is taken", func(context.Context) bool {
		_, err := r.crest("rule", "rename", event.ID, title)
		return err == nil
	})
	r.awaitTitle(hub, title)
}

func (r *rig) awaitTitle(hub int, title string) {
	r.Helper()
	r.await(hub, func(got *ranking.Ranking) bool { return len(got.Events) > 0 && got.Events[0].Title == title })
}

// rollbackAcrossRestore gives the older folder a later term, and a longer ledger, than the restored cluster's.
func rollbackAcrossRestore(r *rig) {
	event, backup := r.report(0, "Pelican Bridge is down"), r.backup()
	for range 2 {
		leader, followers := r.roles()
		r.kill(leader)
		r.await(followers[0], complete)
		r.revive(leader)
	}
	r.rename(0, event, "Lost title")
	r.kill(r.all()...)
	older := r.copyDisk(0)
	r.restore(backup)
	r.await(0, complete)
	r.rename(0, event, "Confirmed title")
	r.kill(0)
	r.replaceDisk(0, older)
	r.revive(0)
	for _, hub := range r.all() {
		r.awaitTitle(hub, "Confirmed title")
	}
	r.verify()
}

// imageOfOneHub leaves the leader alone with a ruling, once its follower is back at the image.
func imageOfOneHub(r *rig) {
	event := r.report(0, "Pelican Bridge is down")
	leader, followers := r.roles()
	imaged, behind := followers[0], followers[1]
	r.kill(behind, imaged)
	witness := witnessOf(r.layout.Hubs[imaged])
	diskImage, witnessImage := r.copyDisk(imaged), r.copyOf(witness)
	r.revive(imaged)
	r.await(imaged, complete)
	r.rename(imaged, event, "Confirmed title")
	r.kill(leader, imaged)
	r.replaceDisk(imaged, diskImage)
	r.putBack(witness, witnessImage)
	r.revive(imaged, behind)
	r.until("the hub says what it waits for", func(context.Context) bool {
		log, _ := os.ReadFile(r.nodes.Hubs[imaged].Log)
		return bytes.Contains(log, []byte(`"waiting_for":["`+r.layout.Hubs[leader].ID+`"]`))
	})
	r.revive(leader)
	r.awaitTitle(imaged, "Confirmed title")
	r.finish()
}

func restoreAndRolledBackCloudlet(r *rig) {
	r.report(0, "Pelican Bridge is down")
	cloudlet := r.nodes.Cloudlets[1]
	stop := func() {
		cloudlet.Kill()
		r.await(0, func(got *ranking.Ranking) bool { return !got.Complete })
	}
	stop()
	older, backup := r.copyOf(cloudlet.Dir), r.backup()
	cloudlet.Revive()
	r.report(0, "fire at the refinery")
	stop()
	r.kill(0)
	r.putBack(cloudlet.Dir, older)
	r.restore(backup)
	cloudlet.Revive()
	r.await(0, func(got *ranking.Ranking) bool {
		if got.Complete {
			r.Fatalf("a cloudlet that lost counted reports passes as complete: %+v", got)
		}
		return len(got.Missing) == 1 && got.Missing[0].Reason == ranking.DataLost
	})
}

func enrolledAfterBackup(r *rig) {
	r.report(0, "Pelican Bridge is down")
	backup := r.backup()
	r.mustCrest("enrol", "p9", "--kbps", "2000")
	lacksP9 := func(got *ranking.Ranking) bool { return len(got.Missing) == 1 && got.Missing[0].ID == "p9" }
	r.await(0, lacksP9)
	was, err := r.clients[0].Fleet(r.Context())
	r.must(err)
	r.until("a cloudlet remembers", func(context.Context) bool {
		memo, _ := os.ReadFile(r.memoOf(0))
		return bytes.Contains(memo, []byte("\x02p9"))
	})
	r.loseEverything()
	r.restore(backup)
	r.await(0, lacksP9)
	now, err := r.clients[0].Fleet(r.Context())
	if r.must(err); !slices.Equal(now[2].Terms, was[2].Terms) {
		r.Errorf("it served %+v, and now %+v", was[2].Terms, now[2].Terms)
	}
}

func lostAndRetired(r *rig) {
	r.report(0, "Pelican Bridge is down")
	cloudlet := r.nodes.Cloudlets[1]
	cloudlet.Kill()
	r.await(0, func(got *ranking.Ranking) bool { return !got.Complete })
	r.must(os.RemoveAll(cloudlet.Dir))
	cloudlet.Revive()
	r.await(0, func(got *ranking.Ranking) bool { return !got.Complete && got.Missing[0].Reason == ranking.DataLost })
	r.send("fire at the refinery") // its new log grows past the old one's cuts
	r.mustCrest("retire", "p1")
	r.await(0, complete)
	r.nodes.Stop()
	if out, err := r.crest("verify"); err == nil || !strings.Contains(out, "skipped steps") || strings.Contains(out, "differ") {
		r.Errorf("verify gave %v: %s", err, out)
	}
}

func absentLedger(r *rig) {
	r.await(0, complete)
	r.nodes.Stop()
	r.must(os.RemoveAll(r.layout.Hubs[1].Dir))
	if out, err := r.crest("verify"); err == nil || !strings.Contains(out, "hub h1") {
		r.Errorf("verify gave %v: %s", err, out)
	}
}

// bootAhead removes the note of the fleet's clock, which holds for one boot only.
func bootAhead(r *rig) {
	event := r.report(0, "Pelican Bridge is down")
	r.kill(r.all()...)
	for _, hub := range r.layout.Hubs {
		r.must(os.RemoveAll(filepath.Join(witnessOf(hub), "clock")))
	}
	if len(r.layout.Hubs) > 1 { // This one cannot know that the fleet has a past.
		r.replaceDisk(2, r.TempDir())
		r.must(os.RemoveAll(witnessOf(r.layout.Hubs[2])))
	}
	r.must(r.wallClock().Set(24 * time.Hour))
	r.revive(r.all()...)
	if got := r.await(0, complete); time.Until(got.EndsAt) > time.Second || got.Events[0].ID != event.ID {
		r.Fatalf("a ranking ends at %v, with %+v", got.EndsAt, got.Events)
	}
	r.shows("/v1/status", "the jump is ignored")
	r.verify()
}

// fadedBeforeRestore expects the event's reports to be counted again, since the rankings that had them are lost.
func fadedBeforeRestore(r *rig) {
	first, backup := r.await(0, complete), r.backup()
	event := r.report(0, "Pelican Bridge is down")
	last := r.await(0, func(got *ranking.Ranking) bool { return len(got.Events) == 0 })
	r.restore(backup)
	r.until("a past ranking has the event, by its ID", func(ctx context.Context) bool {
		for epoch := first.Epoch; epoch < last.Epoch; epoch++ {
			if past, err := r.clients[0].Ranking(ctx, epoch); err == nil && len(past.Events) == 1 && past.Events[0].ID == event.ID {
				return true
			}
		}
		return false
	})
	if changes := r.changes(0); slices.ContainsFunc(changes, func(c ranking.Change) bool { return c.Type == ranking.Belated }) {
		r.Errorf("it announces %+v", changes)
	}
	r.verify()
}

// imageWithNoNewEvent loses only rankings. An announcement would be more: the hub would then begin anew, and rank no lost epoch again.
// The rig fails the test if one of their numbers is given to another.
func imageWithNoNewEvent(r *rig) {
	event := r.report(0, "Pelican Bridge is down")
	r.settle(0)
	r.kill(0)
	witness := witnessOf(r.layout.Hubs[0])
	diskImage, witnessImage := r.copyDisk(0), r.copyOf(witness)
	r.revive(0)
	shown := r.await(0, complete)
	r.await(0, complete)
	r.kill(0)
	r.replaceDisk(0, diskImage)
	r.putBack(witness, witnessImage)
	r.revive(0)
	r.until("the epoch is ranked again", func(ctx context.Context) bool {
		again, err := r.clients[0].Ranking(ctx, shown.Epoch)
		return err == nil && r.note(again) == nil
	})
	if got := r.await(0, complete); got.Revision != 1 || got.Events[0].ID != event.ID {
		r.Errorf("it goes on with %+v", got)
	}
	r.verify()
}

// hiddenAfterBackup hides a small preview, which is fetched again at the full size, and so under another ID.
func hiddenAfterBackup(r *rig) {
	r.await(0, complete)
	backup := r.backup()
	picture := func(seed uint64) rehearsal.Photo {
		return rehearsal.Photo{Bytes: func() []byte { return phototest.JPEG(seed, 640, 480) }}
	}
	event := r.report(0, "Pelican Bridge is down", picture(1))
	r.hide(event.Photos[0])
	r.restore(backup)
	r.report(0, "fire at the refinery", picture(2))
	for range 3 {
		if got := r.await(0, complete).Events[0]; got.ID != event.ID || len(got.Photos) > 0 {
			r.Fatalf("%s had the hidden photo %s, and is now %+v", event.ID, event.Photos[0].URL, got)
		}
	}
}

func (r *rig) hide(photo ranking.Photo) {
	request, err := http.NewRequestWithContext(r.Context(), http.MethodPost, r.layout.Hubs[0].URL+photo.URL+"/hide", strings.NewReader(`{"by": "ops"}`))
	r.must(err)
	request.Header.Set("Authorization", "Bearer "+r.layout.Token)
	reply, err := http.DefaultClient.Do(request)
	r.must(err)
	if r.must(reply.Body.Close()); reply.StatusCode != http.StatusOK {
		r.Fatal("hiding a photo gave", reply.Status)
	}
}

// restoreWithClockBehind leaves only the cloudlets with the fleet's time.
func restoreWithClockBehind(r *rig) {
	r.report(0, "Pelican Bridge is down")
	backup := r.backup()
	r.await(0, complete)
	last := r.await(0, complete)
	r.loseEverything()
	r.must(r.wallClock().Set(-10 * time.Minute))
	if out, err := exec.CommandContext(r.Context(), "/usr/bin/env", r.wallClock().Wrap([]string{r.program, "restore", backup, "--dir", r.layout.Dir})...).CombinedOutput(); err != nil {
		r.Fatalf("%v: %s", err, out)
	}
	r.revive(0)
	r.await(0, complete)
	r.await(0, complete) // by now late epochs would be out
	if again, err := r.clients[0].Revision(r.Context(), last.Epoch, last.Revision); err == nil {
		r.Errorf("a lost revision was published again: %+v", again)
	}
}

// twoRestores goes back to one backup twice, with a merge that is lost and an event that is not.
func twoRestores(r *rig) {
	first, backup := r.report(0, "Pelican Bridge is down"), r.backup()
	second, third := r.report(0, "fire at the refinery"), r.report(0, "flooding at the school")
	r.mustCrest("rule", "merge", second.ID, third.ID)
	r.await(0, func(got *ranking.Ranking) bool { return len(got.Events) == 2 })
	three := func(got *ranking.Ranking) bool { return got.Complete && len(got.Events) == 3 }
	r.restore(backup)
	was := r.await(0, three).Events
	r.await(0, three)
	r.restore(backup)
	sameID := func(a, b ranking.Event) bool { return a.ID == b.ID }
	if now := r.await(0, three).Events; was[0].ID != first.ID || !slices.EqualFunc(was, now, sameID) {
		r.Errorf("%+v became %+v", was, now)
	}
	r.verify()
}
