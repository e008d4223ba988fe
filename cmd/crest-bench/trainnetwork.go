package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"crest/internal/lab/train"
	"crest/internal/step/sense"
)

func trainNetworkCommand() *cobra.Command {
	var data string
	var seed uint64
	var rounds int
	cmd := &cobra.Command{
		Use:     "network FILE",
		Short:   "Train the network that gives the built-in linear model a second opinion, and write it to FILE",
		Example: "  crest-bench train network internal/step/sense/network.bin --data ../shared/data",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if rounds < 2 {
				return errors.New("--rounds must be at least 2, since the first teaches no conversations")
			}
			course, err := train.NewCourse(sense.Builtin())
			if err == nil && data != "" {
				course.Public, err = train.Public(data)
			}
			if err != nil {
				return err
			}
			weights, err := train.Network(course, seed, rounds)
			if err != nil {
				return err
			}
			return os.WriteFile(args[0], weights, 0o644)
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the folder of public data")
	cmd.Flags().Uint64Var(&seed, "seed", 3, "the same seed gives the same weights")
	cmd.Flags().IntVar(&rounds, "rounds", 16, "how many rounds to train for; each takes about 25 s of one core")
	return cmd
}
