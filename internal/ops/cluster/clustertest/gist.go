package clustertest

import (
	"fmt"
	"os"
	"regexp"
	"strings"
)

const gistLines, gistWidth = 60, 400

var (
	// routine is a first ranking that lacks nobody.
	routine = regexp.MustCompile(`"msg":"published".*"revision":1,.*"missing":0,`)
	clutter = regexp.MustCompile(`^\{"time":"[^T]*T|Z","level"|,"effort":.*|"`)
)

// Gist returns the end of a node's log, for a test that has failed. Of each run of routine rankings it has the first and the last.
func Gist(log string) string {
	text, err := os.ReadFile(log)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	isRoutine := func(i int) bool { return i >= 0 && i < len(lines) && routine.MatchString(lines[i]) }
	var kept []string
	for i, line := range lines {
		if !isRoutine(i-1) || !isRoutine(i) || !isRoutine(i+1) {
			kept = append(kept, fmt.Sprintf("%.*s", gistWidth, clutter.ReplaceAllString(line, "")))
		}
	}
	return strings.Join(kept[max(0, len(kept)-gistLines):], "\n")
}
