package cli

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestALogEntryIsOneLineOfJSON(t *testing.T) {
	var out strings.Builder
	JSONLogger(&out).Warn("late", "delay", 1500*time.Millisecond, "error", errors.New("two\nlines"))
	if want := `"level":"WARN","msg":"late","delay":1.5,"error":"two\nlines"}` + "\n"; !strings.HasSuffix(out.String(), want) {
		t.Errorf("got %s", &out)
	}
}

func TestOnlyAWrongCommandLineGetsAHint(t *testing.T) {
	for args, wantHint := range map[string]string{
		"rank file": "",
		"rank":      "Usage: crest rank FILE",
		"rnak":      "`crest --help` lists",
	} {
		root := &cobra.Command{Use: "crest", SilenceErrors: true, SilenceUsage: true}
		root.AddCommand(&cobra.Command{Use: "rank FILE", Args: cobra.ExactArgs(1), RunE: func(*cobra.Command, []string) error { return errors.New("failed") }})
		began := noteBeginning(root)
		root.SetArgs(strings.Fields(args))
		if cmd, err := root.ExecuteC(); err == nil || *began != (wantHint == "") || !strings.HasPrefix(hint(cmd), wantHint) {
			t.Errorf("%q: began %v, with %v and %q", args, *began, err, hint(cmd))
		}
	}
}
