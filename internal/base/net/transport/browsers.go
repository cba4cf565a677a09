package transport

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// refuseWebPages keeps a page in the operator's browser away from the port. A page of another site is
// stopped by its origin. One whose own name was made to resolve to the port's address is stopped by that name.
func (n *Network) refuseWebPages(h http.Handler) http.Handler {
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		_, hasOrigin := r.Header["Origin"]
		site, ours := r.Header.Get("Sec-Fetch-Site"), n.isOwnHost(host)
		switch {
		case !ours && !n.Insecure:
			http.Error(w, fmt.Sprintf("the host name %q is refused on loopback; use localhost or an IP address", host), http.StatusForbidden)
		// Other programs may know an insecure port by any name. A browser names the origin in all but a GET or a HEAD.
		case !ours && hasOrigin:
			http.Error(w, fmt.Sprintf("a web page may not use the host name %q; use the advertised one or an IP address", host), http.StatusForbidden)
		// Any page may send a GET, and only to a secure origin does a browser say whose it is.
		case roleFor(r) > Reader && fromBrowser(r) && (!ours || site != "none" && site != "same-origin"):
			http.Error(w, "a web page may not use this path, and a browser may only with TLS or on localhost", http.StatusForbidden)
		default:
			h.ServeHTTP(w, r)
		}
	}))
}

// isOwnHost reports whether no stranger can have pointed the name at this port. With TLS the certificate sees to that.
func (n *Network) isOwnHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || n.Secure() || strings.EqualFold(host, "localhost") || n.Insecure && strings.EqualFold(host, n.ownHost)
}

// fromBrowser goes by headers that a page can at most change. Every browser sends Accept-Language.
// Referer proves nothing, since programs send it after a redirect.
func fromBrowser(r *http.Request) bool {
	return slices.ContainsFunc([]string{"Origin", "Sec-Fetch-Site", "Accept-Language"}, func(name string) bool { return r.Header[name] != nil })
}
