package main

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"crest/internal/hub/access"
	"crest/internal/ops/client"
)

func init() {
	var hub hubFlags
	cmd := &cobra.Command{
		Use:   "webhook",
		Short: "Push grave scenes, dark districts and newly ranked events to other systems",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	hub.addTo(cmd)
	cmd.AddCommand(webhookAddCommand(&hub), webhookListCommand(&hub), webhookRemoveCommand(&hub))
	root.AddCommand(cmd)
}

func webhookAddCommand(hub *hubFlags) *cobra.Command {
	var record recordFlags
	var holder access.Holder
	var exact bool
	cmd := &cobra.Command{
		Use:     "add URL [--name NAME] [--exact] [--district ID]...",
		Short:   "Add a receiver, and print the secret that signs its pushes, once",
		Example: "  crest webhook add https://dispatch.example/crest --exact --dir marisol",
		Args:    cobra.ExactArgs(1),
		RunE: hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			if holder.Role = access.Feed; exact {
				holder.Role = access.ExactFeed
			}
			added, err := hub.AddWebhook(cmd.Context(), args[0], holder, record.by, record.note)
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), added.Secret)
				cmd.PrintErrf("This secret of %q is not shown again. The receiver is now sent all that is so already; `crest webhook list` shows how that goes.\n", added.Name)
			}
			return err
		}),
	}
	cmd.Flags().StringVar(&holder.Name, "name", "", `its name (default "webhook HOST")`)
	cmd.Flags().BoolVar(&exact, "exact", false, "send exact positions and personal details, as a dispatcher needs")
	cmd.Flags().StringArrayVar((*[]string)(&holder.Districts), "district", nil, "limit it to the district with this ID; repeat it for several")
	record.addTo(cmd)
	return cmd
}

func webhookListCommand(hub *hubFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the webhooks, with what waits for each",
		Args:  cobra.NoArgs,
		RunE: hub.run(func(cmd *cobra.Command, _ []string, hub *client.Client) error {
			all, err := hub.Webhooks(cmd.Context())
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tURL\tROLE\tDISTRICTS\tDELIVERED\tWAITING\tEXPIRED\tFAILURE")
			for _, w := range all {
				fmt.Fprintf(table, "%q\t%s\t%s\t%s\t%d\t%d\t%d\t%s\n", w.Name, w.URL, w.Role, w.Districts, w.Delivered, w.Waiting, w.Expired, cmp.Or(w.Failure, "none"))
			}
			return table.Flush()
		}),
	}
}

func webhookRemoveCommand(hub *hubFlags) *cobra.Command {
	var record recordFlags
	cmd := &cobra.Command{
		Use:   "remove (NAME | URL)",
		Short: "End a webhook, and drop what waits for it",
		Args:  cobra.ExactArgs(1),
		RunE: hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			all, err := hub.Webhooks(cmd.Context())
			if err != nil {
				return err
			}
			name := args[0]
			if to, err := url.Parse(name); err == nil {
				if all = slices.DeleteFunc(all, func(w access.WebhookStatus) bool { return w.URL != to.Redacted() }); len(all) > 1 {
					return fmt.Errorf("%d webhooks have that address; give the name of one", len(all))
				} else if len(all) == 1 {
					name = all[0].Name
				}
			}
			if err := hub.RemoveWebhook(cmd.Context(), name, record.by, record.note); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Removed %q.\n", name)
			return nil
		}),
	}
	record.addTo(cmd)
	return cmd
}
