package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/lab/bench"
	"crest/internal/lab/bench/kernel"
	"crest/internal/lab/whole"
)

func init() {
	var o bench.Options
	var virtual bool
	cmd := &cobra.Command{
		Use:   "run WORKLOAD_DIR (--crest PATH | --virtual)",
		Short: "Time a crest binary on a workload, and check every ranking",
		Long: `Run a workload on real processes behind emulated links, check every ranking, and
print name=value lines. Any violation gives a non-zero exit. "go doc ./internal/lab/bench"
defines each check and figure.

Links are encrypted, so the bytes without photos come from a run with --photo-share 0.`,
		Example: "  crest-bench run daily --crest bin/crest --epoch 20s --warmup 2 --epochs 10 --photo-share 0",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if o.Workload = args[0]; virtual == (o.Crest != "") {
				return errors.New("give either the binary to time as --crest, or --virtual")
			}
			if virtual {
				return whole.Bench(cmd.Context(), o, cmd.OutOrStdout(), cmd.ErrOrStderr())
			}
			if o.RealTCP = o.HubLoss > 0; o.RealTCP {
				if err := kernel.Isolate(); err != nil {
					return err
				}
			}
			return bench.Run(cmd.Context(), o, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Crest, "crest", "", "the crest binary to time")
	addRunFlags(cmd, &o)
	flags.Float64Var(&o.Burst, "burst", 1, "lose packets in fades that last, on average, as long as this many full packets take; 1 loses each independently")
	flags.Float64Var(&o.CallShare, "calls", 0, "make this share of the reports life-safety calls, have one device flood, and time the calls to the board")
	flags.IntVar(&o.Crowd, "crowd", 0, "in place of --ask, have so many commanders ask for their own area or kind at once, and check each eighth answer")
	flags.BoolVar(&o.Ask, "ask", false, "in each timed epoch, time and check three events' reports and two rankings on demand")
	flags.BoolVar(&o.Keep, "keep", false, "keep the run's folder even if it passes")
	flags.BoolVar(&virtual, "virtual", false, "run the source in the current folder in the simulator, where time is virtual and computing takes none")
	flags.Float64Var(&o.HubCores, "hub-cores", 0, "the CPU that each hub may use, such as 4 or 0.3 (default: all)")
	flags.Float64Var(&o.HubLoss, "hub-loss", 0, "with --hub-rtt, lose this share of the packets between hubs, each way; real processes then speak real TCP")
	root.AddCommand(cmd)
}

// addRunFlags adds the flags that run and host share.
func addRunFlags(cmd *cobra.Command, o *bench.Options) {
	flags := cmd.Flags()
	flags.DurationVar(&o.Epoch, "epoch", 20*time.Second, "the cluster's epoch")
	flags.DurationVar(&o.WorkloadEpoch, "workload-epoch", 5*time.Minute, "the span of the workload that is replayed in each epoch")
	flags.IntVar(&o.Epochs, "epochs", 0, "how many epochs to time after the warm-up (default: the rest of the workload)")
	flags.IntVar(&o.Warmup, "warmup", 1, "how many epochs are checked but not timed")
	flags.StringVar(&o.Window, "window", "6", `how many epochs a report counts for, or "all"`)
	flags.IntVar(&o.K, "k", 25, "the number of events in a ranking")
	flags.IntVar(&o.DistrictK, "district-k", 0, "the number of events in a ranking for each district of the workload")
	flags.IntVar(&o.Hubs, "hubs", 1, "the number of hubs: 1, 3 or 5")
	flags.StringVar(&o.FailLeader, "fail-leader", "", "take the leading hub out at the end of each timed epoch, for half an epoch: kill, pause, vanish or replace; or once and for good: lose")
	flags.IntVar(&o.FailEvery, "fail-every", 1, "fail the leader in only one timed epoch of this many")
	flags.DurationVar(&o.FailAt, "fail-at", 0, "how long after the epoch's end the leader fails; may be negative")
	flags.DurationVar(&o.HubRoundTrip, "hub-rtt", 0, "put the hubs at sites with this round trip between them, and their traffic with each other on their lines")
	flags.Float64Var(&o.Dark, "dark", 0, "cut off this share of the cloudlets at once, by whole districts")
	flags.Float64Var(&o.DarkAt, "dark-at", 1.5, "how many epochs after the start they go dark")
	flags.Float64Var(&o.DarkFor, "dark-for", 2, "after how many epochs they all return")
	flags.Float64Var(&o.DarkSpread, "dark-spread", 0, "spread the districts' returns over so many epochs more")
	flags.StringVar(&o.PhotoDir, "photos", "", "a folder of real photos to send (default: synthetic ones)")
	flags.Float64Var(&o.PhotoShare, "photo-share", 0.02, "the share of reports with a photo_count that carry their photos")
	flags.Uint64Var(&o.Seed, "seed", 1, "the seed of packet loss and of the choice of photos")
	flags.DurationVar(&o.Settle, "settle", 40*time.Second, "the longest wait for an epoch's photos, and for rankings after the last epoch")
}
