package outage

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/ops/cluster"
)

func TestAnImportIsSteadyAcrossAnEnrolment(t *testing.T) {
	r := start(t, plan{})
	file := r.write("log.csv", "Phone,Text\n504-555-0101,Fire\n504-555-0102,Fire\n504-555-0103,Fire\n504-555-0104,Fire\n")
	r.settled()
	r.crest("import", file)
	r.crest("enrol", "later", "--kbps", "128")
	// The new cloudlet does not run, so it is not waited for.
	out, err := exec.Command(program, "import", file, "--dir", r.layout.Dir, "--retry-for", "0s").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "0 saved, 4 saved before") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAnImportIntoARetiredCloudletFails(t *testing.T) {
	r := start(t, plan{})
	retired := r.layout.Cloudlets[far]
	r.settled()
	r.crest("retire", retired.ID)
	r.await("it has left the fleet", func(p published) bool { return p.Complete && len(p.Producers) == 2 })
	fails := func(text string, to ...string) {
		t.Helper()
		file := r.write("log.csv", "text,producer\n"+text+","+retired.ID)
		out, err := exec.Command(program, slices.Concat([]string{"import", file, "--retry-for", "1s"}, to)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "cut off or retired") {
			t.Errorf("the row will never count, and the import gives %v: %s", err, out)
		}
	}
	r.await("its link has ended", func(published) bool { return !linked(t, retired.URL) })
	fails("Fire", "--to", retired.URL)
	revive := killHub(r)
	fails("Gas", "--dir", r.layout.Dir)
	revive()
	r.settled()
	out, err := exec.Command(program, "import", r.write("log.csv", "text,producer\nGas,"+retired.ID), "--dir", r.layout.Dir).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "1 saved,") {
		t.Errorf("once a hub answers, the import gives %v: %s", err, out)
	}
}

func linked(t *testing.T, cloudlet string) bool {
	response, err := http.Post(cloudlet+"/v1/reports/traces", "application/json", strings.NewReader("{}"))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return strings.Contains(string(answer), `"link":"up"`)
}

func TestAnImportJustAfterARetirementFails(t *testing.T) {
	r := start(t, plan{epoch: "1h"})
	r.lost = true // No epoch ends, so there is no ranking to verify.
	retired := r.layout.Cloudlets[far]
	for deadline := time.Now().Add(time.Minute); !linked(t, retired.URL) && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	r.crest("retire", retired.ID)
	out, err := exec.Command(program, "import", r.write("log.csv", "text\nFire"), "--to", retired.URL, "--retry-for", "1s").CombinedOutput()
	if err == nil {
		t.Errorf("the row will never count, and the import exits 0: %s", out)
	}
}

func TestAnImportAsksTheHubWithTheOperatorsToken(t *testing.T) {
	r := start(t, plan{})
	retired := r.layout.Cloudlets[far]
	r.settled()
	r.crest("retire", retired.ID)
	// The folder's token stands for one that has been revoked.
	path := filepath.Join(r.layout.Dir, cluster.File)
	layout, err := os.ReadFile(path)
	r.must(err)
	r.must(os.WriteFile(path, bytes.ReplaceAll(layout, []byte(r.layout.Token), []byte("revoked")), 0o600))
	run := exec.Command(program, "import", r.write("log.csv", "text,producer\nFire,"+retired.ID), "--dir", r.layout.Dir, "--retry-for", "1s")
	run.Env = append(os.Environ(), "CREST_TOKEN="+r.layout.Token)
	if out, err := run.CombinedOutput(); err != nil || !strings.Contains(string(out), "another cloudlet takes") {
		t.Errorf("%v: %s", err, out)
	}
	r.must(os.WriteFile(path, layout, 0o600))
}
