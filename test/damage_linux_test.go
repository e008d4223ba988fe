package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store/index"
	"crest/internal/cloudlet/store/tape"
	"crest/internal/model/ranking"
)

// indexedReports are enough to give the index a file.
const indexedReports = index.RunPairs/2 + 2000

// The places of the log's roots.
const firstRoot, secondRoot = tape.PrefaceBytes, tape.PrefaceBytes + tape.SlotBytes

// postMany sends the reports that have the seqs from first to last, and wants one status for all.
func (r *running) postMany(first, last, status int) {
	r.t.Helper()
	const batchReports = 2000
	for seq := first; seq <= last; {
		var batch bytes.Buffer
		end := min(seq+batchReports, last+1)
		for n := seq; n < end; n++ {
			r.must(json.NewEncoder(&batch).Encode(bridge(fmt.Sprint("a", n))))
		}
		reply, err := http.Post(r.Cluster.Cloudlets[0].URL+"/v1/reports/batch", "", &batch)
		r.must(err)
		for receipts := json.NewDecoder(reply.Body); seq < end; seq++ {
			var got receipt
			if err := receipts.Decode(&got); got.Status != status || got.Seq != uint64(seq) {
				r.t.Fatalf("report %d gets %+v: %v", seq, got, err)
			}
		}
		reply.Body.Close()
	}
}

// damage changes in place each of the cloudlet's files that a pattern matches.
func (r *running) damage(pattern string, change func(image []byte)) {
	r.t.Helper()
	paths, _ := filepath.Glob(filepath.Join(r.Cluster.Cloudlets[0].Dir, pattern))
	if len(paths) == 0 {
		r.t.Fatalf("the cloudlet has no %s", pattern)
	}
	for _, path := range paths {
		image, err := os.ReadFile(path)
		r.must(err)
		change(image)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		r.must(err)
		_, err = file.Write(image)
		r.must(errors.Join(err, file.Close()))
	}
}

// damageIndexAndFirstReport stops the cluster, and flips a bit in each.
func (r *running) damageIndexAndFirstReport() {
	r.Stop()
	r.damage("index/*", func(image []byte) { image[len(image)*3/4] ^= 0x40 })
	r.damage("reports.db", func(image []byte) { image[tape.BodyAt+1] ^= 0x40 })
}

// restart starts a stopped cluster, and gives its cloudlet 1 GB of memory.
func (m *mirrored) restart() {
	node := &m.Cluster.Cloudlets[0]
	node.Command = append([]string{"prlimit", "--data=1000000000"}, node.Command...)
	m.up()
	m.cloudlet = m.Supervisor.Cloudlets[0]
}

func TestWithoutAMirrorADamagedIndexAndReportCostThatReportAlone(t *testing.T) {
	t.Parallel()
	m := &mirrored{running: start(t, 1)}
	m.postMany(1, indexedReports, http.StatusCreated)
	m.damageIndexAndFirstReport()
	m.restart()
	m.awaitStatus("with one report lost", func(s status.Cloudlet) bool { return s.Lost == 1 })
	m.Stop()
	export, err := exec.CommandContext(t.Context(), m.program, "export", "--dir", m.Dir, "p0").Output()
	if left := strings.Count(string(export), "Pelican"); left != indexedReports-1 {
		t.Errorf("%d of %d reports are left: %v", left, indexedReports, err)
	}
}

func TestWithAMirrorADamagedIndexAndReportCostNothing(t *testing.T) {
	m := startMirrored(t)
	m.postMany(1, indexedReports, http.StatusCreated)
	m.awaitCaughtUp()
	m.damageIndexAndFirstReport()
	m.restart()
	m.post("new")
	m.await("of every report", func(r *ranking.Ranking) bool { return r.Complete && r.Events[0].Score == indexedReports+1 })
}

func TestDamagedLengthsNeitherFillTheMemoryNorLoseAReport(t *testing.T) {
	m := startMirrored(t)
	m.postMany(1, 100, http.StatusCreated)
	m.awaitCaughtUp()
	m.Stop()
	m.damage("reports.db", func(image []byte) { image[firstRoot], image[secondRoot], image[tape.BodyAt] = 0x7f, 0x7f, 0x7f })
	m.restart()
	m.post("new")
	m.wantCounted(101)
}

func TestRetriesThatMeetAnEmptiedPageOfTheIndexAreNotSavedAgain(t *testing.T) {
	t.Parallel()
	r := start(t, 1)
	r.postMany(1, indexedReports, http.StatusCreated)
	r.Stop()
	r.damage("index/*", func(image []byte) { clear(image[2*tape.PageBytes:][:tape.PageBytes]) })
	r.up()
	for seq := uint64(1); seq <= 2000; seq++ { // One that meets the damage may be asked to try again.
		if got, status := r.send(0, bridge(fmt.Sprint("a", seq))); status != http.StatusOK || got.Seq != seq {
			t.Fatalf("a retry of report %d gets %d and seq %d", seq, status, got.Seq)
		}
	}
	r.postMany(1, indexedReports, http.StatusOK)
}

func TestACrashThatDamagesTheNewestRootDropsNoReportUnnoticed(t *testing.T) {
	t.Parallel()
	for _, reports := range []int{11, 30, 300} {
		m := &mirrored{running: start(t, 1)}
		hub, cloudlet := m.Supervisor.Hubs[0], m.Supervisor.Cloudlets[0]
		hub.Kill() // It must not hear of them.
		m.postMany(1, 10, http.StatusCreated)
		m.postMany(11, reports, http.StatusCreated)
		m.halt(cloudlet)
		m.damage("reports.db", func(image []byte) {
			newest, other := image[firstRoot:][:tape.PageBytes], image[secondRoot:][:tape.PageBytes]
			if hasLowerNumber := bytes.Compare(newest[16:24], other[16:24]) < 0; hasLowerNumber {
				newest = other
			}
			clear(newest)
		})
		hub.Revive()
		cloudlet.Revive()
		got := m.await("that is complete or owns up", func(r *ranking.Ranking) bool { return r.Complete || missing("p0", ranking.DataLost)(r) })
		if got.Complete && (len(got.Events) != 1 || got.Events[0].Score != uint64(reports)) {
			t.Errorf("%d reports have receipts, and the ranking is %+v", reports, got)
		}
		m.Stop()
	}
}

func TestACloudletWhoseRootsAreWipedGoesOnSavingAndStopsWhenAsked(t *testing.T) {
	t.Parallel()
	r := lay(t, 1, "--epoch", "1s", "--window", "all")
	command := r.Cluster.Cloudlets[0].Command
	cloudlet := exec.CommandContext(t.Context(), command[0], command[1:]...)
	r.must(cloudlet.Start())
	r.send(0, bridge("a1"))
	r.postMany(2, 10, http.StatusCreated)
	r.damage("reports.db", func(image []byte) { clear(image[:min(tape.BodyAt, len(image))]) })
	for seq := 11; seq <= 13; seq++ {
		r.postMany(seq, seq, http.StatusCreated)
	}
	r.must(errors.Join(cloudlet.Process.Signal(syscall.SIGTERM), cloudlet.Wait()))
	r.up()
	r.postMany(1, 13, http.StatusOK)
}
