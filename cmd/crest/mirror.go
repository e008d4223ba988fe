package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"crest/internal/cloudlet/mirror"
	"crest/internal/cluster"
	"crest/internal/config"
)

func init() {
	var path string
	cmd := &cobra.Command{
		Use:   "mirror --config FILE",
		Short: "Run, add or remove a cloudlet's mirror",
		Long: "A mirror is a second process on a cloudlet's own network, which holds a copy of its reports.\n" +
			"A cloudlet whose disk is replaced or rolled back restores itself from it.",
		Example: "  crest mirror add p017 --dir marisol\n  crest mirror --config marisol/config/mirrors/p017.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := config.LoadMirror(path)
			if err != nil {
				return err
			}
			return mirror.Run(cmd.Context(), cfg)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the mirror's settings file")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	cmd.AddCommand(
		mirrorEdit("add", "Give a cloudlet a mirror", cluster.AddMirror,
			"%s has a mirror, with its copy in %s. Start it with `crest up`, or restart the cloudlet beside it.\n"),
		mirrorEdit("remove", "Make a cloudlet do without its mirror", cluster.RemoveMirror,
			"%s has no mirror from its next start. The copy stays in %s.\n"),
	)
	root.AddCommand(cmd)
}

// mirrorEdit makes a subcommand. Its outcome is a format for the ID and the mirror's folder.
func mirrorEdit(verb, short string, edit func(dir, id string) (cluster.Node, error), outcome string) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     verb + " CLOUDLET --dir D",
		Short:   short,
		Example: "  crest mirror " + verb + " p017 --dir marisol",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			node, err := edit(dir, args[0])
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), outcome, node.ID, node.Dir)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the folder that crest init wrote")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
