package main

import (
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/hub/access"
	"crest/internal/ops/client"
)

func init() { root.AddCommand(tokenCommand()) }

func tokenCommand() *cobra.Command {
	var hub hubFlags
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Create, list and revoke the tokens of a running cluster",
		Long: "A viewer reads rankings and calls, with personal details removed. A feed reads only their exports,\n" +
			"and the maps of incidents and of the fleet. Its token may stand in an address, as ?token=.\n" +
			"An exact-feed and an observer read the same as those, with exact positions and nothing removed.\n" +
			"A responder also files reports, and a commander also makes rulings.\n" +
			"An admin also manages tokens, the fleet, the rules and backups.\n" +
			"A crew sees only the scenes that are assigned to its token's name, and reports from them.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	hub.addTo(cmd)
	cmd.AddCommand(tokenCreateCommand(&hub), tokenListCommand(&hub), tokenRevokeCommand(&hub))
	return cmd
}

func tokenCreateCommand(hub *hubFlags) *cobra.Command {
	var record recordFlags
	var role string
	var districts []string
	cmd := &cobra.Command{
		Use:     "create NAME [--role ROLE] [--district ID]...",
		Short:   "Make a token for a person or a program, and print it once",
		Example: `  crest token create "Sector 4" --role commander --dir marisol`,
		Args:    cobra.ExactArgs(1),
		RunE: hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			holder := access.Holder{Name: args[0], Districts: districts}
			if err := holder.Role.UnmarshalText([]byte(role)); err != nil {
				return err
			}
			token, err := hub.CreateToken(cmd.Context(), holder, record.by, record.note)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), token)
			use := "Board: " + hub.URL() + "/#token=" + token
			if holder.Role == access.Crew {
				use = "Its page, for a phone: " + hub.URL() + "/crew.html#token=" + token
			} else if holder.Role.IsFeed() { // which the board does not take
				use = "Its feeds:"
				rankings := "rankings"
				if len(districts) > 0 {
					rankings = "districts/" + districts[0] + "/rankings"
				}
				for _, feed := range []string{rankings + "/latest.geojson", "calls.geojson", "alerts.atom"} {
					use += "\n  " + hub.URL() + "/v1/" + feed + "?token=" + token
				}
			}
			cmd.PrintErrf("This %s token for %q is not shown again. %s\n", holder.Role, holder.Name, use)
			return nil
		}),
	}
	cmd.Flags().StringVar(&role, "role", access.Viewer.String(), "one of "+access.Roles)
	cmd.Flags().StringArrayVar(&districts, "district", nil, "limit it to the district with this ID; repeat it for several")
	record.addTo(cmd)
	return cmd
}

func tokenListCommand(hub *hubFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List every token, revoked ones too",
		Args:  cobra.NoArgs,
		RunE: hub.run(func(cmd *cobra.Command, _ []string, hub *client.Client) error {
			tokens, err := hub.Tokens(cmd.Context())
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tROLE\tCREATED\tREVOKED\tDISTRICTS")
			for _, t := range tokens {
				fmt.Fprintf(table, "%q\t%s\t%s\t%s\t%s\n", t.Name, t.Role, describeAct(t.Created), describeAct(t.Revoked), t.Districts)
			}
			return table.Flush()
		}),
	}
}

func tokenRevokeCommand(hub *hubFlags) *cobra.Command {
	var record recordFlags
	cmd := &cobra.Command{
		Use:     "revoke NAME",
		Short:   `End a token at every hub; the one that crest init wrote is named "` + access.SettingsName + `"`,
		Example: `  crest token revoke "Sector 4" --note "laptop lost" --dir marisol`,
		Args:    cobra.ExactArgs(1),
		RunE: hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			t, err := hub.RevokeToken(cmd.Context(), args[0], record.by, record.note)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "The token of %q was revoked at %s.\n", t.Name, describeAct(t.Revoked))
			}
			return err
		}),
	}
	record.addTo(cmd)
	return cmd
}

func describeAct(act *access.Act) string {
	if act == nil {
		return "-"
	}
	return fmt.Sprintf("%s by %q", act.At.Format(time.RFC3339), act.By)
}
