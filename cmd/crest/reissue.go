package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"crest/internal/ops/cluster"
)

func init() {
	var dir string
	var stolen []string
	cmd := &cobra.Command{
		Use:   "reissue --dir D [--stolen HUB,...]",
		Short: "Replace the hubs' certificates and the settings' token",
		Long: `Make a new authority, a new certificate for each hub and a new admin token, in the
cluster's folder. They take effect once the hubs run from their new files. Hubs
named by --stolen get new keys too, and then every cloudlet needs its new file.`,
		Example: "  crest reissue --dir marisol\n  crest reissue --dir marisol --stolen h1",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := cluster.Reissue(dir, stolen)
			if err == nil {
				describeReissue(cmd.OutOrStdout(), c, len(stolen) > 0)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the folder that crest init wrote")
	cmd.Flags().StringSliceVar(&stolen, "stolen", nil, "the hubs whose files are in other hands")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	root.AddCommand(cmd)
}

func describeReissue(out io.Writer, c *cluster.Cluster, newKeys bool) {
	fmt.Fprintf(out, "The new admin token is in %s.\n", cluster.File)
	if c.Remote {
		fmt.Fprintln(out, "Install every hub's file again.")
	}
	if c.Remote && newKeys {
		fmt.Fprintln(out, "Install every cloudlet's file again: until then it trusts the stolen key, and not the new one.")
	}
	if newKeys {
		fmt.Fprintln(out, "Remove each webhook and add it again, since the stolen hub has its secret.")
	}
	if c.HasAuthority() {
		fmt.Fprintf(out, "In each browser, remove the old authority and import %s.\n", c.Authority())
		fmt.Fprintln(out, "Revoke and create again each token that is used with the crest command, since it names the old authority.")
	}
}
