package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"crest/internal/ops/client"
)

func init() { root.AddCommand(retireCommand()) }

func retireCommand() *cobra.Command {
	var hub hubFlags
	var record recordFlags
	var from int64
	cmd := &cobra.Command{
		Use:   "retire CLOUDLET",
		Short: "Take a cloudlet out of the fleet, so that rankings are complete without it",
		Long: `From the given epoch on, rankings neither count the cloudlet's reports nor list it
as missing, and its link is closed once the calls that wait there have come, or after
a week. Earlier rankings stand. Its reports stay on its disk:
"crest export" and "crest import" move them to another cloudlet.`,
		Example: `  crest retire p018 --note "shelter closed" --dir marisol`,
		Args:    cobra.ExactArgs(1),
		RunE: hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			member, err := hub.Retire(cmd.Context(), args[0], from, record.by, record.note)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s is %s. Its reports count in no ranking from then on, and stay on its disk.\n", member.ID, describeTerm(*member))
			}
			return err
		}),
	}
	cmd.Flags().Int64Var(&from, "from-epoch", 0, "the first epoch without it (default: the running one)")
	hub.addTo(cmd)
	record.addTo(cmd)
	return cmd
}
