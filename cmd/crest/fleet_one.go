package main

import (
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/model/fleet"
	"crest/internal/ops/client"
)

func showCloudletCommand(flags *hubFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "show CLOUDLET",
		Short:   "Ask a cloudlet, over its link, for its status and its recent errors",
		Example: "  crest fleet show p017 --dir marisol",
		Args:    cobra.ExactArgs(1),
		RunE: flags.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			found, err := hub.Examine(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "cloudlet", args[0])
			for _, f := range found.Findings {
				fmt.Fprintf(table, "  %s\t%s\t%s\n", f.Level, f.Name, f.Text)
			}
			fmt.Fprintf(table, "warnings and errors of the last day: %d\n", len(found.Errors))
			for _, e := range found.Errors {
				fmt.Fprintf(table, "  %s\t%v ago\t%d×\t%s\n", e.Level, time.Duration(e.AgoS)*time.Second, e.Times, e.Text)
			}
			return table.Flush()
		}),
	}
}

func setCloudletCommand(hubs *hubFlags) *cobra.Command {
	var p fleet.Producer
	var record recordFlags
	cmd := &cobra.Command{
		Use:   "set CLOUDLET [--name NAME] [--kbps N] [--budget-bytes N] [--daily-bytes N] [--lat N --lon N]",
		Short: "Change a cloudlet's name, link or site, with no visit and no new key",
		Long: `The hubs follow a new link at once, and the cloudlet between two cuts once it has heard.
Reports that it saved before a move stay where they were saved.`,
		Example: `  crest fleet set p017 --kbps 64 --name "Belle Chasse fire station" --dir marisol`,
		Args:    cobra.ExactArgs(1),
		RunE: hubs.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			m, err := hub.Amend(cmd.Context(), args[0], fleet.Amendment{
				Name: ifGiven(cmd, "name", &p.Name), Lat: ifGiven(cmd, "lat", &p.Lat), Lon: ifGiven(cmd, "lon", &p.Lon), Kbps: ifGiven(cmd, "kbps", &p.Kbps),
				BudgetBytes: ifGiven(cmd, "budget-bytes", &p.BudgetBytes), DailyBytes: ifGiven(cmd, "daily-bytes", &p.DailyBytes), By: record.by, Note: record.note,
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s has %v kbps, and %d bytes an epoch.\n", m.ID, m.Kbps, m.BudgetBytes)
			if m.Amended != nil && m.Amended.Pending {
				fmt.Fprintln(cmd.OutOrStdout(), "It goes by its old settings until it has heard. `crest fleet` shows when.")
			}
			return nil
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&p.Name, "name", "", "what people call it, as the board shows it")
	flags.Float64Var(&p.Kbps, "kbps", 0, "the uplink's rate")
	flags.Int64Var(&p.BudgetBytes, "budget-bytes", 0, "the bytes that the uplink may carry in an epoch, each way, or 0 for 80% of its rate")
	flags.Int64Var(&p.DailyBytes, "daily-bytes", 0, "the bytes that it may carry in any 24 hours, each way, or 0 for no limit")
	flags.Float64Var(&p.Lat, "lat", 0, "the latitude of its site")
	flags.Float64Var(&p.Lon, "lon", 0, "the longitude of its site")
	record.addTo(cmd)
	cmd.MarkFlagsRequiredTogether("lat", "lon")
	cmd.MarkFlagsOneRequired("name", "kbps", "budget-bytes", "daily-bytes", "lat")
	return cmd
}

func ifGiven[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}
