package accesspoint

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/cloudlet/portal"
)

// Run serves phones until ctx ends, or one of the programs does, or the interface is lost. It needs root. The leases are kept in dir.
func Run(ctx context.Context, s Settings, form Ports, dir string) (err error) {
	if err := s.takeInterface(ctx); err != nil {
		return err
	}
	defer func() {
		ctx := context.WithoutCancel(ctx)
		_, rules := call(ctx, dropTable, "nft", "-f", "-")
		_, address := call(ctx, "", "ip", "address", "del", portal.Network.String(), "dev", s.Interface)
		err = errors.Join(err, rules, address)
	}()
	w := watch{Settings: s, rules: s.nftables(form)}
	if err := w.begin(ctx); err != nil {
		return err
	}
	programs, running := errgroup.WithContext(ctx)
	programs.Go(func() error { return w.run(running) })
	programs.Go(func() error {
		file := filepath.Join(dir, "dnsmasq.conf")
		return keep(running, file, s.dnsmasq(filepath.Join(dir, "leases")), "dnsmasq", "--keep-in-foreground", "--pid-file=", "--conf-file="+file)
	})
	if s.WiFi != "" {
		file := filepath.Join(dir, "hostapd.conf")
		programs.Go(func() error { return keep(running, file, s.hostapd(), "hostapd", file) })
	}
	slog.Info("serving phones", "interface", s.Interface, "form", "http://"+portal.Network.Addr().String()+"/")
	return programs.Wait()
}

// CheckInterface refuses the uplink, which the cloudlet would lose, and on which others would get its leases.
func (s Settings) CheckInterface(ctx context.Context) error {
	routes, err := call(ctx, "", "ip", "route", "show", "default", "dev", s.Interface)
	if err == nil && routes != "" {
		return fmt.Errorf("%s is the uplink, since it has the default route; give phones another interface", s.Interface)
	}
	return err
}

func (s Settings) takeInterface(ctx context.Context) error {
	if err := s.CheckInterface(ctx); err != nil {
		return err
	}
	// Raspberry Pi OS has these two, and would keep the radio to itself. Elsewhere they may be missing.
	_, _ = call(ctx, "", "nmcli", "device", "set", s.Interface, "managed", "no")
	if s.WiFi != "" {
		_, _ = call(ctx, "", "rfkill", "unblock", "wifi")
	}
	_, err := call(ctx, fmt.Sprintf("link set dev %s up\naddress replace %v dev %[1]s\n", s.Interface, portal.Network), "ip", "-batch", "-")
	return err
}

// call runs a short command, and returns what it printed.
func call(ctx context.Context, input, program string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	said := strings.TrimSpace(string(out))
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, said)
	}
	return said, nil
}

// keep writes a program's settings, and runs it until ctx ends. Any earlier end is an error.
func keep(ctx context.Context, file, settings, program string, args ...string) error {
	if err := os.WriteFile(file, []byte(settings), 0o600); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = os.Stderr, os.Stderr, 5*time.Second
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	err := cmd.Run()
	if ctx.Err() == nil {
		return errors.Join(fmt.Errorf("%s has ended, and its own lines above say why", program), err)
	}
	return nil
}
