package main

import (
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
		Use:   "host WORKLOAD_DIR --node ID --url URL --device NAME --start TIME --dir DIR -- COMMAND...",
		Short: "Run one machine's part of a benchmark on several",
		Long: `Run one node with COMMAND, and write a small record for crest-bench gather.
Beside a cloudlet, this shapes its link, sends its reports and injects its faults.
Beside a hub, it reads the rankings, with the API's token from $CREST_TOKEN.

It needs root. Give every machine the same --start and the same flags of the run.
After a power cut, repeat the command. docs/scale.md has the whole method.`,
		Example: `  crest-bench host daily --node p017 --url http://127.0.0.1:8200 --device eth0 --dir out \
    --start 1799160000 --epochs 36 --hubs 3 --photos photos -- crest cloudlet --config p017.json --hubs a:7100,b:7100,c:7100`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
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
	addRunFlags(cmd, &o.Options)
	for _, name := range []string{"node", "url", "start", "dir"} {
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
