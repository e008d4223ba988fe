package main

import (
	"github.com/spf13/cobra"

	"crest/internal/ops/verify"
)

func init() {
	var dir string
	var o verify.Options
	cmd := &cobra.Command{
		Use:     "verify --dir D",
		Short:   "Recompute every published ranking from a stopped cluster's raw reports",
		Example: "  crest verify --dir marisol",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return verify.Check(cmd.Context(), dir, o, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the cluster's folder")
	cmd.Flags().StringVar(&o.Operation, "operation", "", "check only the operation of this name")
	cmd.Flags().BoolVar(&o.SinceUpgrade, "since-upgrade", false, "leave out the rankings that an earlier release made")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	root.AddCommand(cmd)
}
