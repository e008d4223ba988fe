// Command node is the least node that has a stage. It prints its name, takes the release in DIR/offer if there is one, and ends.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// name also says how it behaves.
var name string

var isRehearsal = os.Getenv("CREST_STAGE") == "rehearsing"

func main() {
	if os.Args[1] == "version" {
		fmt.Println("crest", name)
		return
	}
	s, offer := stage.Open(os.Args[1], release.Trust{Cluster: "c", PublicKey: os.Args[2]}), filepath.Join(os.Args[1], "offer")
	err := s.Run(context.Background(), func(ctx context.Context) error {
		if err := open(os.Args[1]); err != nil {
			return err
		}
		if err := s.Started(); err != nil {
			return err
		}
		if fmt.Print(name, " "); name == "crashes" {
			os.Exit(3)
		}
		if err := s.Prove(ctx, time.Millisecond, time.Millisecond, func() (bool, error) { return name != "idles", nil }); err != nil {
			return err
		}
		var signed release.Signed
		if text, _ := os.ReadFile(offer); json.Unmarshal(text, &signed) != nil || os.Remove(offer) != nil {
			return nil //nolint:nilerr // There is no offer.
		}
		return s.Switch(signed)
	})
	if err != nil {
		log.Fatal(err)
	}
}

// open brings the folder to a format that only "converts" reads. If DIR/crash is there, the node that started it then dies.
func open(dir string) error {
	converted := filepath.Join(dir, "converted")
	if name != "converts" {
		if _, err := os.Stat(converted); err == nil {
			return errors.New("the folder has a later format")
		}
		return nil
	}
	err := os.WriteFile(converted, nil, 0o600)
	if isRehearsal && os.Remove(filepath.Join(dir, "crash")) == nil {
		_ = syscall.Kill(os.Getppid(), syscall.SIGKILL)
		os.Exit(3)
	}
	return err
}
