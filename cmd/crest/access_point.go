package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"crest/internal/base/cli"
	"crest/internal/base/durable"
	"crest/internal/base/jsonfile"
	"crest/internal/model/config"
	"crest/internal/ops/accesspoint"
)

func init() {
	var file, cloudlet string
	cmd := &cobra.Command{
		Use:   "access-point",
		Short: "Give phones a network that leads them to the citizens' form",
		Long:  "A release's `install` calls these for you, if you give it the flags of `set`.",
	}
	cmd.PersistentFlags().StringVar(&file, "settings", "/etc/crest/access-point.json", "the file that keeps the access point's settings")
	cmd.PersistentFlags().StringVar(&cloudlet, "config", "", "the cloudlet's settings file")
	cmd.AddCommand(setAccessPoint(&file, &cloudlet), runAccessPoint(&file, &cloudlet))
	root.AddCommand(cmd)
}

func setAccessPoint(file, cloudlet *string) *cobra.Command {
	var s accesspoint.Settings
	cmd := &cobra.Command{
		Use:   "set (--wifi NAME --country CC | --interface CABLE)",
		Short: "Check and save the access point's settings",
		Example: `  crest access-point set --wifi "Report here" --country US
  crest access-point set --interface eth1   # a cable to access points of their own`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if s.WiFi == "" && !cmd.Flags().Changed("interface") {
				return errors.New("name the network with --wifi, or a cable to other access points with --interface")
			}
			s.Country = strings.ToUpper(s.Country)
			if err := cmp.Or(s.Check(), s.CheckLaw()); err != nil {
				return err
			}
			if *cloudlet != "" { // Without one this is an image, which may lack the interface.
				if _, err := formPorts(*cloudlet); err != nil {
					return err
				}
				if _, err := net.InterfaceByName(s.Interface); err != nil {
					return fmt.Errorf("this machine has no interface %s; give --interface with one that `ip link` lists", s.Interface)
				}
				if err := s.CheckInterface(cmd.Context()); err != nil {
					return err
				}
			}
			text, err := json.MarshalIndent(s, "", "  ")
			if err == nil {
				err = durable.MakeDir(filepath.Dir(*file))
			}
			if err != nil {
				return err
			}
			return durable.WriteFile(*file, text)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&s.Interface, "interface", "wlan0", "the network interface that phones are on")
	flags.StringVar(&s.WiFi, "wifi", "", "the name of the open Wi-Fi network")
	flags.StringVar(&s.Country, "country", "", "the country whose radio laws hold, such as US")
	flags.IntVar(&s.Channel, "channel", 6, "the channel at 2.4 GHz")
	return cmd
}

func runAccessPoint(file, cloudlet *string) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:         "run --config FILE",
		Short:       "Run the access point, as root, until interrupted",
		Args:        cobra.NoArgs,
		Annotations: cli.Service,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if *cloudlet == "" {
				return errors.New("give --config with the cloudlet's settings file")
			}
			text, err := os.ReadFile(*file)
			if err != nil {
				return fmt.Errorf("%w; run `crest access-point set` first", err)
			}
			var s accesspoint.Settings
			if err := jsonfile.Decode(*file, text, &s); err != nil {
				return err
			}
			ports, err := formPorts(*cloudlet)
			if err := errors.Join(err, s.Check()); err != nil {
				return err
			}
			if err := durable.MakeDir(dir); err != nil {
				return err
			}
			return accesspoint.Run(cmd.Context(), s, ports, dir)
		},
	}
	cmd.Flags().StringVar(&dir, "state", "/var/lib/crest-access-point", "the folder for the phones' leases")
	return cmd
}

func formPorts(cloudletFile string) (accesspoint.Ports, error) {
	c, err := config.LoadCloudlet(cloudletFile)
	if err != nil {
		return accesspoint.Ports{}, err
	}
	return accesspoint.FormPorts(c)
}
