package outage

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/model/report"
)

// That a ranking has counted a plea does not show that the hubs have its call.
func TestAHubPassesOnABundlesPleaThatHasLeftTheWindow(t *testing.T) {
	r := start(t, plan{window: "2"})
	r.settled()
	r.call(household(0, attic))
	counted := r.awaitAny("the plea counts", func(p published) bool { return len(p.Events) > 0 })
	r.await("it has left the window", func(p published) bool { return p.Epoch > counted.Epoch+4 })
	cut(r, far)
	bundle := filepath.Join(t.TempDir(), "p2.zip")
	r.crest("bundle", "take", bundle, "p2")
	out, err := exec.Command(program, "bundle", "load", bundle, "--hub", r.layout.Hubs[r.hub].URL, "--token", r.layout.Token).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "and 0 were saved before") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAHubLeavesOutABundlesLapsedReportsOfNoCaller(t *testing.T) {
	r := start(t, plan{window: "2"})
	r.settled()
	saveAtOnce(r, far, []report.Report{household(0, attic), household(0, "The power is out"), household(1, "The power is out")})
	counted := r.awaitAny("the plea counts", func(p published) bool { return len(p.Events) > 0 })
	r.await("it has left the window", func(p published) bool { return p.Epoch > counted.Epoch+5 })
	cut(r, far)
	bundle := filepath.Join(t.TempDir(), "p2.zip")
	r.crest("bundle", "take", bundle, "p2")
	out, err := exec.Command(program, "bundle", "load", bundle, "--hub", r.layout.Hubs[r.hub].URL, "--token", r.layout.Token).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "Of its reports, 2 are now saved") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestABundleBringsAnOldCallsPhotoFromAMachineThatHasBeenReplaced(t *testing.T) {
	r := start(t, plan{window: "2"})
	r.settled()
	r.send(far, scene{attic, depot.lat, depot.lon}, "ana", true)
	id := r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) == 1 }).Calls[0].ID
	counted := r.awaitAny("the plea counts", func(p published) bool { return len(p.Events) > 0 })
	r.await("it has left the window", func(p published) bool { return p.Epoch > counted.Epoch+4 })
	kill(r, far)
	bundle := filepath.Join(t.TempDir(), "p2.zip")
	r.crest("bundle", "take", bundle, "p2")
	r.crest("enrol", "p2", "--replace")
	r.crest("bundle", "load", bundle)
	r.until("the call has its photo", func() bool {
		return len(get[struct{ Photos []struct{} }](r, "/v1/calls/"+id+"/photos").Photos) == 1
	})
}
