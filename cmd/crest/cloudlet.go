package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"crest/internal/base/cli"
	"crest/internal/base/heap"
	"crest/internal/cloudlet"
	"crest/internal/hub/post"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/ops/check"
	"crest/internal/step/feature"
)

func init() {
	var path string
	var hubs []string
	cmd := &cobra.Command{
		Use:         "cloudlet --config FILE [--hubs ADDRESS,...]",
		Short:       "Run one cloudlet",
		Example:     "  crest cloudlet --config p017.json\n  crest cloudlet --config marisol/config/cloudlets/p017.json --hubs 127.0.0.1:7100",
		Args:        cobra.NoArgs,
		Annotations: cli.Service,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := check.Start(path, config.CloudletKind)
			if err != nil {
				return err
			}
			if !cmd.Flags().Changed("hubs") {
				hubs = file.Dial
			}
			if err := checkDial("--hubs", hubs); err != nil {
				return err
			}
			cfg, err := config.LoadCloudlet(path)
			if err != nil {
				return err
			}
			heap.Within(22<<20, 50) // the program's own pages take up to 65 MB more
			feature.KeepFewWords()
			cloudlet.SpareThreads()
			return cloudlet.Run(cmd.Context(), cfg, hubs, link.Following{Dial: file.Dial, KeysOnly: cmd.Flags().Changed("hubs")}, post.New)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the cloudlet's settings file")
	cmd.Flags().StringSliceVar(&hubs, "hubs", nil, "the UDP addresses to dial; the cloudlet sends to no others (default: those in its file, and any that its hubs move to)")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}

func checkDial(flag string, hubs []string) error {
	if len(hubs) == 0 {
		return fmt.Errorf("no hub to dial; give their UDP addresses with %s", flag)
	}
	for _, address := range hubs {
		if err := config.CheckDial(address); err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
	}
	return nil
}
