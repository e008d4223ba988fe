package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/base/sleep"
	"crest/internal/model/operation"
	"crest/internal/ops/client"
)

const (
	// hubsPatience is how long a command about operations waits for hubs that restart, or elect a leader.
	hubsPatience = time.Minute
	// clockSlack is more than a linked cloudlet's clock is off. A start lasts so long, so every later report belongs to the new operation.
	clockSlack = 2 * time.Second
)

func init() { root.AddCommand(operationCommand()) }

func operationCommand() *cobra.Command {
	var hub hubFlags
	cmd := &cobra.Command{
		Use:   "operation",
		Short: "Go from one drill or emergency to the next, on the same fleet",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	hub.addTo(cmd)
	cmd.AddCommand(operationStartCommand(&hub), operationListCommand(&hub), operationExportCommand(&hub), operationPurgeCommand(&hub))
	return cmd
}

func operationStartCommand(hub *hubFlags) *cobra.Command {
	var asked operation.Request
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "start NAME [--drill] [--carry]",
		Short: "End the running operation, and start a clean one",
		Long: "The new operation has no rankings, incidents or calls. It keeps the keys, tokens, fleet, rules, districts and maps.\n" +
			"The old one can still be read and verified. A cloudlet that is away follows when it returns.",
		Example: `  crest operation start "Hurricane Marisol" --dir marisol`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			asked.Name = args[0]
			if err := operation.CheckName(asked.Name); err != nil {
				return err
			}
			if _, err := persist(cmd.Context(), hub, func(c *client.Client) (*operation.Listed, error) { return c.StartOperation(cmd.Context(), asked) }); err != nil {
				return err
			}
			cmd.PrintErrln("The hubs have begun it. Waiting for the cloudlets…")
			sleep.For(cmd.Context(), clockSlack)
			o, err := awaitNodes(cmd.Context(), hub, asked.Name, "running", wait)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%q is running, as %s.\n", o.Name, map[bool]string{true: "a drill", false: "a real operation"}[o.Drill])
			if len(o.Unreached) > 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "These cloudlets follow when they are next in reach: %s\n", strings.Join(o.Unreached, ", "))
			}
			if len(o.Unreached) > 0 && o.Drill {
				fmt.Fprintln(cmd.OutOrStdout(), "Until then their forms may not say that this is an exercise, so take their calls for real.")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&asked.Drill, "drill", false, "mark all that it publishes as an exercise, for ever")
	cmd.Flags().BoolVar(&asked.Carry, "carry", false, "take the calls that are not closed along, with their owners and notes")
	cmd.Flags().DurationVar(&wait, "wait", 10*time.Second, "how long to wait for one more cloudlet to follow")
	addAuthorFlag(cmd, &asked.By)
	return cmd
}

// persist repeats a request, at any hub, until one carries it out or refuses it.
func persist[T any](ctx context.Context, hub *hubFlags, request func(*client.Client) (T, error)) (reply T, _ error) {
	began, answered := time.Now(), false
	for {
		c, err := hub.client(ctx)
		if err != nil {
			return reply, err
		}
		reply, err = request(c)
		c.Close()
		refusal, isAnswer := errors.AsType[*client.Error](err)
		answered = answered || isAnswer
		patience := map[bool]time.Duration{true: hubsPatience, false: hubsPatience / 4}[answered]
		if err == nil || isAnswer && refusal.Status != http.StatusServiceUnavailable || time.Since(began) > patience || !sleep.For(ctx, 250*time.Millisecond) {
			return reply, err
		}
	}
}

// awaitNodes returns an operation once its state has reached every node, or no further one for a while.
func awaitNodes(ctx context.Context, hub *hubFlags, name, state string, wait time.Duration) (last operation.Listed, _ error) {
	for moved := time.Now(); ; sleep.For(ctx, 250*time.Millisecond) {
		o, err := persist(ctx, hub, func(c *client.Client) (operation.Listed, error) {
			all, err := c.Operations(ctx)
			if i := slices.IndexFunc(all, func(o operation.Listed) bool { return strings.EqualFold(o.Name, name) && o.State == state }); i >= 0 {
				return all[i], nil
			}
			return operation.Listed{}, cmp.Or[error](err, &client.Error{Status: http.StatusServiceUnavailable, Message: "the hubs that answer have yet to hear of it; see `crest operation list` in a moment"})
		})
		if last.Name == "" || len(o.Unreached) < len(last.Unreached) {
			moved = time.Now()
		}
		if last = o; err != nil || len(o.Unreached) == 0 || time.Since(moved) > wait {
			return o, err
		}
	}
}

func operationListCommand(hub *hubFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List every operation, and the nodes that it has yet to reach",
		Args:  cobra.NoArgs,
		RunE: hub.run(func(cmd *cobra.Command, _ []string, hub *client.Client) error {
			all, err := hub.Operations(cmd.Context())
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tKIND\tSTATE\tSTARTED\tENDED\tPURGED\tNOT YET REACHED")
			for _, o := range all {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", o.Name, map[bool]string{true: "drill", false: "real"}[o.Drill], o.State,
					describeMoment(o.Started, o.StartedBy), describeMoment(o.Ended, ""), describeMoment(o.Purged, o.PurgedBy), cmp.Or(strings.Join(o.Unreached, ", "), "-"))
			}
			return table.Flush()
		}),
	}
}

func describeMoment(at time.Time, by string) string {
	switch {
	case at.IsZero():
		return "-"
	case by == "":
		return at.Format(time.RFC3339)
	}
	return fmt.Sprintf("%s by %q", at.Format(time.RFC3339), by)
}
