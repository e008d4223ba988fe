package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/user"

	"github.com/spf13/cobra"

	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

// tokenVariable keeps the token out of the process list and the shell's history.
const tokenVariable = "CREST_TOKEN"

// hubFlags say which hub a command talks to.
type hubFlags struct {
	dir, token string
	urls       []string
}

func (f *hubFlags) addTo(cmd *cobra.Command) {
	flags := cmd.PersistentFlags()
	flags.StringVar(&f.dir, "dir", "", "the folder that crest init wrote")
	flags.StringSliceVar(&f.urls, "hub", nil, "a hub's address, such as https://hub0.example.org:8443, or several with commas")
	flags.StringVar(&f.token, "token", "", "your token (default: $"+tokenVariable+", or else the one in --dir)")
}

func (f *hubFlags) client(ctx context.Context) (*client.Client, error) {
	token, urls := cmp.Or(f.token, os.Getenv(tokenVariable)), f.urls
	if f.dir != "" {
		c, err := cluster.Load(f.dir)
		if err != nil {
			return nil, err
		}
		if token = c.Trusting(cmp.Or(token, c.Token)); len(urls) == 0 {
			urls = c.HubURLs()
		}
	}
	switch {
	case len(urls) == 0:
		return nil, errors.New("say which hub: --dir with a cluster's folder, or --hub with its address")
	case token == "":
		return nil, errors.New("--hub needs a token: set " + tokenVariable + ", or give --token")
	case len(urls) == 1:
		return client.New(urls[0], token), nil
	}
	return client.Choose(ctx, urls, token), nil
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

// addAuthorFlag adds --by. A named token speaks for its holder, whatever this says.
func addAuthorFlag(cmd *cobra.Command, by *string) {
	name := os.Getenv("USER")
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	cmd.Flags().StringVar(by, "by", name, "who decides this, for the record, if the token is the settings' own")
}

// recordFlags say who made a decision, and why.
type recordFlags struct{ by, note string }

func (f *recordFlags) addTo(cmd *cobra.Command) {
	addAuthorFlag(cmd, &f.by)
	cmd.Flags().StringVar(&f.note, "note", "", "the reason, for the record")
}
