package main

import (
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"crest/internal/base/durable"
	"crest/internal/hub/streets"
	"crest/internal/model/config"
	"crest/internal/ops/cluster"
)

func init() { root.AddCommand(addressesCommand()) }

func addressesCommand() *cobra.Command {
	var dir, settings string
	cmd := &cobra.Command{
		Use:   "addresses FILE...",
		Short: "Give the hubs street addresses, to place calls that have no pin",
		Long: `Make an address book of files from OpenAddresses or a county's GIS: CSV, GeoJSON or xlsx, in
degrees, and gzipped or not. It replaces the one beside the hubs' settings, and a running hub
uses it from the next call on. Across machines, each hub needs its own copy.`,
		Example: "  crest addresses plaquemines.geojson.gz jefferson.csv --dir marisol\n  crest addresses statewide.csv --config h1.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			path, err := addressBookOf(dir, settings)
			if err != nil {
				return err
			}
			book := streets.NewCompiler()
			for _, file := range files {
				summary, err := addAddresses(book, file)
				if err != nil {
					return fmt.Errorf("%s: %w", file, err)
				}
				if fmt.Fprintf(cmd.OutOrStdout(), "%s has %d addresses.\n", file, summary.Taken); summary.Skipped > 0 {
					cmd.PrintErrf("note: %d rows are left out, such as %v\n", summary.Skipped, summary.FirstSkipped)
				}
			}
			const anyoneReads = 0o644 // A hub may run as another user.
			if err := cmp.Or(durable.Replace(path, book.Write), os.Chmod(path, anyoneReads)); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. Each hub on another machine needs a copy beside its settings.\n", path)
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the cluster's folder")
	cmd.Flags().StringVar(&settings, "config", "", "or else one hub's settings")
	cmd.MarkFlagsOneRequired("dir", "config")
	cmd.MarkFlagsMutuallyExclusive("dir", "config")
	return cmd
}

func addressBookOf(dir, settings string) (string, error) {
	if dir != "" {
		c, err := cluster.Load(dir)
		if err != nil {
			return "", err
		}
		settings = c.Hubs[0].Config // All hubs' settings lie in one folder.
	}
	hub, err := config.LoadHub(settings)
	if err != nil {
		return "", err
	}
	return hub.AddressBook, nil
}

func addAddresses(book *streets.Compiler, path string) (streets.Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return streets.Summary{}, err
	}
	defer file.Close()
	var text io.Reader = file
	if filepath.Ext(path) == ".gz" {
		if text, err = gzip.NewReader(file); err != nil {
			return streets.Summary{}, err
		}
	}
	return book.Add(text)
}
