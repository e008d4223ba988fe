package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"crest/internal/model/district"
	"crest/internal/model/rules"
	"crest/internal/ops/client"
)

// ruleDocument is the rules file, the gazetteer or the districts, and the file named for it.
type ruleDocument struct {
	document client.Document
	path     string
}

// addDocumentFlags returns a function that gives the documents that were named.
func addDocumentFlags(cmd *cobra.Command) func() []ruleDocument {
	all := []ruleDocument{{document: client.RulesFile}, {document: client.Gazetteer}, {document: client.Districts}}
	cmd.Flags().StringVar(&all[0].path, "rules", "", "the rules file (YAML)")
	cmd.Flags().StringVar(&all[1].path, "places", "", "the gazetteer (CSV: name,aliases,lat,lon)")
	cmd.Flags().StringVar(&all[2].path, "districts", "", "the districts (GeoJSON)")
	cmd.MarkFlagsOneRequired("rules", "places", "districts")
	return func() (named []ruleDocument) {
		for _, d := range all {
			if d.path != "" {
				named = append(named, d)
			}
		}
		return named
	}
}

func ruleLoadCommand(hub *hubFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "load",
		Short:   "Replace the rules file, the gazetteer or the districts, from the running epoch on",
		Example: "  crest rule load --rules rules.yaml --places places.csv --dir cluster",
		Args:    cobra.NoArgs,
	}
	var by string
	addAuthorFlag(cmd, &by)
	named := addDocumentFlags(cmd)
	k := cmd.Flags().Int("district-k", 0, "the number of events in a district's ranking; by default as before, or 10")
	cmd.RunE = hub.run(func(cmd *cobra.Command, _ []string, hub *client.Client) error {
		if err := checkDistrictK(cmd); err != nil {
			return err
		}
		// All are checked before any is sent, so a slip in one changes nothing.
		texts := map[client.Document][]byte{}
		for _, d := range named() {
			var err error
			if texts[d.document], err = d.read(); err != nil {
				return err
			}
		}
		for _, d := range named() {
			loaded, err := hub.Load(cmd.Context(), d.document, texts[d.document], by, *k)
			switch {
			case err != nil:
				return fmt.Errorf("%s: %w", d.path, err)
			case loaded.Changed:
				fmt.Fprintf(cmd.OutOrStdout(), "%s holds from epoch %d (rules version %s)\n", d.path, loaded.FromEpoch, loaded.Version)
			default:
				fmt.Fprintf(cmd.OutOrStdout(), "%s is what the hub has already\n", d.path)
			}
		}
		return nil
	})
	return cmd
}

func checkDistrictK(cmd *cobra.Command) error {
	if k, _ := cmd.Flags().GetInt("district-k"); cmd.Flags().Changed("district-k") && (k < 1 || !cmd.Flags().Changed("districts")) {
		return errors.New("--district-k goes with --districts, and is 1 or more")
	}
	return nil
}

func (d ruleDocument) read() ([]byte, error) {
	text, err := os.ReadFile(d.path)
	if err != nil {
		return nil, err
	}
	switch d.document {
	case client.Districts:
		_, err = district.Parse(d.path, text)
		return text, err
	case client.RulesFile:
		_, _, err = rules.ParseFile(text)
	case client.Gazetteer:
		_, err = rules.ReadPlaces(bytes.NewReader(text))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.path, err)
	}
	return text, nil
}
