// Command crest-bench makes workloads, and measures crest's speed and the
// quality of its events on them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// root gains its subcommands from the files beside this one.
var root = &cobra.Command{
	Use:           "crest-bench",
	Short:         "Make workloads, and measure crest on them",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "crest-bench:", err)
		os.Exit(1)
	}
}
