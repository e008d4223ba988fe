package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/hub/recovery"
	"crest/internal/model/config"
	"crest/internal/ops/check"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

func init() {
	var flags hubFlags
	cmd := &cobra.Command{
		Use:     "hubs",
		Short:   "List, add and remove hubs, or recover from the loss of most",
		Example: "  crest hubs --dir marisol",
		Args:    cobra.NoArgs,
		RunE: flags.run(func(cmd *cobra.Command, _ []string, hub *client.Client) error {
			roster, err := hub.Hubs(cmd.Context())
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "HUB\tADDRESS\tSTATE\tNOW")
			for _, m := range roster.Hubs {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", m.ID, m.URL, m.State, doing(cmd.Context(), flags, m.URL))
			}
			return table.Flush()
		}),
	}
	flags.addTo(cmd)
	cmd.AddCommand(addHubCommand(&flags), removeHubCommand(&flags), recoverCommand(&flags))
	root.AddCommand(cmd)
}

// doing asks one hub what it is doing.
func doing(ctx context.Context, flags hubFlags, url string) string {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	flags.urls = []string{url}
	hub, err := flags.client(ctx)
	if err != nil {
		return err.Error()
	}
	defer hub.Close()
	switch status, err := hub.Status(ctx); {
	case err != nil:
		return "does not answer"
	case !status.Fresh:
		return "out of touch with a leader"
	default:
		return status.Role
	}
}

func addHubCommand(flags *hubFlags) *cobra.Command {
	var wanted cluster.NewHub
	var own config.TLS
	cmd := &cobra.Command{
		Use:     "add --dir D [--host HOST[:PORT]]",
		Short:   "Write a new hub's settings, and let it join",
		Long:    "Write a new hub's settings. Once it is started and has caught up, it votes. The other hubs and the cloudlets need no new file.",
		Example: "  crest hubs add --host hub3.example.org --dir marisol",
		Args:    cobra.NoArgs,
		RunE: flags.run(func(cmd *cobra.Command, _ []string, hub *client.Client) error {
			if flags.dir == "" {
				return errors.New("give --dir: a new hub's settings are made from the others'")
			}
			now, err := hub.Hubs(cmd.Context())
			if err != nil {
				return err
			}
			if own.Cert != "" {
				wanted.TLS = &own
			}
			c, err := cluster.AddHub(flags.dir, *now, wanted, func(m config.Member, ownPeer string) (*config.Roster, error) {
				return hub.AddHub(cmd.Context(), m, ownPeer)
			})
			if err != nil {
				return err
			}
			added, out := c.Hubs[len(c.Hubs)-1], cmd.OutOrStdout()
			defer fmt.Fprintln(out, "It joins only once it has heard every other hub, so run `crest hubs remove` for any that is gone for good.")
			if !c.Remote {
				_, err = fmt.Fprintf(out, "Added %s. Start it with `%s`, or start `crest up` again, which also gives the cloudlets its address.\n", added.ID, strings.Join(added.Command, " "))
				return err
			}
			fmt.Fprintf(out, "Added %s. Install %s on %s; `crest hubs` shows when it votes.\n", added.ID, added.Config, wanted.Host)
			if c.HasAuthority() && wanted.TLS == nil {
				fmt.Fprintf(out, "Import %s in each browser again. Commands without --dir need it in $SSL_CERT_FILE.\n", c.Authority())
			}
			return nil
		}),
	}
	cmd.Flags().StringVar(&wanted.Host, "host", "", "where the new hub runs, for a cluster across machines")
	cmd.Flags().StringVar(&own.Cert, "tls-cert", "", "a certificate chain of your own, as a path on that machine")
	cmd.Flags().StringVar(&own.Key, "tls-key", "", "its private key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return cmd
}

func removeHubCommand(flags *hubFlags) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:     "remove ID",
		Short:   "Take a hub out of the cluster for good",
		Example: "  crest hubs remove h1 --dir marisol",
		Args:    cobra.ExactArgs(1),
		RunE: flags.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			roster, err := hub.RemoveHub(cmd.Context(), args[0], force)
			if err != nil {
				return err
			}
			voters := roster.In(config.Voting)
			fmt.Fprintf(cmd.OutOrStdout(), "Removed %s. If it still runs, turn it off only once its log says that the others have its decisions. These vote: %s, and the cluster outlasts the loss of %d.\n",
				args[0], strings.Join(voters, ", "), (len(voters)-1)/2)
			if flags.dir == "" {
				return nil
			}
			return cluster.FollowRoster(flags.dir, *roster)
		}),
	}
	cmd.Flags().BoolVar(&force, "force", false, "even if a cloudlet may know no other hub, or history that cannot be fetched goes with it")
	return cmd
}

func recoverCommand(flags *hubFlags) *cobra.Command {
	var settings string
	cmd := &cobra.Command{
		Use:   "recover (ID --dir D | --config FILE)",
		Short: "Let one stopped hub go on after most hubs are gone for good",
		Long: `Make a stopped hub the only one, and shut the others out for good. Decisions that only they
had are lost, and the next ranking announces that. Then start it, and add new hubs.`,
		Example: "  sudo crest hubs recover --config " + installedHub,
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg, err := survivor(flags.dir, settings, args)
			if err != nil {
				return err
			}
			done, err := recovery.Recover(cmd.Context(), cfg, time.Now())
			if err != nil {
				return err
			}
			out, since := cmd.OutOrStdout(), "its backup"
			if !done.LastRanking.IsZero() {
				since = "its last ranking, at " + done.LastRanking.UTC().Format("Jan 2 15:04:05 UTC")
			}
			fmt.Fprintf(out, "%s goes on alone, and shuts out %s. Start it, and then run `crest hubs add`.\n", cfg.ID, cmp.Or(strings.Join(done.ShutOut, " and "), "no more hubs"))
			fmt.Fprintf(out, "It may lack rankings, rulings, tokens, revocations and decisions on calls from after %s. Reports and calls come again from the cloudlets.\n", since)
			if lacking := done.History.LackingFiles; lacking > 0 {
				fmt.Fprintf(out, "It had yet to fetch %d of its %d files of history, which only a backup can now give.\n", lacking, done.History.Files)
			}
			if flags.dir == "" {
				return nil
			}
			return cluster.FollowRoster(flags.dir, done.Roster)
		},
	}
	cmd.Flags().StringVar(&settings, "config", "", "the settings file that the hub is started with")
	return cmd
}

// survivor returns the settings of the hub that the user named, and goes on as its user.
func survivor(dir, path string, args []string) (*config.Hub, error) {
	if (dir == "") == (path == "") || (dir == "") != (len(args) == 0) {
		return nil, errors.New("name one hub, with either ID --dir D or --config FILE")
	}
	paths, err := hubFiles(dir, path)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		if cfg, err := readHub(config.Open(path)); err == nil && (dir == "" || cfg.ID == args[0]) {
			if err := becomeOwnerOf(cfg.Witness, cfg.Dir, path); err != nil {
				return nil, err
			}
			return readHub(check.Start(path, config.HubKind))
		} else if dir == "" {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s has no settings of a hub %q", dir, args[0])
}
