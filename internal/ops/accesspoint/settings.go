// Package accesspoint gives phones a network on which every address leads to a cloudlet's form.
//
// It writes the settings of Debian's nftables, dnsmasq and hostapd (files.go), runs them (run.go), and checks that phones are still served (watch.go).
package accesspoint

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

	"golang.org/x/text/language"

	"crest/internal/cloudlet/portal"
	"crest/internal/model/config"
)

// maxNameBytes is the limit of IEEE 802.11.
const maxNameBytes = 32

var (
	interfaceName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,14}$`)
	countryCode   = regexp.MustCompile(`^[A-Z]{2}$`)
)

// Settings say where phones are.
type Settings struct {
	Interface string `json:"interface"`
	// WiFi is the network's name. It is empty if the interface is a cable to access points of their own.
	WiFi    string `json:"wifi,omitempty"`
	Country string `json:"country,omitempty"`
	Channel int    `json:"channel,omitempty"`
}

// Check reports the first setting that is wrong, or program that is missing.
func (s Settings) Check() error {
	switch {
	case !interfaceName.MatchString(s.Interface):
		return fmt.Errorf("%q is no interface's name; `ip link` lists them", s.Interface)
	case s.WiFi == "" && s.Country != "":
		return errors.New("--country is only for Wi-Fi; give the network's name with --wifi")
	case s.WiFi == "":
	case len(s.WiFi) > maxNameBytes || !utf8.ValidString(s.WiFi):
		return fmt.Errorf("a Wi-Fi name has at most %d bytes of UTF-8, and %q has %d", maxNameBytes, s.WiFi, len(s.WiFi))
	case !countryCode.MatchString(s.Country):
		return errors.New("the radio must know whose laws hold; give --country with two letters, such as US")
	case s.Channel < 1 || s.Channel > 13:
		return fmt.Errorf("there is no channel %d at 2.4 GHz; take 1, 6 or 11", s.Channel)
	}
	needed := [][2]string{{"ip", "iproute2"}, {"nft", "nftables"}, {"dnsmasq", "dnsmasq-base"}}
	if s.WiFi != "" {
		needed = append(needed, [2]string{"hostapd", "hostapd"})
	}
	for _, need := range needed {
		if _, err := exec.LookPath(need[0]); err != nil {
			return fmt.Errorf("%s is missing; as root, run: apt install %s", need[0], need[1])
		}
	}
	return nil
}

// onlyToChannel11 are the United States with its territories, and Canada.
var onlyToChannel11 = []string{"US", "AS", "GU", "MP", "PR", "UM", "VI", "CA"}

// CheckLaw refuses a country or a channel with which the radio would not start. A card may be copied before anyone sees that.
func (s Settings) CheckLaw() error {
	switch region, err := language.ParseRegion(s.Country); {
	case s.WiFi == "":
	case err == nil && region.Canonicalize() != region:
		return fmt.Errorf("%s is no country's code; give --country %v", s.Country, region.Canonicalize())
	case err != nil || !region.IsCountry():
		return fmt.Errorf("%s is no country's code; give --country as in ISO 3166, such as US", s.Country)
	case s.Channel > 11 && slices.Contains(onlyToChannel11, s.Country):
		return fmt.Errorf("channel %d is not allowed in %s; take 1, 6 or 11", s.Channel, s.Country)
	}
	return nil
}

// Ports are those of a cloudlet's form. HTTPS may be 0.
type Ports struct{ HTTP, HTTPS int }

// FormPorts returns a cloudlet's, or says why it would not take phones on portal.Network.
func FormPorts(c *config.Cloudlet) (form Ports, err error) {
	host, service, _ := net.SplitHostPort(c.HTTP) // The port is then empty.
	form.HTTP, err = strconv.Atoi(service)
	if err != nil || !slices.Contains([]string{"", "0.0.0.0", "::", portal.Network.Addr().String()}, host) {
		return form, fmt.Errorf(`phones cannot reach the form at %q; set the cloudlet's "http" to ":8080"`, c.HTTP)
	}
	if c.HTTPS != nil {
		_, service, _ = net.SplitHostPort(c.HTTPS.Listen)
		if form.HTTPS, err = net.LookupPort("tcp", service); err != nil {
			return form, fmt.Errorf(`the cloudlet's "https" has no port: %w`, err)
		}
	}
	covers := func(n netip.Prefix) bool {
		return n.Bits() <= portal.Network.Bits() && n.Contains(portal.Network.Addr())
	}
	if len(c.Local) > 0 && !slices.ContainsFunc(c.Local, covers) {
		return form, fmt.Errorf(`the cloudlet would refuse these phones; add "%v" to its "local"`, portal.Network.Masked())
	}
	return form, nil
}
