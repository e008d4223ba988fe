package whole

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"strings"
)

// Run plays a scenario in a process of its own. Progress is told of each fault, and may be nil.
func (sim Simulator) Run(ctx context.Context, s Scenario, progress io.Writer) (o Outcome) {
	input, _ := json.Marshal(s) // it holds only plain values
	var said strings.Builder
	cmd := exec.CommandContext(ctx, string(sim))
	if cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &said; progress != nil {
		cmd.Stderr = io.MultiWriter(&said, progress)
	}
	output, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(output, &o)
	}
	if err != nil {
		o.Failure = fmt.Sprintf("the simulator ended with %v: %s", err, lastWords(said.String()))
	}
	if o.HubRoundTrip = s.Cluster.HubRoundTrip; cmd.ProcessState != nil {
		o.CPU = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	return o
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
