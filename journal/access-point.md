# Leading phones to the form

## The problem

A phone that joined a cloudlet's Wi-Fi was not led to the form. The form already answered at every path, but on port 8080, and nothing answered for the names that phones probe.

## The choices

| Question | Chosen | Against |
|---|---|---|
| How does port 80 reach the form? | An nftables redirection | Listening on port 80 changes each cloudlet's file, and misses phones with a name server of their own. |
| What address has every name? | 192.0.2.80, which is reserved for examples | Some Android builds are known to offer no sign-in page if the probe's name has a private address. That was not tried on a phone. |
| What of other traffic? | It too is brought to the cloudlet's machine, where a closed port refuses it at once | Dropping it makes a phone's HTTPS probe wait. Forwarding it spends the link's budget. |
| Who writes the three programs' settings? | `crest access-point run`, at each start | A card's image is made before its node's file, and so its form's port, is known. A name with quotes or accents also needs no escaping in a shell. |
| Which requests are redirected? | The probes everywhere, and other sites' pages only on crest's own network | Elsewhere a strange `Host` may be a proxy's, or a forwarded port's, and the cloudlet's own address may be out of reach. |

The option of DHCP that announces a portal (RFC 8910) needs HTTPS with a public certificate, which a cloudlet lacks.

## What was checked

The test gets a lease from dnsmasq 2.90 in a network namespace, and follows five first requests to the form. hostapd 2.10 read the same settings by hand without complaint, and then stopped for want of a radio. `install` and `card` run against a folder, with a stand-in for systemd.
