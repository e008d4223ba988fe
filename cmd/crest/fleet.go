package main

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"crest/internal/cloudlet/status"
	"crest/internal/ops/client"
)

func init() { root.AddCommand(fleetCommand()) }

func fleetCommand() *cobra.Command {
	var hub hubFlags
	cmd := &cobra.Command{
		Use:     "fleet",
		Short:   "List the cloudlets with their health, look into one, or change its settings",
		Example: "  crest fleet --dir marisol",
		Args:    cobra.NoArgs,
		RunE: hub.run(func(cmd *cobra.Command, _ []string, hub *client.Client) error {
			members, err := hub.Fleet(cmd.Context())
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "CLOUDLET\tSITE\tKBPS\tBUDGET\tKEY\tSTATE\tVERSION\tDISK FREE\tMIRROR\tERRORS\tTROUBLES\tNAME")
			for _, m := range members {
				site, key := "-", "valid"
				if m.Health != nil {
					m.Location = cmp.Or(m.Health.Position, m.Location)
				}
				if at := m.Location; at != nil {
					site = fmt.Sprintf("%v, %v", at.Lat, at.Lon)
				}
				switch {
				case m.PublicKey == "":
					key = "lost"
				case m.Revoked:
					key = "revoked"
				case m.Retired != nil:
					key = "retired"
				}
				fmt.Fprintf(table, "%s\t%s\t%v\t%d\t%s\t%s\t%s\t%s\n", m.ID, site, m.Kbps, m.BudgetBytes, key, describeState(m), describeHealth(m), m.Name)
			}
			return table.Flush()
		}),
	}
	hub.addTo(cmd)
	cmd.AddCommand(showCloudletCommand(&hub), setCloudletCommand(&hub))
	return cmd
}

func describeState(m client.Member) string {
	if m.Amended != nil && m.Amended.Pending {
		return describeTerm(m) + "; has yet to take its new settings"
	}
	return describeTerm(m)
}

func describeHealth(m client.Member) string {
	h := m.Health
	if h == nil {
		return "-\t-\t-\t-\tnot heard"
	}
	return fmt.Sprintf("%s\t%s\t%s\t%d\t%s", h.Version, status.Bytes(h.FreeMB*1e6), cmp.Or(h.Mirror, "none"), h.Errors, cmp.Or(strings.Join(h.Troubles, ", "), "none"))
}

func describeTerm(m client.Member) string {
	switch term := m.LastTerm(); {
	case term.Until != 0:
		return fmt.Sprintf("out of the fleet from epoch %d", term.Until)
	case term.From != 0:
		return fmt.Sprintf("in the fleet from epoch %d", term.From)
	}
	return "in the fleet from the start"
}
