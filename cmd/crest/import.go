package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/ops/importer"
	"crest/internal/ops/transfer"
)

// cloudletTokenVariable is not tokenVariable, which holds a hub's token: a cloudlet
// speaks plain HTTP, often on an open network.
const cloudletTokenVariable = "CREST_CLOUDLET_TOKEN"

type importFlags struct {
	importer.Options
	to, dir, token       string
	dryRun, printMapping bool
}

func init() { root.AddCommand(importCommand()) }

func importCommand() *cobra.Command {
	var flags importFlags
	cmd := &cobra.Command{
		Use:   "import FILE (--to URL | --dir D | --dry-run | --print-mapping)",
		Short: "Send the reports in a CSV, JSON, GeoJSON or xlsx file to running cloudlets",
		Long: `Send the reports in a CSV, JSON, GeoJSON or xlsx file, or - for standard input, to
running cloudlets. crest guesses what each column is, and refuses a file that leaves a doubt.
--print-mapping shows the guess, which you can save, edit and give back with --mapping.
A bad row is named and the rest are saved. Importing a file again adds nothing.
For an export, --column lapsed= counts again the reports that had left the window.`,
		Example: `  crest import calls.csv --dry-run
  crest import calls.csv --to http://127.0.0.1:8217 --column text=Remarks
  crest import calls.csv --print-mapping > calls.yaml
  crest import calls.csv --mapping calls.yaml --dir marisol
  crest import storm/reports.jsonl --dir marisol --over 10m`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return flags.run(cmd, args[0]) },
	}
	f := cmd.Flags()
	f.StringVar(&flags.to, "to", "", "the address of the cloudlet that takes every report")
	f.StringVar(&flags.token, "token", "", "the token of the cloudlet at --to, if that is on another machine (default $"+cloudletTokenVariable+")")
	f.StringVar(&flags.dir, "dir", "", "the folder of a cluster to spread the reports over")
	f.BoolVar(&flags.dryRun, "dry-run", false, "print the reports as JSON Lines, and send nothing")
	f.BoolVar(&flags.printMapping, "print-mapping", false, "print how the file would be read, as YAML for --mapping, and send nothing")
	addFileFlags(cmd, &flags.Options.Options)
	f.StringVar(&flags.Twins, "twins", "", importer.TwinsSaved+" or "+importer.TwinsNew+": what a row is that cannot be told from one which an earlier release imported")
	f.DurationVar(&flags.Over, "over", 0, "replay the reports in time order over this long")
	f.DurationVar(&flags.Patience, "retry-for", 30*time.Second, "how long to keep trying a cloudlet that fails")
	cmd.MarkFlagsMutuallyExclusive("to", "dir")
	cmd.MarkFlagsMutuallyExclusive("token", "dir")
	return cmd
}

func (f *importFlags) run(cmd *cobra.Command, path string) (err error) {
	switch {
	case f.printMapping:
	case f.to != "":
		f.To, err = importer.At(f.to, cmp.Or(f.token, os.Getenv(cloudletTokenVariable)))
	case f.dir != "":
		f.Strays = importer.StraysIn(f.dir)
		f.To, err = importer.InCluster(cmd.Context(), f.dir, os.Getenv(tokenVariable), cmd.ErrOrStderr())
	case !f.dryRun:
		err = errors.New("say where the reports go: --to URL for one cloudlet, --dir D for a cluster, or --dry-run to see them")
	}
	if err != nil {
		return err
	}
	file, err := openRereadable(cmd.Context(), path)
	if err != nil {
		return err
	}
	defer file.Close()
	f.Folder, f.Log = filepath.Dir(path), cmd.ErrOrStderr()

	if f.printMapping {
		mapping, err := importer.Guess(cmd.Context(), file, f.Options)
		if err == nil {
			_, err = fmt.Fprint(cmd.OutOrStdout(), mapping)
		}
		return err
	}
	if f.dryRun {
		out := bufio.NewWriter(cmd.OutOrStdout())
		return cmp.Or(importer.Preview(cmd.Context(), file, f.Options, out), out.Flush())
	}
	send := importer.Import
	if f.Over == 0 && transfer.IsExport(file) {
		send = transfer.Import
	}
	c, err := send(cmd.Context(), file, f.Options)
	if c.Rows > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "%d rows: %d saved, %d saved before, %d bad, %d not sent\n", c.Rows, c.Saved, c.Repeated, c.Bad, c.Unsent)
	}
	return err
}
