package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/ops/verify"
)

func init() {
	var hub hubFlags
	var revision int
	var patience time.Duration
	cmd := &cobra.Command{
		Use:   "audit [EPOCH]",
		Short: "Count a ranking again from its raw reports, while everything runs",
		Long: `Fetch the raw reports of a ranking's window from its cloudlets, and count them here. It exits with 0 only
if every score, place in the order and total is equal, each district's too. The reports take at most a sixth
of each link's budget. Which reports are one event is taken from the hubs; "crest verify" checks that too.`,
		Example: "  crest audit --dir marisol\n  crest audit 5997144 --revision 1 --dir marisol",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var epoch uint64
			if len(args) == 1 && args[0] != "latest" {
				if epoch, err = strconv.ParseUint(args[0], 10, 63); err != nil {
					return fmt.Errorf("%q is no epoch; give its number, or none for the latest", args[0])
				}
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), patience)
			defer cancel()
			return verify.Audit(ctx, hub.client, int64(epoch), revision, cmd.OutOrStdout())
		},
	}
	cmd.Flags().IntVar(&revision, "revision", 0, "the revision (default: the newest)")
	cmd.Flags().DurationVar(&patience, "timeout", 12*time.Hour, "when to give up on cloudlets that are away or slow")
	hub.addTo(cmd)
	root.AddCommand(cmd)
}
