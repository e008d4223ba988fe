package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/model/operation"
	"crest/internal/ops/client"
)

func operationPurgeCommand(hub *hubFlags) *cobra.Command {
	var by string
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "purge NAME",
		Short: "Delete an ended operation from every hub, cloudlet and mirror, for good",
		Long: "Its reports, photos, rankings, calls and decisions go. Its name and dates stay, with who purged it.\n" +
			"A node that is away deletes its part when it returns. Export the operation first, if you want to keep anything.",
		Example: `  crest operation purge "Spring drill" --dir marisol`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := persist(cmd.Context(), hub, func(c *client.Client) (*operation.Listed, error) { return c.PurgeOperation(cmd.Context(), args[0], by) }); err != nil {
				return err
			}
			cmd.PrintErrln("The purge is on record. Waiting for the nodes…")
			o, err := awaitNodes(cmd.Context(), hub, args[0], "purged", wait)
			if err != nil {
				return err
			}
			if out := cmd.OutOrStdout(); len(o.Unreached) == 0 {
				fmt.Fprintf(out, "%q is deleted from every hub, cloudlet and mirror.\n", o.Name)
			} else {
				fmt.Fprintf(out, "%q is purged. These nodes have yet to delete it, and `crest operation list` shows when they have:\n  %s\n", o.Name, strings.Join(o.Unreached, "\n  "))
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Delete your own backups, exports, bundles and archives of photos that hold it.")
			return nil
		},
	}
	cmd.Flags().DurationVar(&wait, "wait", 15*time.Second, "how long to wait for one more node")
	addAuthorFlag(cmd, &by)
	return cmd
}

func operationExportCommand(hub *hubFlags) *cobra.Command {
	var redacted bool
	cmd := &cobra.Command{
		Use:     "export NAME [FOLDER] [--redacted]",
		Short:   "Write an operation's rankings, calls and decisions to a new folder, by default of its name",
		Example: `  crest operation export Marisol for-the-press --redacted --dir marisol`,
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			folder := filepath.Clean(args[len(args)-1])
			if there, err := os.ReadDir(folder); len(there) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s is there already; name a new or empty folder", folder)
			}
			draft, err := os.MkdirTemp(filepath.Dir(folder), "."+filepath.Base(folder)+"-")
			if err != nil {
				return fmt.Errorf("cannot write %s: %w", folder, errors.Unwrap(err))
			}
			defer os.RemoveAll(draft)
			var unfetched int
			o, err := persist(cmd.Context(), hub, func(c *client.Client) (operation.Listed, error) {
				all, err := c.Operations(cmd.Context())
				if i := slices.IndexFunc(all, func(o operation.Listed) bool { return strings.EqualFold(o.Name, args[0]) }); i >= 0 {
					unfetched, err = c.ExportOperation(cmd.Context(), all[i], draft, redacted)
					return all[i], err
				} else if err == nil {
					err = &client.Error{Message: fmt.Sprintf("there is no operation named %q; `crest operation list` shows them", args[0])}
				}
				return operation.Listed{}, err
			})
			if err != nil {
				return err
			}
			if _ = os.Remove(folder); os.Rename(draft, folder) != nil { // It is empty, if it is there.
				return fmt.Errorf("cannot put the export at %s; name another folder", folder)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %q to %s%s.\n", o.Name, folder, map[bool]string{true: ", as a viewer sees it", false: ". It has callers' words and numbers, so keep it private"}[redacted])
			if unfetched > 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "It lacks %d possible pleas, whose texts never left their cloudlets. Any that were carried on are in the next operation.\n", unfetched)
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&redacted, "redacted", false, "leave out what a viewer may not see, such as contacts, names and exact positions")
	return cmd
}
