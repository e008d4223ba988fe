package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"crest/internal/model/config"
	"crest/internal/model/rules"
	"crest/internal/ops/cluster"
	"crest/internal/ops/transfer"
)

type exportFlags struct{ dir, config, photos string }

func init() {
	var flags exportFlags
	cmd := &cobra.Command{
		Use:   "export (--dir D ID | --config FILE)",
		Short: "Print a cloudlet's raw reports as JSON Lines",
		Long: `Print a cloudlet's raw reports as JSON Lines, each with its origin, for
crest import and crest rank --steps. The cloudlet may be running or stopped.`,
		Example: `  crest export --dir marisol p017 > p017.jsonl
  crest export --config p017.json --photos usb/photos > usb/p017.jsonl`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.run,
	}
	flags.addTo(cmd)
	cmd.Flags().StringVar(&flags.photos, "photos", "", "copy the photos to this folder; save the reports beside it")
	root.AddCommand(cmd)
}

func (f *exportFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "dir", "", "the folder of the cloudlet's cluster")
	cmd.Flags().StringVar(&f.config, "config", "", "the cloudlet's settings file")
}

func (f *exportFlags) export(cmd *cobra.Command, args []string) (settings *config.Cloudlet, export transfer.Export, err error) {
	if settings, err = f.cloudlet(args); err != nil {
		return nil, export, err
	}
	export = transfer.Export{Producer: settings.ID, Dir: settings.Dir, URL: "http://" + settings.HTTP, Token: settings.Token}
	if export.Rules, err = rules.Load(settings.Rules); err != nil {
		cmd.PrintErrf("note: %v; the lines may not say which reports have left the window\n", err)
	}
	return settings, export, nil
}

func (f *exportFlags) run(cmd *cobra.Command, args []string) error {
	settings, export, err := f.export(cmd, args)
	if err != nil {
		return err
	}
	if f.photos != "" {
		if export.PhotoDir, err = filepath.Abs(f.photos); err != nil {
			return err
		}
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	photosLeft, err := export.Write(cmd.Context(), out)
	err = cmp.Or(err, out.Flush()) // before the note, which could else land within a line
	if photosLeft > 0 {
		cmd.PrintErrf("note: %d photos are left out; --photos DIR copies them\n", photosLeft)
	}
	if err != nil {
		return fmt.Errorf("cloudlet %s: %w", settings.ID, err)
	}
	return nil
}

// cloudlet returns the settings of the cloudlet that the user named.
func (f *exportFlags) cloudlet(args []string) (*config.Cloudlet, error) {
	if f.config != "" && f.dir == "" && len(args) == 0 {
		return config.LoadCloudlet(f.config)
	}
	if f.config != "" || f.dir == "" || len(args) == 0 {
		return nil, errors.New("name one cloudlet, with either --dir D ID or --config FILE")
	}
	c, err := cluster.Load(f.dir)
	if err == nil {
		err = c.RequireLocal()
	}
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(c.Cloudlets, func(n cluster.Node) bool { return n.ID == args[0] })
	if i < 0 {
		return nil, fmt.Errorf("there is no cloudlet %q: take an id from %s", args[0], filepath.Join(f.dir, cluster.File))
	}
	node := c.Cloudlets[i]
	// A stopped cloudlet's reports can be rescued even if its settings are lost.
	settings, _ := config.LoadCloudlet(node.Config)
	settings = cmp.Or(settings, new(config.Cloudlet))
	settings.ID, settings.Dir, settings.Rules = node.ID, node.Dir, c.FirstRules()
	return settings, nil
}
