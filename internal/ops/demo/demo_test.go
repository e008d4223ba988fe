package demo

import (
	"bufio"
	"context"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"crest/internal/ops/cluster/clustertest"
)

func TestDemoRanksLosesACloudletRecoversAndCleansUp(t *testing.T) {
	watchDemo(t, `The link of (\w+) is cut`, `the district's leaders in epoch .*\n +1\. [EQ]-\S+ score \d+: \S`, "--epoch", "4s", "--no-parishes")
}

func TestDemoShowsAParishAndCutsItOff(t *testing.T) {
	watchDemo(t, `The parish of .* is cut off: (\w+)`, `the smallest:\n +1\. E-\S+ score \d+: \S(.*\n)+ +Its commander's board .*#token=\w`)
}

// watchDemo is given the patterns of the line that names a cut cloudlet, and of a district's leaders.
func watchDemo(t *testing.T, cut, leaders string, flags ...string) {
	program, temp := clustertest.Build(t), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, append([]string{"demo", "--for", "2m"}, flags...)...)
	cmd.Env = append(os.Environ(), "TMPDIR="+temp)
	out, err := cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}

	var transcript strings.Builder
	lines := bufio.NewScanner(out)
	await := func(pattern string) []string {
		t.Helper()
		for wanted := regexp.MustCompile(pattern); lines.Scan(); {
			transcript.WriteString(lines.Text() + "\n")
			if match := wanted.FindStringSubmatch(lines.Text()); match != nil {
				return match
			}
		}
		t.Fatalf("the demo ended (%v) without %q:\n%s", cmd.Wait(), pattern, &transcript)
		return nil
	}
	board := await(`^Board: (http://127\.0\.0\.1:\d+/)#token=\w+$`)[1]
	if status := statusOf(board); status != http.StatusOK {
		t.Errorf("the board answers %d", status)
	}
	if status := statusOf(await(`^Report form of \w+: (\S+)$`)[1]); status != http.StatusOK {
		t.Errorf("the form answers %d", status)
	}
	id := await(cut)[1]
	await(`PARTIAL: .*` + id)
	await(`^Revision \d+ of the ranking at .* is complete: all 12 cloudlets`)
	await(`^Ranking at `)
	await(`^ +1 +E-\d+ +\d+ +\d+ +\d+ +[1-3] +\w+ +\S`) // a top event, with a photo
	for ranked := regexp.MustCompile(leaders); !ranked.MatchString(transcript.String()); {
		await(``) // any line
	}

	_ = cmd.Process.Signal(os.Interrupt)
	await(`^Stopped`)
	if err := cmd.Wait(); err != nil || strings.Contains(transcript.String(), "refused") || !strings.Contains(transcript.String(), "on the board's Calls page") {
		t.Errorf("the demo ended with %v:\n%s", err, &transcript)
	}
	if statusOf(board) != 0 {
		t.Error("the hub outlived the demo")
	}
	left, _ := os.ReadDir(temp)
	for _, entry := range left {
		if entry.IsDir() {
			t.Errorf("the demo left %s behind", entry.Name())
		}
	}
}

// statusOf returns 0 if nothing answers.
func statusOf(url string) int {
	response, err := http.Get(url)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}
