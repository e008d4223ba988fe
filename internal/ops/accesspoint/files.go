package accesspoint

import (
	"cmp"
	"fmt"
	"net"

	"crest/internal/cloudlet/portal"
)

const (
	// everyName is the address of every name. It is reserved for examples, and is not private,
	// since some Android phones offer no sign-in page if their probe's name has a private address.
	everyName             = "192.0.2.80"
	firstLease, lastLease = "10.203.0.32", "10.203.15.254"
	// dropTable removes the rules, and passes if there are none.
	dropTable = "table inet crest\ndelete table inet crest\n"
)

// nftables brings every packet of a phone to this machine, so that none spends the uplink's budget.
// There they reach only the form, names and leases, since anyone may join.
func (s Settings) nftables(form Ports) string {
	return dropTable + fmt.Sprintf(`table inet crest {
	chain to_form {
		type nat hook prerouting priority dstnat
		iifname %[1]q meta nfproto ipv4 tcp dport 80 redirect to :%[2]d
		iifname %[1]q ip daddr != { %[3]v, 224.0.0.0/3 } redirect
	}
	chain only_the_form {
		type filter hook input priority filter
		iifname != %[1]q accept
		ct state established,related accept
		tcp dport { 53, %[2]d, %[4]d } accept
		udp dport { 53, 67 } accept
		meta l4proto { icmp, ipv6-icmp } accept
		reject
	}
	chain not_onward {
		type filter hook forward priority filter
		iifname %[1]q reject
	}
}
`, s.Interface, form.HTTP, portal.Network.Masked(), cmp.Or(form.HTTPS, form.HTTP))
}

func (s Settings) dnsmasq(leases string) string {
	return fmt.Sprintf(`interface=%s
except-interface=lo
bind-interfaces
no-resolv
no-hosts
local=/#/
address=/#/%s
dhcp-range=%s,%s,%v,1h
dhcp-lease-max=4096
dhcp-authoritative
dhcp-leasefile=%s
quiet-dhcp
log-facility=-
`, s.Interface, everyName, firstLease, lastLease, net.IP(net.CIDRMask(portal.Network.Bits(), 32)), leases)
}

// hostapd makes an open network, on which phones cannot reach each other. The name is in hex, so that any text is safe.
func (s Settings) hostapd() string {
	return fmt.Sprintf(`interface=%s
ssid2=%x
utf8_ssid=1
country_code=%s
ieee80211d=1
hw_mode=g
channel=%d
ieee80211n=1
wmm_enabled=1
auth_algs=1
ap_isolate=1
`, s.Interface, s.WiFi, s.Country, s.Channel)
}
