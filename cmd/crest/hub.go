package main

import (
	"github.com/spf13/cobra"

	"crest/internal/base/cli"
	"crest/internal/base/heap"
	"crest/internal/hub"
	"crest/internal/model/config"
	"crest/internal/ops/check"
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
			heap.Within(300<<20+50<<10*uint64(len(cfg.Cloudlets)), 60)
			return hub.Run(cmd.Context(), cfg)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the hub's settings file")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}
