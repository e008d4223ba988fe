package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"crest/internal/hub/rollout"
	"crest/internal/link"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
	"crest/internal/ops/upgrader"
	"crest/internal/upgrade/release"
)

type upgradeFlags struct {
	hub                 hubFlags
	key, by             string
	from                []string
	status, now, cancel bool
}

func init() {
	var f upgradeFlags
	cmd := &cobra.Command{
		Use:   "upgrade [RELEASE...] --dir D",
		Short: "Upgrade a running fleet to a release, or a folder that an earlier release wrote to this one",
		Long: `With a RELEASE for each platform, which is a crest program or its archive: sign it, and have the hubs
send it to every node behind all other traffic. The nodes switch between two cuts, and one that
fails goes back. A cloudlet that is away upgrades when it returns. Ctrl-C only stops the watching.

Without one: write the cluster's ID and release key into the folder's files, have its nodes run this
program, and renew rules.yaml if it was never edited. No node's state is touched. A cluster on
one machine must be stopped, and ` + "`crest up`" + ` does this by itself.`,
		Example: `  crest upgrade crest-v2-linux-amd64.tar.gz crest-v2-linux-arm64.tar.gz --dir marisol
  crest upgrade --status --dir marisol
  crest upgrade --dir marisol`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.key, "key", "", "the release key (default: config/release.key in --dir)")
	flags.StringSliceVar(&f.from, "from", nil, "a program or archive that cloudlets run and the hubs never have, so that they get a patch and not the whole")
	flags.BoolVar(&f.now, "now", false, "switch once the hubs have the release; each cloudlet follows when it has it")
	flags.BoolVar(&f.status, "status", false, "list the nodes that do not yet run the newest release")
	flags.BoolVar(&f.cancel, "cancel", false, "give up an upgrade before the switch")
	cmd.MarkFlagsMutuallyExclusive("now", "status", "cancel")
	f.hub.addTo(cmd)
	addAuthorFlag(cmd, &f.by)
	root.AddCommand(cmd)
}

func (f *upgradeFlags) run(cmd *cobra.Command, args []string) error {
	switch {
	case len(args) > 0 && (f.status || f.cancel):
		return errors.New("--status and --cancel take no release")
	case f.status || f.cancel:
		return f.hub.run(f.show)(cmd, args)
	case len(args) > 0 || f.now:
		return f.hub.run(f.upgradeFleet)(cmd, args)
	case f.hub.dir == "":
		return errors.New("give --dir, and a release unless only that folder is to be upgraded")
	}
	if err := cluster.Upgrade(f.hub.dir); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "The settings in %s now suit this release. On other machines, install each node's file again.\n", f.hub.dir)
	return nil
}

func (f *upgradeFlags) upgradeFleet(cmd *cobra.Command, args []string, hub *client.Client) error {
	var serial int64
	if len(args) > 0 {
		order, err := f.order(args)
		if err == nil {
			serial, err = upgrader.Begin(cmd.Context(), hub, order)
		}
		if err != nil {
			return err
		}
	}
	if f.now {
		if _, err := hub.OrderUpgrade(cmd.Context(), rollout.Order{Phase: rollout.Hurrying, By: f.by}); err != nil {
			return err
		}
	}
	if err := upgrader.Follow(cmd.Context(), serial, f.hub.client, cmd.OutOrStdout()); err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), "Every hub and cloudlet in reach runs the release. Any other takes it when it returns. Mirrors follow their cloudlets, and `crest status` names any that cannot.")
	return nil
}

func (f *upgradeFlags) order(files []string) (o upgrader.Order, err error) {
	if f.key == "" && f.hub.dir == "" {
		return o, errors.New("give the release key with --key, or the cluster's folder with --dir")
	}
	if o.Key, err = link.PrivateKey(cmp.Or(f.key, cluster.ReleaseKeyIn(f.hub.dir))); err != nil {
		return o, err
	}
	var all []*upgrader.Program
	for _, file := range slices.Concat(files, f.from) {
		p, err := upgrader.ReadProgram(file)
		if err != nil {
			return o, err
		}
		all = append(all, p)
	}
	o.Programs, o.From, o.By = all[:len(files)], all[len(files):], f.by
	return o, nil
}

func (f *upgradeFlags) show(cmd *cobra.Command, _ []string, hub *client.Client) error {
	p, err := hub.Upgrade(cmd.Context())
	if f.cancel {
		p, err = hub.OrderUpgrade(cmd.Context(), rollout.Order{Phase: rollout.Cancelled, By: f.by})
	}
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, upgrader.Summary(p))
	for _, n := range slices.Concat(p.Hubs, p.Cloudlets) {
		if n.State == release.Lacking && n.Size > 0 {
			n.Why = fmt.Sprintf("%d of %d bytes sent. %s", n.Sent, n.Size, n.Why)
		}
		if n.State != release.Running && p.Phase != rollout.Cancelled {
			fmt.Fprintf(table, "  %s\t%s\t%s\n", n.ID, n.State, n.Why)
		}
	}
	return table.Flush()
}
