package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/ops/demo"
)

func init() {
	var o demo.Options
	var limit time.Duration
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Replay a hurricane through a small cluster on this machine",
		Long: `Start a hub and a dozen cloudlets as separate processes behind slow emulated
links, replay a generated hurricane, and print the board's address and each
ranking. It needs no root, network or set-up, and removes its files when it stops.`,
		Example: "  crest demo\n  crest demo --for 90s",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if limit < 0 {
				return errors.New("--for cannot be negative; give a duration such as 90s")
			}
			if o.Program, err = os.Executable(); err != nil {
				return err
			}
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			if limit > 0 {
				defer time.AfterFunc(limit, stop).Stop()
			}
			return demo.Run(ctx, o, cmd.OutOrStdout())
		},
	}
	cmd.Flags().DurationVar(&limit, "for", 0, "stop after this long (default: run until interrupted)")
	cmd.Flags().DurationVar(&o.Epoch, "epoch", 10*time.Second, "the time between rankings")
	cmd.Flags().BoolVar(&o.NoParishes, "no-parishes", false, "leave the districts out, as epochs under about 6 s need")
	root.AddCommand(cmd)
}
