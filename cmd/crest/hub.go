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
			keepHubHeap(uint64(len(cfg.Cloudlets)))
			return hub.Run(cmd.Context(), cfg)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the hub's settings file")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}

// keepHubHeap lets a hub use memory by the size of its fleet: 725 MB for 400 cloudlets, and 1,340 MB for 10,000.
// With 320 MB for 400, collecting took a fifth of its CPU (journal/after-the-last-push.md).
func keepHubHeap(cloudlets uint64) {
	heap.CollectAt(200)
	heap.Within(300<<20+min(cloudlets, 400)<<20+cloudlets<<16, 60)
}
