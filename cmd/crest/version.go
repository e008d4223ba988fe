package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"crest/internal/base/build"
)

func init() {
	root.Version = fmt.Sprintf("%s (%s, %s)", build.Version(), runtime.Version(), build.Platform)
	root.SetVersionTemplate("crest {{.Version}}\n")
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), "crest", root.Version) },
	})
}
