package main

import (
	"github.com/spf13/cobra"

	"crest/internal/lab/bench/wallclock"
)

func init() {
	var linkerFlags string
	cmd := &cobra.Command{
		Use:   "build FILE",
		Short: "Build a crest whose wall clock run and torture can set",
		Long: `Build crest, in its source folder, with a time.Now that can be shifted for each
process. With that binary, run applies clock_skew_s and torture injects clock faults.`,
		Example: `  crest-bench build bin/crest-wrongclock
  crest-bench build bin/next --ldflags "-X crest/internal/base/build.version=next -X crest/internal/base/build.dialect=5"`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return wallclock.Build(cmd.Context(), "crest/cmd/crest", args[0], linkerFlags)
		},
	}
	cmd.Flags().StringVar(&linkerFlags, "ldflags", "", "more flags for the linker, such as another version for torture --next")
	root.AddCommand(cmd)
}
