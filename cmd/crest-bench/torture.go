package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/lab/history"
	"crest/internal/lab/torture"
	"crest/internal/ops/cluster"
)

type tortureFlags struct {
	cluster        torture.Cluster
	load           torture.Load
	attach, record string
}

func init() {
	var t tortureFlags
	cmd := &cobra.Command{
		Use:   "torture",
		Short: "Run a cluster under load and faults, and judge what its clients saw",
		Long: `Run real processes behind emulated links, under load and seeded faults. Record what
clients send and get back, stop the faults, wait for recovery, and judge the record
against each promise in docs/promises.md. Exit 0 only if all were kept.

With --attach, only load and record a running cluster that holds no reports yet.
Whoever injects its faults must stop within --for.`,
		Example: `  crest-bench torture --crest ./crest --seed 7 --for 2m
  crest-bench torture --crest ./crest --faults rollback,hub-kill --dir kept
  crest-bench torture --attach marisol --for 5m --record run.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			t.load.Progress = cmd.ErrOrStderr()
			return t.run(cmd.Context(), cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.StringVar(&t.cluster.Crest, "crest", "", "the crest binary")
	f.StringVar(&t.cluster.Next, "next", "", "a second build, of another version: adds upgrades, replaced hubs, changed links, audits and damaged sealed files")
	f.StringVar(&t.attach, "attach", "", "the folder with the cluster.json of a running cluster")
	f.StringVar(&t.record, "record", "", "where to save the record (default: record.json in the cluster's folder)")
	f.Uint64Var(&t.load.Seed, "seed", 1, "the seed of the workload and the faults")
	f.DurationVar(&t.load.For, "for", 2*time.Minute, "how long faults last")
	f.Float64Var(&t.load.Rate, "rate", 200, "reports a second")
	f.BoolVar(&t.load.Splits, "splits", true, "add an event that a commander splits and joins by turns")
	f.BoolVar(&t.load.Districts, "districts", false, "give the cluster four districts, and judge their rankings too")
	f.BoolVar(&t.cluster.Once, "once", false, "inflict each kind of fault once, however long that takes")
	f.BoolVar(&t.cluster.Apart, "apart", false, "add partitions during which staff work at the node that is cut off")
	f.BoolVar(&t.cluster.Detours, "detours", false, "give each cloudlet a neighbour, and at times leave it only that or only one hub")
	f.BoolVar(&t.cluster.Shared, "shared", false, "put half the cloudlets behind one terminal and the hubs behind thin lines, with stalls and rain")
	f.Float64Var(&t.load.Denials, "denials", 0.04, "the share of reports that deny their event")
	f.DurationVar(&t.load.Slack, "slack", 0, "added to every deadline, for an overloaded machine or very short epochs")
	f.DurationVar(&t.load.Skew, "skew", 0, "how far this machine's clock may be from the hubs'")
	f.StringVar(&t.cluster.Dir, "dir", "", "a folder to keep the cluster and its logs in (default: a temporary one, kept on failure)")
	f.IntVar(&t.cluster.Hubs, "hubs", 1, "number of hubs")
	f.IntVar(&t.cluster.Cloudlets, "cloudlets", 8, "number of cloudlets")
	f.IntVar(&t.cluster.Mirrors, "mirrors", 0, "how many of the cloudlets have a mirror")
	f.DurationVar(&t.cluster.Epoch, "epoch", 5*time.Second, "length of an epoch")
	f.DurationVar(&t.cluster.RoundTrip, "round-trip", 600*time.Millisecond, "of every link")
	f.StringVar(&t.cluster.Window, "window", "4", `epochs that a report counts for, or "all"`)
	f.IntVar(&t.cluster.K, "k", 15, "length of a ranking")
	f.StringSliceVar(&t.cluster.Faults, "faults", torture.FaultKinds(), "the faults to draw from")
	cmd.MarkFlagsOneRequired("crest", "attach")
	for _, name := range []string{"crest", "dir", "hubs", "cloudlets", "mirrors", "epoch", "round-trip", "window", "k", "faults", "shared"} {
		cmd.MarkFlagsMutuallyExclusive("attach", name)
	}
	root.AddCommand(cmd)
}

func (t *tortureFlags) run(ctx context.Context, out io.Writer) (err error) {
	temporary := t.attach == "" && t.cluster.Dir == ""
	if temporary {
		if t.cluster.Dir, err = os.MkdirTemp("", "crest-torture-"); err != nil {
			return err
		}
	}
	record, err := t.play(ctx)
	if record == nil {
		return err
	}
	path := cmp.Or(t.record, filepath.Join(cmp.Or(t.attach, t.cluster.Dir), "record.json"))
	if err := errors.Join(err, record.Write(path)); err != nil {
		return err
	}
	if err := judgeRecord(record, path, out); err != nil || !temporary {
		return err
	}
	return os.RemoveAll(t.cluster.Dir)
}

func (t *tortureFlags) play(ctx context.Context) (*history.Record, error) {
	if t.attach == "" {
		return torture.Run(ctx, t.cluster, t.load)
	}
	c, err := cluster.Load(t.attach)
	if err != nil {
		return nil, err
	}
	return torture.Attach(ctx, c, t.load)
}
