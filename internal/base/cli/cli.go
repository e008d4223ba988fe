// Package cli runs a program's commands, and sets up its logs.
package cli

import (
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/base/recent"
)

const serviceKey = "service"

// Service annotates a command whose output is a log. Its failure is logged too.
var Service = map[string]string{serviceKey: "true"}

// Main runs the command line until it ends or is interrupted, and exits.
func Main(root *cobra.Command) {
	info, err := os.Stderr.Stat()
	terminal := err == nil && info.Mode()&os.ModeCharDevice != 0
	if logs := (&impatientWriter{to: os.Stderr}); terminal {
		slog.SetDefault(slog.New(slog.NewMultiHandler(slog.Default().Handler(), recent.Process)))
		log.SetOutput(logs) // The first handler writes through package log, which SetDefault has just turned back to it.
		log.SetFlags(log.LstdFlags)
	} else {
		slog.SetDefault(slog.New(slog.NewMultiHandler(JSONLogger(logs).Handler(), recent.Process)))
	}
	root.SilenceUsage, root.SilenceErrors = true, true
	began := noteBeginning(root)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	cmd, err := root.ExecuteContextC(ctx)
	stop()
	if err == nil {
		return
	}
	switch {
	case !*began:
		fmt.Fprintf(os.Stderr, "%s: %v\n%s\n", root.Name(), strings.TrimSpace(err.Error()), hint(cmd))
	case cmd.Annotations[serviceKey] != "" && !terminal:
		slog.Error(err.Error())
	default:
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
	}
	os.Exit(1)
}

// noteBeginning returns a flag that is set once a command begins its work. An
// error before then is about the command line.
func noteBeginning(root *cobra.Command) *bool {
	began := new(bool)
	for commands := []*cobra.Command{root}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if work := commands[0].RunE; work != nil {
			commands[0].RunE = func(cmd *cobra.Command, args []string) error {
				*began = true
				return work(cmd, args)
			}
		}
	}
	return began
}

// hint says what to type next.
func hint(cmd *cobra.Command) string {
	if cmd.HasSubCommands() {
		return fmt.Sprintf("`%s --help` lists the commands.", cmd.CommandPath())
	}
	return fmt.Sprintf("Usage: %s\n`%s --help` has the rest.", cmd.UseLine(), cmd.CommandPath())
}

// JSONLogger writes an object a line, with durations in seconds.
func JSONLogger(w io.Writer) *slog.Logger {
	return slog.New(slog.NewJSONHandler(w, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Value.Kind() == slog.KindDuration {
			return slog.Float64(a.Key, float64(a.Value.Duration())/float64(time.Second))
		}
		return a
	}}))
}
