package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"crest/internal/lab/train"
	"crest/internal/step/sense"
)

func trainScreenCommand() *cobra.Command {
	var seed uint64
	cmd := &cobra.Command{
		Use:     "screen DATA OUT",
		Short:   "Train the screen, which grades doubtful messages; do this before training the network",
		Example: "  crest-bench train screen datasets internal/step/screen/screen.bin",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			course, courseErr := train.NewCourse()
			public, err := train.Public(args[0])
			if err = errors.Join(courseErr, err); err != nil {
				return err
			}
			course.Public = public
			table, err := train.Screen(course, args[0], seed)
			if err != nil {
				return err
			}
			return os.WriteFile(args[1], table, 0o644)
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "the same seed gives the same weights")
	return cmd
}

func scorePleasCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "pleas DATA {taught|tuning|sealed}",
		Short:   "Count the real pleas, and the other real messages, that get a row for a person to read",
		Example: "  crest-bench train pleas datasets sealed",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			part := train.Part(args[1])
			if !slices.Contains([]train.Part{train.Taught, train.Tuning, train.Sealed}, part) {
				return fmt.Errorf("the part is taught, tuning or sealed, not %q", part)
			}
			sets, setsErr := train.RealMessages(args[0], part)
			chatter, err := train.Tweets(args[0])
			if err = errors.Join(setsErr, err); err != nil {
				return err
			}
			judge, out := train.NewJudge(sense.Builtin()), cmd.OutOrStdout()
			for _, set := range sets {
				if pleas, maybe, others := judge.ScoreRows(set.Messages); len(set.Messages) > 0 {
					fmt.Fprintf(out, "%s\n  pleas:  %v\n  maybe:  %v\n  others: %v\n", set.Name, pleas, maybe, others)
				}
			}
			for _, label := range slices.Sorted(maps.Keys(chatter)) {
				_, _, rows := judge.ScoreRows(chatter[label])
				fmt.Fprintf(out, "tweets, %q: %v\n", label, rows)
			}
			return nil
		},
	}
}
