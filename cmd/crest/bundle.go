package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/carrier"
	"crest/internal/model/config"
	"crest/internal/ops/client"
	"crest/internal/ops/importer"
	"crest/internal/ops/transfer"
)

const bundlePatience = 30 * time.Second

func init() {
	cmd := &cobra.Command{
		Use:   "bundle",
		Short: "Serve a cloudlet that has no link, by carrying files to and from it",
	}
	cmd.AddCommand(bundleTakeCommand(), bundleLoadCommand(), bundleReturnCommand())
	root.AddCommand(cmd)
}

func bundleTakeCommand() *cobra.Command {
	var flags exportFlags
	var withoutPhotos bool
	cmd := &cobra.Command{
		Use:     "take FILE (--config FILE | --dir D ID)",
		Short:   "Write a signed bundle of a cloudlet's reports, photos and decisions",
		Long:    "Write a signed bundle of a cloudlet's reports, photos and decisions. The cloudlet may be running or stopped.",
		Example: "  crest bundle take usb/p017.zip --config p017.json",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			settings, export, err := flags.export(cmd, args[1:])
			if err != nil {
				return err
			}
			var c transfer.Contents
			err = durable.Replace(args[0], func(w io.Writer) (err error) {
				c, err = export.WriteBundle(cmd.Context(), w, config.ClusterID(settings.Cluster, settings.HubKeys), settings.Key, !withoutPhotos)
				return err
			})
			if err != nil {
				return fmt.Errorf("cloudlet %s: %w", settings.ID, err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s has %d reports, %d photos and %d decisions of %s\n", args[0], c.Reports, c.Photos, c.Decisions, settings.ID)
			if c.Damaged {
				return fmt.Errorf("%s can be loaded, but %w", args[0], carrier.ErrDamaged)
			}
			return nil
		},
	}
	flags.addTo(cmd)
	cmd.Flags().BoolVar(&withoutPhotos, "no-photos", false, "leave the photos out")
	return cmd
}

func bundleLoadCommand() *cobra.Command {
	var hub hubFlags
	var to, back string
	cmd := &cobra.Command{
		Use:   "load FILE (--hub URL | --dir D | --to URL)",
		Short: "Load a bundle at a hub or at a neighbour",
		Long: `Load a bundle at a hub, or with --to at any other cloudlet, whose token --token then is. Its reports
and decisions count once, however often it is loaded, and whether or not its cloudlet's link returns.
A hub takes the photos as previews, and can write a return bundle with the commanders' decisions.`,
		Example: "  crest bundle load usb/p017.zip --hub https://hub0.example.org:8443 --return usb/p017.back\n  crest bundle load usb/p017.zip --to http://127.0.0.1:8218",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if to != "" {
				return loadAtNeighbour(cmd, args[0], to, hub.token)
			}
			return hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
				return loadAtHub(cmd, args[0], hub, back)
			})(cmd, args)
		},
	}
	hub.addTo(cmd)
	cmd.Flags().StringVar(&to, "to", "", "the address of the cloudlet that takes it")
	cmd.Flags().StringVar(&back, "return", "", "write the return bundle to this file")
	for _, other := range []string{"return", "hub", "dir"} {
		cmd.MarkFlagsMutuallyExclusive("to", other)
	}
	return cmd
}

func toCloudlet(cmd *cobra.Command, address, token string) (o importer.Options, err error) {
	o.Patience, o.Log = bundlePatience, cmd.ErrOrStderr()
	o.To, err = importer.At(address, cmp.Or(token, os.Getenv(cloudletTokenVariable)))
	return o, err
}

func loadAtNeighbour(cmd *cobra.Command, path, address, token string) error {
	o, err := toCloudlet(cmd, address, token)
	if err != nil {
		return err
	}
	b, err := transfer.OpenBundle(path, func(_, claimed string) (string, error) { return claimed, nil })
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	c, err := b.LoadAt(cmd.Context(), o)
	if c.Rows > 0 || err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%d reports of %s: %d saved, %d saved before. Its decisions go to the hubs by this cloudlet's link\n", c.Rows, b.Node, c.Saved, c.Repeated)
	}
	return errors.Join(err, b.Close())
}

func loadAtHub(cmd *cobra.Command, path string, hub *client.Client, backPath string) error {
	b, err := transfer.OpenBundle(path, func(node, claimed string) (string, error) {
		fleet, err := hub.Fleet(cmd.Context())
		if i := slices.IndexFunc(fleet, func(m client.Member) bool { return m.ID == node && !m.Revoked }); i >= 0 {
			if slices.Contains(fleet[i].ReplacedKeys, claimed) {
				return claimed, nil
			}
			return fleet[i].PublicKey, nil
		}
		return "", err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	tally, back, err := b.LoadAtHub(cmd.Context(), hub)
	if back != nil {
		fmt.Fprintf(cmd.OutOrStdout(), "the hubs have the decisions of %s. Of its reports, %d are now saved at %s, and %d were saved before\n", b.Node, tally.Saved, cmp.Or(tally.Carrier, "no cloudlet"), tally.Repeated)
	}
	if back != nil && backPath != "" {
		err = errors.Join(err, durable.Replace(backPath, func(w io.Writer) error { return json.NewEncoder(w).Encode(back) }))
	}
	if err == nil && tally.Carrier != "" {
		var sent int
		sent, err = b.SendPreviews(cmd.Context(), hub)
		fmt.Fprintf(cmd.OutOrStdout(), "%s has previews of %d photos\n", tally.Carrier, sent)
	}
	return errors.Join(err, b.Close())
}

func bundleReturnCommand() *cobra.Command {
	var to, token string
	cmd := &cobra.Command{
		Use:     "return FILE --to URL",
		Short:   "Give a cloudlet the decisions in a return bundle",
		Example: "  crest bundle return usb/p017.back --to http://127.0.0.1:8217",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			o, err := toCloudlet(cmd, to, token)
			if err != nil {
				return err
			}
			back, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			returned, err := transfer.Return(cmd.Context(), back, o)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "the cloudlet has %d decisions from the hubs, and %d of its own that they lack\n", returned.Decisions, returned.Waiting)
			return nil
		},
	}
	cmd.Flags().StringVar(&to, "to", "", "the address of the cloudlet that the bundle came from")
	cmd.Flags().StringVar(&token, "token", "", "its token, if it is on another machine (default $"+cloudletTokenVariable+")")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	return cmd
}
