package whole

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/base/sleep"
)

// Run plays a scenario in a process of its own. Progress is told of each fault, and may be nil.
func (sim Simulator) Run(ctx context.Context, s Scenario, progress io.Writer) (o Outcome) {
	input, _ := json.Marshal(s) // it holds only plain values
	var said strings.Builder
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	cmd := exec.CommandContext(ctx, string(sim))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) } // Go then prints where it is.
	if cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &said; progress != nil {
		cmd.Stderr = io.MultiWriter(&said, progress)
	}
	var output bytes.Buffer
	cmd.Stdout = &output
	err := cmd.Start()
	if err == nil {
		if s.Bench == nil {
			go func() { end(awaitCPU(ctx, cmd.Process.Pid, s.patience())) }()
		}
		err = cmd.Wait()
	}
	if err == nil {
		err = json.Unmarshal(output.Bytes(), &o)
	}
	if errors.Is(context.Cause(ctx), errStillRuns) {
		o.Failure = fmt.Sprintf("it still ran after %v of CPU time, so some code may loop without waiting. It was in %s", s.patience(), whereItRan(said.String()))
	} else if err != nil {
		o.Failure = fmt.Sprintf("the simulator ended with %v: %s", err, lastWords(said.String()))
	}
	if cmd.ProcessState != nil {
		o.CPU = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	return o
}

var errStillRuns = errors.New("the simulator still runs")

// awaitCPU returns errStillRuns once a process has computed for some time, or has been there for six times as long. A busy machine is no fault of its.
func awaitCPU(ctx context.Context, pid int, limit time.Duration) error {
	for began := time.Now(); sleep.For(ctx, time.Second); {
		var used unix.Timespec
		_ = unix.ClockGettime(int32(^pid<<3|2), &used) // as clock_getcpuclockid does; a process that has ended has used none
		if time.Duration(used.Nano()) > limit || time.Since(began) > 6*limit {
			return errStillRuns
		}
	}
	return nil
}

// patience is about ten times the CPU time that a torture needs.
func (s Scenario) patience() time.Duration {
	size := float64(s.Load.For/s.Cluster.Epoch) / UsualEpochs * float64(s.Cluster.Cloudlets) / 5
	return time.Duration(max(size, 1) * float64(10*time.Minute))
}

// whereItRan returns the innermost few of crest's lines in a dump of Go's stacks, whose first is the one that ran.
func whereItRan(said string) string {
	_, stacks, _ := strings.Cut(said, "SIGQUIT")
	return strings.Join(regexp.MustCompile(`internal/(hub|cloudlet|link|rounds|step|model|ops|lab)/\S+\.go:\d+`).FindAllString(stacks, 5), ", ")
}

// lastWords returns the head of a Go panic, or else the last line.
func lastWords(said string) (words string) {
	for line := range strings.Lines(said) {
		if words = strings.TrimSpace(line); strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			break
		}
	}
	return words
}
