package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/cloudlet/ranked"
	"crest/internal/cloudlet/store"
	"crest/internal/model/config"
	"crest/internal/model/rules"
	"crest/internal/ops/cluster"
	"crest/internal/ops/importer"
)

type exportFlags struct{ dir, config, photos string }

func init() {
	var flags exportFlags
	cmd := &cobra.Command{
		Use:   "export (--dir D ID | --config FILE)",
		Short: "Print a stopped cloudlet's raw reports as JSON Lines",
		Long: `Print a stopped cloudlet's raw reports as JSON Lines, with producer and seq, for
crest import and crest rank --steps. The cloudlet's folder is not changed.`,
		Example: `  crest export --dir marisol p017 > p017.jsonl
  crest export --config p017.json --photos usb/photos > usb/p017.jsonl`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.run,
	}
	f := cmd.Flags()
	f.StringVar(&flags.dir, "dir", "", "the folder of the cloudlet's cluster")
	f.StringVar(&flags.config, "config", "", "the cloudlet's settings file")
	f.StringVar(&flags.photos, "photos", "", "copy the photos to this folder; save the reports beside it")
	root.AddCommand(cmd)
}

func (f *exportFlags) run(cmd *cobra.Command, args []string) error {
	id, dir, rulesFile, err := f.cloudlet(args)
	if err != nil {
		return err
	}
	export := importer.Export{Producer: id, Received: time.Now().UTC().Truncate(time.Millisecond)}
	if export.Rules, err = rules.Load(rulesFile); err != nil {
		cmd.PrintErrf("note: %v; the lines will not say where \"here\" is, or which have left the window\n", err)
	}
	if f.photos != "" {
		if export.PhotoDir, err = filepath.Abs(f.photos); err != nil {
			return err
		}
	}
	log, err := store.OpenReadOnly(dir, store.WithProducer(id))
	if err != nil {
		return fmt.Errorf("cloudlet %s: %w", id, err)
	}
	defer log.Close()
	export.Ranked = ranked.Load(dir, log)
	out := bufio.NewWriter(cmd.OutOrStdout())
	photosLeft, err := export.Write(cmd.Context(), log, out)
	if photosLeft > 0 {
		cmd.PrintErrf("note: %d photos are left out; --photos DIR copies them\n", photosLeft)
	}
	return cmp.Or(err, out.Flush())
}

// cloudlet returns the ID, the folder and the first rules of the cloudlet that the user named.
func (f *exportFlags) cloudlet(args []string) (id, dir, rulesFile string, err error) {
	if f.config != "" && f.dir == "" && len(args) == 0 {
		c, err := config.LoadCloudlet(f.config)
		if err != nil {
			return "", "", "", err
		}
		return c.ID, c.Dir, c.Rules, nil
	}
	if f.config != "" || f.dir == "" || len(args) == 0 {
		return "", "", "", errors.New("name one cloudlet, with either --dir D ID or --config FILE")
	}
	c, err := cluster.Load(f.dir)
	if err == nil {
		err = c.RequireLocal()
	}
	if err != nil {
		return "", "", "", err
	}
	i := slices.IndexFunc(c.Cloudlets, func(n cluster.Node) bool { return n.ID == args[0] })
	if i < 0 {
		return "", "", "", fmt.Errorf("there is no cloudlet %q: take an id from %s", args[0], filepath.Join(f.dir, cluster.File))
	}
	return args[0], c.Cloudlets[i].Dir, c.FirstRules(), nil
}
