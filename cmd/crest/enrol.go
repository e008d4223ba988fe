package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/model/fleet"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

func init() { root.AddCommand(enrolCommand()) }

type enrolFlags struct {
	cluster.Enrolment
	hub    hubFlags
	record recordFlags
}

func enrolCommand() *cobra.Command {
	var f enrolFlags
	cmd := &cobra.Command{
		Use:     "enrol ID --kbps N [--lat N --lon N]",
		Aliases: []string{"enroll"},
		Short:   "Add a cloudlet to a running cluster, or give one a new key",
		Long: `Put a cloudlet in the fleet from the running epoch on, and write the one file that
it runs from. Its key is made here, and no hub ever sees it. A cloudlet that the
hubs know keeps its site and link, unless they are given.`,
		Example: `  crest enrol p401 --kbps 128 --lat 29.31 --lon -89.92 --dir marisol
  crest enrol p018 --replace --hub https://hub0.example.org:8443`,
		Args: cobra.ExactArgs(1),
		RunE: f.hub.run(f.run),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Name, "name", "", "what people call it, as the board shows it")
	flags.Float64Var(&f.Kbps, "kbps", 0, "the uplink's rate")
	flags.Float64Var(&f.Lat, "lat", 0, "the latitude of its site")
	flags.Float64Var(&f.Lon, "lon", 0, "the longitude of its site")
	flags.Int64Var(&f.BudgetBytes, "budget-bytes", 0, "the bytes that the uplink may carry in an epoch, each way (default 80% of its rate)")
	flags.Int64Var(&f.DailyBytes, "daily-bytes", 0, "the bytes that it may carry in any 24 hours, each way (default no limit)")
	flags.StringVar(&f.UplinkID, "uplink", "", "the terminal that it shares with other cloudlets, by its ID in the fleet file")
	flags.BoolVar(&f.Replace, "replace", false, "replace the key of a cloudlet in service, which shuts the old key out")
	flags.StringVar(&f.Form, "form", "", "the address at which it takes reports (default: as given to crest init, or a free port for a cluster on this machine)")
	flags.StringSliceVar(&f.Dial, "dial", nil, "the hubs' UDP addresses as the cloudlet reaches them (default: as given to crest init)")
	flags.StringVar(&f.Out, "out", "", "without --dir, the file to write (default ID.json)")
	f.hub.addTo(cmd)
	f.record.addTo(cmd)
	cmd.MarkFlagsRequiredTogether("lat", "lon")
	cmd.MarkFlagsMutuallyExclusive("dir", "out")
	return cmd
}

func (f *enrolFlags) run(cmd *cobra.Command, args []string, hub *client.Client) error {
	f.ID, f.Dir, f.By, f.Note = args[0], f.hub.dir, f.record.by, f.record.note
	members, err := hub.Fleet(cmd.Context())
	if err != nil {
		return err
	}
	earlier, mirror := f.Earlier()
	i := slices.IndexFunc(members, func(m client.Member) bool { return m.ID == f.ID })
	if i >= 0 {
		f.Mirrored, f.Was = members[i].Mirrored, members[i].Location
		if members[i].PublicKey == "" && earlier != nil { // The hubs have lost its last enrolment, link and all.
			members[i].Uplink = earlier.Uplink
		}
		status, err := hub.Status(cmd.Context())
		if err != nil {
			return err
		}
		keepUnchanged(&f.Producer, members[i], time.Duration(status.EpochMs)*time.Millisecond, cmd.Flags().Changed)
	}
	if f.Kbps == 0 {
		return errors.New("give the uplink's rate with --kbps, such as --kbps 128")
	}
	if len(f.Dial) > 0 {
		if err := checkDial("--dial", f.Dial); err != nil {
			return err
		}
	}
	node, welcome, err := cluster.Enrol(cmd.Context(), hub, f.Enrolment)
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "%s is enrolled, and %s. Rankings are partial until it runs with its new key.\n", f.ID, describeTerm(welcome.Cloudlet))
	if len(node.Command) > 0 {
		fmt.Fprintf(out, "`crest up` runs it from its next start. To run it now: %s\n", strings.Join(node.Command, " "))
	} else {
		fmt.Fprintf(out, "Copy %s to the cloudlet, and run there: crest cloudlet --config %s\n", node.Config, filepath.Base(node.Config))
	}
	if mirror != nil {
		fmt.Fprintf(out, "Its mirror must learn the new key too: start that again from %s. Until then it copies and restores nothing.\n", mirror.Config)
	} else if i >= 0 && earlier == nil {
		fmt.Fprintln(out, "Its earlier file is not here, so the new one has no mirror, gateways or https. If it had any, enrol it again with --replace --dir before you start it.")
	}
	return nil
}

// keepUnchanged gives p what a known cloudlet had, but for the flags that were given.
func keepUnchanged(p *fleet.Producer, was client.Member, epoch time.Duration, given func(flag string) bool) {
	switch {
	case given("lat"):
	case was.Amended != nil && was.Amended.Site != nil: // The cloudlet has yet to hear of it.
		p.Lat, p.Lon = was.Amended.Site.Degrees()
	case was.Health != nil && was.Health.Position != nil: // The rules follow a truck only now and then.
		p.Lat, p.Lon = was.Health.Position.Lat, was.Health.Position.Lon
	case was.Location != nil:
		p.Lat, p.Lon = was.Location.Lat, was.Location.Lon
	}
	if !given("name") {
		p.Name = was.Name
	}
	if !given("kbps") {
		p.Kbps = was.Kbps
	}
	if !given("uplink") {
		p.UplinkID = was.Terminal.ID
	}
	if !given("daily-bytes") {
		p.DailyBytes = was.DailyBytes
	}
	// A declared budget stays. One that followed from the old rate follows from the new.
	if !given("budget-bytes") && was.BudgetBytes != (fleet.Producer{Kbps: was.Kbps}).Budget(epoch) {
		p.BudgetBytes = was.BudgetBytes
	}
}
