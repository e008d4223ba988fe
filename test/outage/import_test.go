package outage

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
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
	// succeeds returns an error if an import of a row for that cloudlet exits 0.
	succeeds := func(text string, to ...string) error {
		file := r.write("log.csv", "text,producer\n"+text+","+retired.ID)
		out, err := exec.Command(program, append([]string{"import", file}, to...)...).CombinedOutput()
		if err != nil {
			return nil //nolint:nilerr // a failure is the right outcome
		}
		return fmt.Errorf("the row will never count, and the import exits 0: %s", out)
	}
	knownbug.Always(t, "import-to-retired", succeeds("Fire", "--to", retired.URL))
	revive := killHub(r)
	knownbug.Always(t, "import-without-hub", succeeds("Gas", "--dir", r.layout.Dir))
	revive()
	r.settled()
}
