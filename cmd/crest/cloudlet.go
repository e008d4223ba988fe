package main

import (
	"github.com/spf13/cobra"

	"crest/internal/cloudlet"
	"crest/internal/config"
)

func init() {
	var path string
	var hubs []string
	cmd := &cobra.Command{
		Use:     "cloudlet --config FILE --hubs ADDRESS,...",
		Short:   "Run one cloudlet",
		Example: "  crest cloudlet --config marisol/config/cloudlets/p017.json --hubs 127.0.0.1:7100",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := config.LoadCloudlet(path)
			if err != nil {
				return err
			}
			return cloudlet.Run(cmd.Context(), cfg, hubs)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the cloudlet's settings file")
	cmd.Flags().StringSliceVar(&hubs, "hubs", nil, "the UDP addresses to dial; the cloudlet sends to no others")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	cobra.CheckErr(cmd.MarkFlagRequired("hubs"))
	root.AddCommand(cmd)
}
