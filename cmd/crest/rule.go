package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/model/rules"
	"crest/internal/ops/client"
)

// rulingCommand is the command line of one action.
type rulingCommand struct {
	action             rules.Action
	usage, short, like string
	args               cobra.PositionalArgs
	// flags names the optional flags: "position", "name", "alias" or "place".
	flags []string
	fill  func(r *rules.Ruling, args []string) error
}

var rulingCommands = []rulingCommand{
	{rules.Merge, "EVENT EVENT...", "Make several events one", "E-142 E-151", cobra.MinimumNArgs(2), nil, fillEvents},
	{rules.Split, "EVENT (--lat N --lon N | --name NAME)", "Split off the part of an event at a position, or with a name",
		"E-142 --lat 29.312 --lon -89.915", cobra.ExactArgs(1), []string{"position", "name"}, fillEvents},
	{rules.KeepApart, "EVENT EVENT", "Never merge two events", "E-142 E-160", cobra.ExactArgs(2), nil, fillEvents},
	{rules.Rename, "EVENT TITLE", "Give an event a title", `E-142 "Pelican Bridge, north span"`, cobra.ExactArgs(2), nil, fillRename},
	{rules.AddPlace, "NAME --lat N --lon N", "Add a place to the gazetteer",
		`"Heron Marina" --lat 29.28 --lon -89.95 --alias "la marina"`, cobra.ExactArgs(1), []string{"position", "alias"}, fillPlace},
	{rules.AddAlias, "(EVENT | --place NAME) ALIAS...", "Add other names for an event or a place",
		`--place "Pelican Bridge" "puente viejo"`, cobra.MinimumNArgs(1), []string{"place"}, fillAliases},
	{rules.Resolve, "EVENT", "Take an event that is dealt with out of the ranking", "E-142", cobra.ExactArgs(1), nil, fillEvents},
	{rules.MarkFalse, "EVENT", "Take an event that did not happen out of the ranking", "E-177", cobra.ExactArgs(1), nil, fillEvents},
	{rules.Dismiss, "EVENT...", "Take events that were announced as late off the board", "E-190", cobra.MinimumNArgs(1), nil, fillEvents},
	{rules.Mute, "REPORTER", `Stop counting the reports that carry this "reporter"`, "device-8841", cobra.ExactArgs(1), nil, fillReporter},
	{rules.Undo, "RULING", "Undo a ruling, by its number in `crest rule list`", "12", cobra.ExactArgs(1), nil, fillUndo},
}

func init() { root.AddCommand(ruleCommand()) }

func ruleCommand() *cobra.Command {
	var hub hubFlags
	cmd := &cobra.Command{
		Use:   "rule",
		Short: "Correct events, and change the rules, on a running cluster",
		Long: "A ruling wins over evidence. It is recorded with its author, holds from the running\n" +
			"epoch on, is announced with that epoch's ranking, and can be undone.",
		Args: cobra.NoArgs, // a mistyped action must fail, not print the help and succeed
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	hub.addTo(cmd)
	for _, c := range rulingCommands {
		cmd.AddCommand(c.build(&hub))
	}
	cmd.AddCommand(ruleListCommand(&hub), ruleLoadCommand(&hub), ruleSaveCommand(&hub))
	return cmd
}

func (c rulingCommand) build(hub *hubFlags) *cobra.Command {
	asked := rules.Ruling{Action: c.action}
	var lat, lon float64
	cmd := &cobra.Command{
		Use:     string(c.action) + " " + c.usage,
		Short:   c.short,
		Example: fmt.Sprintf("  crest rule %s %s --dir cluster", c.action, c.like),
		Args:    c.args,
	}
	cmd.RunE = hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
		if cmd.Flags().Changed("lat") {
			asked.Lat, asked.Lon = &lat, &lon
		}
		if err := c.fill(&asked, args); err != nil {
			return err
		}
		if err := asked.Validate(); err != nil {
			return err
		}
		r, err := hub.Rule(cmd.Context(), asked)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Ruling %d holds from epoch %d: %s\nIt was made by %q at %s. To take it back: crest rule undo %d\n",
			r.Seq, r.FromEpoch, describeRuling(*r), r.By, r.At.Format(time.RFC3339), r.Seq)
		return nil
	})
	flags := cmd.Flags()
	addAuthorFlag(cmd, &asked.By)
	flags.StringVar(&asked.Note, "note", "", "the reason, for the record")
	for _, name := range c.flags {
		switch name {
		case "position":
			flags.Float64Var(&lat, "lat", 0, "latitude in degrees")
			flags.Float64Var(&lon, "lon", 0, "longitude in degrees")
			cmd.MarkFlagsRequiredTogether("lat", "lon")
		case "name":
			flags.StringVar(&asked.Name, "name", "", "a name that the part goes by")
		case "place":
			flags.StringVar(&asked.Name, "place", "", "the name of a place in the gazetteer")
		case "alias":
			flags.StringArrayVar(&asked.Aliases, "alias", nil, "another name for the place; may be repeated")
		}
	}
	return cmd
}

func fillEvents(r *rules.Ruling, args []string) error {
	r.Events = args
	return nil
}

func fillRename(r *rules.Ruling, args []string) error {
	r.Events, r.Name = args[:1], args[1]
	return nil
}

func fillPlace(r *rules.Ruling, args []string) error {
	r.Name = args[0]
	return nil
}

func fillAliases(r *rules.Ruling, args []string) error {
	if r.Name == "" {
		r.Events, args = args[:1], args[1:]
	}
	r.Aliases = args
	return nil
}

func fillReporter(r *rules.Ruling, args []string) error {
	r.Reporter = args[0]
	return nil
}

func fillUndo(r *rules.Ruling, args []string) (err error) {
	if r.Undoes, err = strconv.ParseUint(args[0], 10, 64); err != nil {
		return fmt.Errorf("%q is not the number of a ruling; `crest rule list` shows them", args[0])
	}
	return nil
}
