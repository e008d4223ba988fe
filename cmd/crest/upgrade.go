package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"crest/internal/ops/cluster"
)

func init() {
	var dir string
	cmd := &cobra.Command{
		Use:   "upgrade --dir D",
		Short: "Bring a folder that an earlier release wrote up to this one",
		Long: `Write the cluster's ID into its files, give each cloudlet a status token of its own,
have its nodes run this program, and renew rules.yaml if it was never edited.
No node's state is touched. A cluster on one machine must be stopped, and
` + "`crest up`" + ` does this by itself.`,
		Example: "  crest upgrade --dir marisol",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cluster.Upgrade(dir); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is up to date.\n", dir)
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the folder that crest init wrote")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	root.AddCommand(cmd)
}
