package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/user"

	"github.com/spf13/cobra"

	"crest/internal/client"
	"crest/internal/cluster"
)

// tokenVariable keeps the token out of the process list and the shell's history.
const tokenVariable = "CREST_TOKEN"

// hubFlags say which hub a command talks to.
type hubFlags struct{ dir, url, token string }

func (f *hubFlags) addTo(cmd *cobra.Command) {
	flags := cmd.PersistentFlags()
	flags.StringVar(&f.dir, "dir", "", "folder of a cluster on this machine")
	flags.StringVar(&f.url, "hub", "", "address of a hub, such as http://10.0.0.5:8100")
	flags.StringVar(&f.token, "token", "", "the API token (default: from --dir, or else $"+tokenVariable+")")
}

func (f *hubFlags) client(ctx context.Context) (*client.Client, error) {
	if f.dir != "" {
		c, err := cluster.Load(f.dir)
		if err != nil {
			return nil, err
		}
		token := cmp.Or(f.token, c.Token)
		if f.url != "" || len(c.Hubs) == 1 {
			return client.New(cmp.Or(f.url, c.Hubs[0].URL), token), nil
		}
		return client.Choose(ctx, c.HubURLs(), token), nil
	}
	token := cmp.Or(f.token, os.Getenv(tokenVariable))
	switch {
	case f.url == "":
		return nil, errors.New("say which hub: --dir with a cluster's folder, or --hub with its address")
	case token == "":
		return nil, errors.New("--hub needs the API token: set " + tokenVariable + ", or give --token")
	}
	return client.New(f.url, token), nil
}

// run makes a command's RunE from a function that needs the hub.
func (f *hubFlags) run(fn func(*cobra.Command, []string, *client.Client) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		hub, err := f.client(cmd.Context())
		if err != nil {
			return err
		}
		return fn(cmd, args, hub)
	}
}

// addAuthorFlag adds --by. Without a user name it starts empty, and the hub asks for it.
func addAuthorFlag(cmd *cobra.Command, by *string) {
	name := os.Getenv("USER")
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	cmd.Flags().StringVar(by, "by", name, "who decides this, for the record")
}
