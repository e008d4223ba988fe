package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/model/config"
)

func init() {
	var settings string
	var age time.Duration
	cmd := &cobra.Command{
		Use:   "archive FOLDER --config FILE",
		Short: "Move a cloudlet's or mirror's old photos to another disk",
		Long: `Move old photos to FOLDER, each under its SHA-256. A photo is deleted only once its copy is
synced and has been read back. The node may be running, and the photos' reports still count.`,
		Example: "  sudo crest archive /media/usb/p017 --config /var/lib/crest/cloudlet.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := logFolder(settings)
			if err != nil {
				return err
			}
			count, size, err := store.ArchivePhotos(dir, args[0], time.Now().Add(-age))
			_, failure := fmt.Fprintf(cmd.OutOrStdout(), "Moved %d photos, %s, to %s.\n", count, status.Bytes(size), args[0])
			return cmp.Or(err, failure)
		},
	}
	cmd.Flags().StringVar(&settings, "config", "", "the settings file of the cloudlet or mirror")
	cmd.Flags().DurationVar(&age, "older-than", 24*time.Hour, "keep newer photos, which a hub may still ask for")
	_ = cmd.MarkFlagRequired("config") // The flag exists.
	root.AddCommand(cmd)
}

func logFolder(settings string) (string, error) {
	if mirror, err := config.LoadMirror(settings); err == nil {
		return mirror.Dir, nil
	}
	cloudlet, err := config.LoadCloudlet(settings)
	return cloudlet.Dir, err
}
