package cluster

import (
	"context"
	"io"
	"log"
	"time"
)

// patience is how long Up waits before it says which node is holding things up.
const patience = 15 * time.Second

// Up runs the cluster in dir until ctx ends, and tells out how it is doing.
func Up(ctx context.Context, dir string, out io.Writer) error {
	c, err := Load(dir)
	if err != nil {
		return err
	}
	var stale error
	if !c.Remote {
		stale = c.whileStopped(c.upgrade)
	}
	if err := c.replaceLostPrograms(); err != nil {
		return err
	}
	say := log.New(out, "", 0) // it orders the lines of concurrent crashes
	sup, err := Start(c, Supervision{OnCrash: func(err error) { say.Printf("%v; restarting it", err) }})
	if err != nil {
		return err
	}
	if stale != nil {
		say.Printf("The nodes run from an earlier release's settings, since `crest upgrade` fails: %v", stale)
	}
	nodes := len(c.Hubs) + len(c.Cloudlets) + len(c.Mirrors)
	say.Printf("Starting %d nodes. Their logs are in %s.", nodes, c.LogDir())
	for ctx.Err() == nil {
		waiting, cancel := context.WithTimeout(ctx, patience)
		err := sup.WaitReady(waiting)
		cancel()
		if err == nil {
			say.Printf("All %d nodes are ready. Ctrl-C stops them.\n%s", nodes, c.Addresses())
			<-ctx.Done()
		} else if ctx.Err() == nil {
			say.Printf("Still waiting: %v", err)
		}
	}
	sup.Stop()
	say.Print("Stopped.")
	return nil
}
