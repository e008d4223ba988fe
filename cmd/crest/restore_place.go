package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"

	"crest/internal/model/config"
)

// installedHub is the copy of its settings that `install` runs a hub from.
const installedHub = "/var/lib/crest/hub.json"

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// requireNoOtherCopy refuses a settings file that no hub has run from, if this machine runs the hub from
// another. A hub's state lies beside its file, so the restore would go where nothing reads it.
func requireNoOtherCopy(path string, cfg *config.Hub, installed string) error {
	remedy := "stop that hub, and run `sudo crest restore` with --config " + installed + ", or whichever file it is started with"
	given, _ := os.Stat(path)
	found, err := os.Stat(installed)
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("no hub has run from %s, and this user cannot see whether one is installed; %s", path, remedy)
	}
	if err == nil && !os.SameFile(given, found) {
		if other, err := readHub(config.Open(installed)); err == nil && other.ID == cfg.ID && other.Cluster == cfg.Cluster {
			return fmt.Errorf("no hub has run from %s, and %s is installed on this machine; %s", path, cfg.ID, remedy)
		}
	}
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", cfg.HTTP)
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("no hub has run from %s, and its address %s is in use; %s", path, cfg.HTTP, remedy)
	}
	if err == nil {
		listener.Close()
	}
	return nil
}

// becomeOwnerOf has root go on as the owner of the first of a hub's paths that exists. The hub
// runs as that user, who could not open what root creates.
func becomeOwnerOf(paths ...string) error {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			continue
		}
		owner := info.Sys().(*syscall.Stat_t)
		if os.Geteuid() != 0 || owner.Uid == 0 {
			return nil
		}
		if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid))); err != nil {
			return fmt.Errorf("cannot act as the owner of %s: %w; run this as that user", path, err)
		}
		break
	}
	return nil
}
