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
)

// Run plays a scenario in a process of its own. Progress is told of each fault, and may be nil.
func (sim Simulator) Run(ctx context.Context, s Scenario, progress io.Writer) (o Outcome) {
	input, _ := json.Marshal(s) // it holds only plain values
	var said strings.Builder
	if s.Bench == nil {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, s.patience())
		defer cancel()
	}
	cmd := exec.CommandContext(ctx, string(sim))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) } // Go then prints where it is.
	if cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &said; progress != nil {
		cmd.Stderr = io.MultiWriter(&said, progress)
	}
	output, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(output, &o)
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		o.Failure = fmt.Sprintf("it still ran after %v, so some code may loop without waiting. It was in %s", s.patience(), whereItRan(said.String()))
	} else if err != nil {
		o.Failure = fmt.Sprintf("the simulator ended with %v: %s", err, lastWords(said.String()))
	}
	if cmd.ProcessState != nil {
		o.CPU = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	return o
}

// patience is about ten times the real time that a torture needs.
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
