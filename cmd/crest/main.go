// Command crest ranks citizens' reports from many field cloudlets, exactly,
// over slow links.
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
	Use:           "crest",
	Short:         "The exact top events from many field cloudlets, over slow links",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "crest:", err)
		os.Exit(1)
	}
}
