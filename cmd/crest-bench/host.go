package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/lab/bench"
)

func init() {
	root.AddCommand(hostCommand(), gatherCommand())
}

func hostCommand() *cobra.Command {
	var o bench.Host
	var start int64
	o.Burst = 1 // loss is the network's
	cmd := &cobra.Command{
		Use:   "host WORKLOAD_DIR --start TIME --dir DIR (--cluster DIR --crest PATH | --node ID --url URL -- COMMAND...)",
		Short: "Run one machine's part of a benchmark on several",
		Long: `Run a hub or some cloudlets, and write small records for crest-bench gather. Beside
cloudlets, this sends their reports and injects their faults. Beside a hub, it reads the rankings.

With --cluster, links and shared lines are emulated, and the machine runs the hub --node or
one --part of the cloudlets. Without it, the kernel shapes the link of one node, which
COMMAND runs. That needs root, and a hub's token in $CREST_TOKEN.

Give every machine the same --start and flags of the run. docs/benchmark.md has the whole method.`,
		Example: `  crest-bench host peak --cluster marisol --crest bin/crest --part 3 --parts 12 --dir out \
    --start 1799160000 --epoch 5m --epochs 5 --hubs 3 --district-k 10 --photo-share 0
  crest-bench host daily --node p017 --url http://127.0.0.1:8200 --device eth0 --dir out \
    --start 1799160000 --epochs 36 --hubs 3 --photos photos -- crest cloudlet --config p017.json --hubs a:7100,b:7100,c:7100`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if (o.Cluster == "") == (len(args) == 1) {
				return errors.New("give either --cluster, or a node's command after --")
			}
			o.Workload, o.Node.Command = args[0], args[1:]
			o.Start, o.Token = time.Unix(start, 0), os.Getenv("CREST_TOKEN")
			return bench.RunHost(cmd.Context(), o, cmd.ErrOrStderr())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Node.ID, "node", "", "the ID of this machine's hub or cloudlet")
	flags.StringVar(&o.Node.URL, "url", "", "the node's HTTP address, as seen from this machine")
	flags.StringVar(&o.Device, "device", "", "the network device that leads to the other machines; leave it out for cloudlets that share a machine")
	flags.Int64Var(&start, "start", 0, "when the first epoch begins, in Unix seconds: a multiple of --epoch")
	flags.StringVar(&o.Dir, "dir", "", "a folder for the record and the node's log")
	flags.StringVar(&o.Cluster, "cluster", "", "a copy of the folder that crest init --hub-hosts wrote")
	flags.StringVar(&o.Crest, "crest", "", "with --cluster, the crest binary to run")
	flags.IntVar(&o.Parts, "parts", 0, "with --cluster, how many machines share the cloudlets")
	flags.IntVar(&o.Part, "part", 0, "which of them this is, from 0")
	flags.Float64Var(&o.CallShare, "calls", 0, "make this share of the reports life-safety calls, and time them to the board")
	addRunFlags(cmd, &o.Options)
	cmd.MarkFlagsRequiredTogether("cluster", "crest")
	cmd.MarkFlagsOneRequired("node", "parts")
	cmd.MarkFlagsOneRequired("url", "cluster")
	for _, name := range []string{"start", "dir"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func gatherCommand() *cobra.Command {
	var crest string
	cmd := &cobra.Command{
		Use:     "gather WORKLOAD_DIR RECORDS_DIR... --crest PATH",
		Short:   "Check and time a benchmark on several machines, from their records",
		Example: "  crest-bench gather daily records --crest bin/crest",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return bench.Gather(cmd.Context(), args[0], crest, args[1:], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cmd.Flags().StringVar(&crest, "crest", "", "the crest binary that the machines ran")
	cobra.CheckErr(cmd.MarkFlagRequired("crest"))
	return cmd
}
