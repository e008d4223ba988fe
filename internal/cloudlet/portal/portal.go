// Package portal leads a phone that joins a cloudlet's network to the citizens' form.
//
// A phone asks a well-known address whether it has the internet. If the answer is a
// redirection, it opens that page as the network's sign-in page.
package portal

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// Network is the one that `crest access-point` serves. Its address is the cloudlet's own.
var Network = netip.MustParsePrefix("10.203.0.1/20")

// probes are the paths that Android, Apple's systems, Windows, Firefox and Linux desktops ask for.
var probes = []string{
	"/gen_204",
	"/hotspot-detect.html", "/library/test/success.html",
	"/connecttest.txt", "/ncsi.txt", "/redirect",
	"/canonical.html", "/success.txt", "/check_network_status.txt", "/nm",
}

// probePrefixes begin Android's usual path, to which Huawei's phones add a random ending, and those of Kindles.
var probePrefixes = []string{"/generate_204", "/kindle-wifi/"}

// Lead redirects probes to the form, and passes other requests on.
// On Network it also redirects pages of other sites, since a browser keeps a person's receipts under one name only.
func Lead(form http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		to := destination(r)
		if to == "" {
			form.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		http.Redirect(w, r, to, http.StatusFound)
	})
}

// destination is empty for a request that should be answered where it is.
func destination(r *http.Request) string {
	local, ok := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	if !ok || r.TLS != nil || r.Method != http.MethodGet && r.Method != http.MethodHead {
		return ""
	}
	own, err := netip.ParseAddrPort(local.String())
	isProbe := slices.Contains(probes, r.URL.Path) || slices.ContainsFunc(probePrefixes, func(p string) bool { return strings.HasPrefix(r.URL.Path, p) })
	switch home := Network.Addr().String(); {
	case err == nil && own.Addr() == Network.Addr():
		if isProbe || r.Host != home && r.Host != own.String() {
			return "http://" + home + "/"
		}
	case !isProbe:
	case err != nil || r.Header.Get("X-Forwarded-For") != "": // A phone cannot reach the address that a proxy uses.
		return "/"
	default:
		return "http://" + netip.AddrPortFrom(own.Addr().WithZone(""), own.Port()).String() + "/"
	}
	return ""
}
