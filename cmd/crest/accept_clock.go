package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/ops/client"
)

func init() {
	var (
		hub    hubFlags
		record recordFlags
	)
	cmd := &cobra.Command{
		Use:   "accept-clock",
		Short: "Have the fleet follow a correction of the hubs' wall clocks",
		Long: `Running hubs ignore a jump of their wall clocks. If the new time is the right one,
this has the fleet take it. A step forward is made at once and cannot be undone, so
check the time first. A step back, of up to an hour, is made up by running 0.1% slow.`,
		Example: `  crest accept-clock --note "NTP was down at boot" --dir marisol`,
		Args:    cobra.NoArgs,
		RunE: hub.run(func(cmd *cobra.Command, _ []string, hub *client.Client) error {
			step, err := hub.AcceptClock(cmd.Context(), record.by, record.note)
			switch out := cmd.OutOrStdout(); {
			case err != nil:
				return err
			case step > 0:
				fmt.Fprintf(out, "The fleet's clock has stepped %v forward.\n", step.Round(time.Second))
			case step < 0:
				fmt.Fprintf(out, "The fleet's clock is %v ahead, and runs 0.1%% slow until that is made up.\n", -step.Round(time.Second))
			default:
				fmt.Fprintln(out, "The fleet's clock agrees with most hubs' wall clocks already.")
			}
			return nil
		}),
	}
	hub.addTo(cmd)
	record.addTo(cmd)
	root.AddCommand(cmd)
}
