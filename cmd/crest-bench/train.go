package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"crest/internal/lab/train"
	"crest/internal/step/sense"
)

type trainFlags struct {
	data, out, test, split string
	seed, holdOut          uint64
	rounds                 int
	misses, resume         bool
}

func init() {
	var flags trainFlags
	cmd := &cobra.Command{
		Use:   "train",
		Short: "Train the reader's model, and compare it with the lexicon alone",
		Long: `Train on the messages in internal/lab/train and on the public data that
internal/step/sense/CREDITS.md lists. Without --out or --hold-out, train nothing and
score the built-in model.`,
		Example: `  crest-bench train --data datasets --out internal/step/sense/network.bin
  crest-bench train --data datasets --hold-out 5 --misses
  crest-bench train --test my-messages.txt`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return flags.run(cmd) },
	}
	f := cmd.Flags()
	f.StringVar(&flags.data, "data", "", "the folder of public data")
	f.StringVar(&flags.out, "out", "", "write the weights to this file")
	f.StringVar(&flags.test, "test", "", "score these labelled messages, in the corpus's format")
	f.StringVar(&flags.split, "split", "validation", `the public messages to score: "validation" or "test"`)
	f.Uint64Var(&flags.seed, "seed", 1, "the same seed gives the same weights")
	f.IntVar(&flags.rounds, "rounds", 36, "how many rounds to train for")
	f.Uint64Var(&flags.holdOut, "hold-out", 0, "leave one in this many of the corpus out of training, and score those")
	f.BoolVar(&flags.resume, "resume", false, "go on from the built-in weights, which takes about a quarter of the rounds")
	f.BoolVar(&flags.misses, "misses", false, "print each message that the model misreads")
	cmd.AddCommand(&cobra.Command{
		Use:     "pairs DIR",
		Short:   "Count the pairs of words by which accents are restored; do this before training",
		Example: "  crest-bench train pairs internal/step/gloss/languages",
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return writePairs(args[0]) },
	})
	cmd.AddCommand(trainScreenCommand(), scorePleasCommand())
	root.AddCommand(cmd)
}

func writePairs(dir string) error {
	files, err := train.Pairs()
	for name, text := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	return err
}

func (f *trainFlags) run(cmd *cobra.Command) error {
	model, tests, err := f.prepare(cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	for i, judge := range []*train.Judge{train.NewJudge(nil), train.NewJudge(model)} {
		fmt.Fprintln(out, [...]string{"The lexicon alone", "With the model"}[i])
		if len(tests) > 0 {
			scores := judge.Score(tests)
			if f.misses && i > 0 {
				for _, miss := range scores.Misses {
					fmt.Fprintln(out, " ", miss)
				}
			}
			fmt.Fprintln(out, scores)
		}
		if f.data != "" {
			if err := f.scorePublic(out, judge); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *trainFlags) scorePublic(out io.Writer, judge *train.Judge) error {
	for _, column := range []string{"message", "original"} {
		precision, recall, err := judge.ScoreMunro(f.data, f.split, column)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "public set, by its %s: precision %v, recall %v, F1 %.3f\n", column, precision, recall, train.F1(precision, recall))
	}
	tweets, err := train.Tweets(f.data)
	for _, label := range slices.Sorted(maps.Keys(tweets)) {
		scores := judge.Score(tweets[label])
		fmt.Fprintf(out, "tweets, %q: counted %v, with a kind %.3f, calls %d\n", label, scores.FalseCounts, scores.FalseEvents.Value(), scores.DangerPrecision.Of)
	}
	return err
}

// prepare returns the model to score, and the messages to score it on.
func (f *trainFlags) prepare(progress io.Writer) (model *sense.Model, tests []train.Message, err error) {
	if f.test != "" {
		text, err := os.ReadFile(f.test)
		if err != nil {
			return nil, nil, err
		}
		if tests, err = train.Parse(string(text)); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", f.test, err)
		}
	}
	if f.out == "" && f.holdOut == 0 {
		return sense.Builtin(), tests, nil
	}
	if f.rounds < 2 {
		return nil, nil, errors.New("--rounds must be at least 2, since the first teaches no conversations")
	}
	course, err := train.NewCourse()
	if err != nil {
		return nil, nil, err
	}
	course.Corpus = slices.DeleteFunc(course.Corpus, func(m train.Message) bool {
		held := f.holdOut > 1 && xxhash.Sum64String(m.Text)%f.holdOut == 0
		if held {
			tests = append(tests, m)
		}
		return held
	})
	if f.data != "" {
		if course.Public, err = train.Public(f.data); err != nil {
			return nil, nil, err
		}
	}
	if f.resume {
		course.From = sense.Builtin()
	}
	course.Progress = func(round, misread int) {
		fmt.Fprintf(progress, "round %d: %d settled readings are wrong\n", round, misread)
	}
	weights, err := train.Train(course, f.seed, f.rounds)
	if err == nil && f.out != "" {
		err = os.WriteFile(f.out, weights, 0o644)
	}
	if err != nil {
		return nil, nil, err
	}
	model, err = sense.Decode(weights)
	return model, tests, err
}
