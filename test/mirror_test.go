package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"mime/multipart"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/base/durable/durabletest"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/ops/checkup"
	"crest/internal/ops/cluster"
	"crest/internal/photo/phototest"
)

// mirrored is a cluster whose only cloudlet, p0, has a mirror.
type mirrored struct {
	*running
	cloudlet, mirror *cluster.Process
}

func startMirrored(t *testing.T) *mirrored {
	t.Parallel()
	m := &mirrored{running: start(t, 1)}
	m.editMirror("add")
	m.mirror = m.Supervisor.Mirrors[0]
	m.awaitCaughtUp()
	return m
}

// editMirror restarts the cluster around a `crest mirror` command.
func (m *mirrored) editMirror(verb string) {
	m.Stop()
	out, err := m.crest("mirror", verb, "p0", "--dir", m.Dir)
	if err != nil {
		m.t.Fatal(out, err)
	}
	m.Cluster, err = cluster.Load(m.Dir)
	m.must(err)
	m.Supervisor, err = cluster.Start(m.Cluster, cluster.Supervision{OnCrash: func(err error) { m.t.Error(err) }})
	m.must(err)
	m.t.Cleanup(m.Stop)
	m.cloudlet = m.Supervisor.Cloudlets[0]
}

func (m *mirrored) awaitStatus(what string, wanted func(status.Cloudlet) bool) {
	m.t.Helper()
	var last status.Cloudlet
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if now, err := checkup.Fetch[status.Cloudlet](m.t.Context(), m.cloudlet.URL, m.cloudlet.Token); err == nil {
			if last = now; wanted(now) {
				return
			}
		}
	}
	m.t.Fatalf("no status %s; the last is %+v", what, last.Lines())
}

func (m *mirrored) awaitCaughtUp() {
	m.t.Helper()
	m.awaitStatus("caught up", func(s status.Cloudlet) bool { return s.Mirror.State == "in-step" && s.Mirror.Unmirrored == 0 })
}

// halt kills a node, and returns once it has let go of its folder.
func (m *mirrored) halt(p *cluster.Process) {
	p.Kill()
	for range 100 {
		if log, err := store.OpenReadOnly(p.Dir); err == nil {
			m.must(log.Close())
			return
		}
	}
	m.t.Fatalf("%s stays locked", p.Dir)
}

// swapDisk halts a node, and gives it a copy of an image, or no folder for "".
func (m *mirrored) swapDisk(p *cluster.Process, image string) {
	m.halt(p)
	m.must(os.RemoveAll(p.Dir))
	if image != "" {
		m.must(os.CopyFS(p.Dir, os.DirFS(image)))
	}
}

// swapMachine is swapDisk for a cloudlet that loses its witness too.
func (m *mirrored) swapMachine(image string) {
	m.swapDisk(m.cloudlet, image)
	settings, err := config.LoadCloudlet(m.cloudlet.Config)
	m.must(err)
	m.must(os.Remove(settings.Witness))
}

func (m *mirrored) image(p *cluster.Process) string {
	m.halt(p)
	defer p.Revive()
	dir := m.t.TempDir()
	m.must(os.CopyFS(dir, os.DirFS(p.Dir)))
	return dir
}

type receipt struct {
	Status         int
	Seq            uint64
	Mirrored, Held bool
}

var picture = phototest.JPEG(1, 64, 48)

// photoOf gives a photo of its own to every report whose id ends in 0.
func photoOf(id string) []byte {
	if id[len(id)-1] != '0' {
		return nil
	}
	return slices.Concat(picture, []byte(id))
}

// post retries until the cloudlet has taken the report.
func (m *mirrored) post(id string) (got receipt) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	part, _ := form.CreateFormField("report")
	_ = json.NewEncoder(part).Encode(bridge(id))
	part, _ = form.CreateFormFile("photo", "photo.jpg")
	_, _ = part.Write(photoOf(id))
	form.Close()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if reply, err := http.Post(m.cloudlet.URL+"/v1/reports", form.FormDataContentType(), bytes.NewReader(body.Bytes())); err == nil {
			got = receipt{Status: reply.StatusCode}
			err = json.NewDecoder(reply.Body).Decode(&got)
			if reply.Body.Close(); err == nil && got.Status < http.StatusInternalServerError {
				return got
			}
		}
	}
	m.t.Errorf("report %s was never answered", id)
	return got
}

// wantCounted checks a complete ranking's score, and then every ranking so far.
func (m *mirrored) wantCounted(reports int) {
	m.t.Helper()
	got := m.await("that is complete", complete)
	if len(got.Events) != 1 || got.Events[0].Score != uint64(reports) {
		m.t.Errorf("%d reports were acknowledged, and the ranking is %+v", reports, got)
	}
	steps, err := m.hub.Steps(m.t.Context())
	m.must(err)
	m.Stop()
	if out, err := m.crest("verify", "--dir", m.Dir); err != nil {
		m.t.Error(out, err)
	}
	m.wantRanked(steps, got)
}

// wantRanked checks that the stopped cloudlet's export gives a published ranking again.
func (m *mirrored) wantRanked(steps *ranking.Steps, published *ranking.Ranking) {
	m.t.Helper()
	dir := m.t.TempDir()
	exportFile, stepsFile := filepath.Join(dir, "p0.jsonl"), filepath.Join(dir, "steps.json")
	export, err := m.crest("export", "--dir", m.Dir, "p0", "--photos", filepath.Join(dir, "photos"))
	m.must(err)
	encoded, _ := json.Marshal(steps)
	m.must(errors.Join(os.WriteFile(exportFile, []byte(export), 0o600), os.WriteFile(stepsFile, encoded, 0o600)))
	out, err := exec.CommandContext(m.t.Context(), m.program, "rank", exportFile, "--steps", stepsFile).Output()
	m.must(err)
	for line := range bytes.Lines(out) {
		var again ranking.Ranking
		if json.Unmarshal(line, &again) == nil && again.Epoch == published.Epoch && again.Revision == published.Revision &&
			len(again.Events) == 1 && again.Events[0].Score == published.Events[0].Score {
			return
		}
	}
	m.t.Errorf("%+v was published, and the export ranks as\n%s", published, out)
}

// load posts from several phones until stopped, and records the receipts.
type load struct {
	receipts sync.Map
	sent     atomic.Int64
	stop     func()
}

func (m *mirrored) startLoad() *load {
	var stopped atomic.Bool
	var phones sync.WaitGroup
	l := &load{stop: func() { stopped.Store(true); phones.Wait() }}
	m.t.Cleanup(l.stop)
	for phone := range 8 {
		phones.Go(func() {
			for n := 0; !stopped.Load(); n++ {
				id := fmt.Sprint(phone, "-", n)
				l.receipts.Store(id, m.post(id))
				l.sent.Add(1)
			}
		})
	}
	return l
}

// runOn waits for a hundred more receipts.
func (l *load) runOn(t *testing.T) {
	for until := l.sent.Load() + 100; l.sent.Load() < until && !t.Failed(); {
		time.Sleep(time.Millisecond)
	}
}

// wantHeldBy checks receipts against the folder of a stopped node.
func (m *mirrored) wantHeldBy(p *cluster.Process, l *load, covered func(receipt) bool) {
	m.t.Helper()
	log, err := store.OpenReadOnly(p.Dir)
	m.must(err)
	defer log.Close()
	ids := map[uint64]string{}
	m.must(log.Scan(0, log.Head(), func(s store.Saved) error { ids[s.Seq] = s.Report.ID; return nil }))
	for id, value := range l.receipts.Range {
		if r := value.(receipt); covered(r) {
			if photo, _ := log.Photo(r.Seq, 0); ids[r.Seq] != id || !bytes.Equal(photo, photoOf(id.(string))) {
				m.t.Fatalf("report %s got %+v, where %s holds %q and %d bytes of photo", id, r, p.Dir, ids[r.Seq], len(photo))
			}
		}
	}
}

func everyReceipt(receipt) bool { return true }

func TestKillingEitherSideOfAMirrorLosesNothing(t *testing.T) {
	m := startMirrored(t)
	l := m.startLoad()
	for _, victims := range slices.Repeat([][]*cluster.Process{{m.cloudlet}, {m.mirror}, {m.mirror, m.cloudlet}}, 2) {
		l.runOn(t)
		for _, p := range victims {
			p.Kill()
		}
		if victims[0] == m.mirror {
			m.halt(m.mirror)
			m.wantHeldBy(m.mirror, l, func(r receipt) bool { return r.Mirrored })
		}
		for _, p := range victims {
			p.Revive()
		}
		m.awaitStatus("in step", func(s status.Cloudlet) bool { return s.Mirror.State == "in-step" })
	}
	l.stop()
	m.awaitCaughtUp()
	m.wantCounted(int(l.sent.Load()))
	m.wantHeldBy(m.cloudlet, l, everyReceipt)
	m.wantHeldBy(m.mirror, l, everyReceipt)
}

func TestADiskSwappedUnderLoadIsRestoredUnaided(t *testing.T) {
	m := startMirrored(t)
	l := m.startLoad()
	l.runOn(t)
	older := m.image(m.cloudlet)
	// A cloudlet whose mirror had fallen behind is rightly data-lost after the swap.
	needMirrored := func() {
		for _, r := range l.receipts.Range {
			if !r.(receipt).Mirrored {
				t.Skip("the machine is too loaded for the mirror to keep up")
			}
		}
	}
	for _, image := range []string{"", older} {
		needMirrored()
		m.await("that is complete", complete)
		l.runOn(t)
		m.swapDisk(m.cloudlet, image)
		m.cloudlet.Revive()
	}
	l.runOn(t)
	l.stop()
	needMirrored()
	m.wantCounted(int(l.sent.Load()))
	m.wantHeldBy(m.cloudlet, l, everyReceipt)
}

func TestADiskSwappedAsSoonAsAPauseEndsIsRestoredUnaided(t *testing.T) {
	m := startMirrored(t)
	m.post("a")
	m.await("that is complete", complete)
	m.cloudlet.Pause()
	time.Sleep(3 * time.Second)
	m.cloudlet.Resume()
	m.awaitCaughtUp()
	m.swapDisk(m.cloudlet, "")
	m.cloudlet.Revive()
	m.wantCounted(1)
}

func TestACloudletCarriesOnWithoutItsMirror(t *testing.T) {
	m := startMirrored(t)
	m.post("before-0")
	faults := []struct{ begin, end func() }{
		{m.mirror.Pause, m.mirror.Resume},
		{func() { m.halt(m.mirror) }, m.mirror.Revive},
		{func() { m.swapDisk(m.mirror, "") }, m.mirror.Revive},
	}
	for i, fault := range faults {
		m.awaitCaughtUp()
		fault.begin()
		if got := m.post(fmt.Sprint(i, "-0")); got != (receipt{Status: http.StatusCreated, Seq: uint64(i + 2)}) {
			t.Errorf("fault %d: %+v", i, got)
		}
		m.await("that is complete", complete)
		m.awaitStatus("that shows the fault", func(s status.Cloudlet) bool {
			return s.Mirror.State != "in-step" && s.Mirror.Unmirrored > 0 && s.Link.Up && s.Clock.SkewS != nil && s.Disk.FreeBytes > 0
		})
		fault.end()
	}
	m.awaitCaughtUp()

	// The disk is then lost while the mirror is down too.
	m.halt(m.mirror)
	m.swapMachine("")
	m.cloudlet.Revive()
	if got := m.post("held-0"); got != (receipt{Status: http.StatusAccepted, Held: true}) {
		t.Errorf("with an empty disk and no mirror: %+v", got)
	}
	m.await("without p0", missing("p0", ranking.Unreachable))
	m.mirror.Revive()
	m.awaitCaughtUp()
	if got := m.post("held-0"); got.Status != http.StatusOK || got.Seq != 6 {
		t.Errorf("a retry of the held report: %+v", got)
	}
	// The mirror went first, so nobody can say that seq 5 was never given.
	m.acceptLoss()
	m.wantCounted(5)
}

// acceptLoss waits until p0 is listed as data-lost, and plays the operator.
func (m *mirrored) acceptLoss() {
	m.t.Helper()
	m.await("that says that p0 lost data", missing("p0", ranking.DataLost))
	if out, err := m.crest("accept-loss", "p0", "--dir", m.Dir, "--by", "operator"); err != nil {
		m.t.Fatal(out, err)
	}
}

func TestLogsThatWereMergedStillVerify(t *testing.T) {
	m := startMirrored(t)
	m.post("a")
	m.awaitCaughtUp()
	settings, err := config.LoadCloudlet(m.cloudlet.Config)
	m.must(err)
	m.await("that is complete", complete)
	hub := m.Supervisor.Hubs[0]
	hub.Kill() // No hub counts b or hears the start before it, so the rollback passes until the mirror is back.
	putWitnessBack := durabletest.Image(t, settings.Witness)
	older := m.image(m.cloudlet)
	m.post("b")
	m.awaitCaughtUp()
	m.halt(m.mirror)
	m.swapDisk(m.cloudlet, older)
	putWitnessBack()
	m.cloudlet.Revive()
	hub.Revive()
	m.post("c")
	m.await("that is complete", complete)
	m.mirror.Revive()
	m.acceptLoss()
	m.wantCounted(3)
}

func TestCountedReportsThatTheMirrorMissedAreReportedLost(t *testing.T) {
	m := startMirrored(t)
	m.post("a")
	m.awaitCaughtUp()
	m.halt(m.mirror)
	m.post("b")
	m.await("that is complete", complete)
	m.swapDisk(m.cloudlet, "")
	m.mirror.Revive()
	m.cloudlet.Revive()
	m.acceptLoss()
	m.await("that is complete again", complete)
	m.editMirror("remove")
	m.awaitStatus("without a mirror", func(s status.Cloudlet) bool { return s.Mirror == nil && s.Saved-s.Lost == 1 })
	if got := m.await("that is complete", complete); got.Events[0].Score != 1 {
		t.Errorf("the ranking is %+v", got)
	}
}

func TestARolledBackFolderWaitsForItsMirrorAndThenLacksNothing(t *testing.T) {
	m := startMirrored(t)
	m.post("a")
	older := m.image(m.cloudlet)
	m.post("b")
	m.awaitCaughtUp()
	m.halt(m.mirror)
	m.swapDisk(m.cloudlet, older)
	m.cloudlet.Revive()
	if got := m.post("c"); !got.Held {
		t.Errorf("a log that is known to be short gave %+v", got)
	}
	m.mirror.Revive()
	m.awaitCaughtUp()
	m.wantCounted(3)
}

func TestALossThatOnlyTheWitnessKnowsOfIsReported(t *testing.T) {
	m := startMirrored(t)
	m.post("a")
	m.await("that is complete", complete)
	hub := m.Supervisor.Hubs[0]
	hub.Kill()
	m.awaitCaughtUp()
	m.halt(m.mirror)
	older := m.image(m.cloudlet)
	m.post("b")
	m.swapDisk(m.cloudlet, older)
	for _, p := range []*cluster.Process{m.mirror, m.cloudlet, hub} {
		p.Revive()
	}
	m.acceptLoss()
}

// A mirror that stalls, as on a loaded machine, cannot vouch for the time before the swap. The witness can.
func TestADiskSwappedWhileTheMirrorStallsIsRestoredUnaided(t *testing.T) {
	m := startMirrored(t)
	m.post("a")
	m.awaitCaughtUp()
	m.mirror.Pause()
	m.awaitStatus("that shows the stall", func(s status.Cloudlet) bool { return s.Mirror.State != "in-step" })
	time.Sleep(3 * time.Second)
	m.swapDisk(m.cloudlet, "")
	m.mirror.Resume()
	m.cloudlet.Revive()
	m.awaitCaughtUp()
	m.wantCounted(1)
}
