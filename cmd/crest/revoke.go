package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/client"
)

func init() {
	var (
		hub      hubFlags
		by, note string
	)
	cmd := &cobra.Command{
		Use:   "revoke CLOUDLET",
		Short: "Shut out a cloudlet that was stolen or tampered with",
		Long: "Close the cloudlet's link at once, and refuse it at every hub from now on. Later rankings\n" +
			"list it as missing. It cannot be undone.",
		Example: `  crest revoke p018 --note "truck stolen" --dir cluster`,
		Args:    cobra.ExactArgs(1),
		RunE: hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			by, at, err := hub.Revoke(cmd.Context(), args[0], by, note)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is revoked, by %s at %s.\n", args[0], by, at.Format(time.RFC3339))
			return nil
		}),
	}
	hub.addTo(cmd)
	addAuthorFlag(cmd, &by)
	cmd.Flags().StringVar(&note, "note", "", "what happened, for the record")
	root.AddCommand(cmd)
}
