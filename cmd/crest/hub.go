package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/base/cli"
	"crest/internal/base/heap"
	"crest/internal/base/sleep"
	"crest/internal/hub"
	"crest/internal/model/config"
	"crest/internal/ops/check"
	"crest/internal/step/feature"
)

func init() {
	var path string
	cmd := &cobra.Command{
		Use:         "hub --config FILE",
		Short:       "Run one hub",
		Example:     "  crest hub --config marisol/config/hubs/h0.json",
		Args:        cobra.NoArgs,
		Annotations: cli.Service,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := check.Start(path, config.HubKind)
			if err != nil {
				return err
			}
			cfg, err := file.Hub()
			if err != nil {
				return err
			}
			go forgetRareWords(cmd.Context())
			heap.Within(hubMemory(len(cfg.Cloudlets)), 60)
			return hub.Run(cmd.Context(), cfg)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the hub's settings file")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}

// hubMemory is what a hub may use before it collects sooner: 700 MB for 400 cloudlets, and 1,300 MB from 1,000 on.
func hubMemory(cloudlets int) uint64 { return uint64(300+min(cloudlets, 1000)) << 20 }

// forgetRareWords keeps the reader's caches to the words of the last hour, until ctx ends.
func forgetRareWords(ctx context.Context) {
	for sleep.For(ctx, time.Hour) {
		feature.ForgetWords()
	}
}
