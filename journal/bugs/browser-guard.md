# A web page could write to an insecure port

Area: security. State: fixed.

**Found by** the model tester of overloads.

**How it showed.** With `--insecure`, a request with a rebound page's headers could commit and drain. A cross-site GET without `Sec-Fetch-Site` reached `/debug/`.

**Cause.** The host name was not checked with `--insecure`, and browsers send that header only to secure origins.

**Fix.** A request with an `Origin` must name an IP address, `localhost` or the advertised host. Refusing every other name would have broken programs behind a balancer or a second DNS name. The paths that are not for clients take a browser only if it vouches for the request, so over plain HTTP on a LAN `/debug/` needs `curl`. The tests send a browser's headers; no browser was run.

**Test.** `TestAnInsecurePortTellsPagesFromPrograms`.

The first fix also took `Referer` for a sign of a browser. Go's client sends it after a redirect, so `TestATLSClusterUnderLoad` failed, and it was dropped from the signs.
