// Package outside tests real processes against what surrounds them: the system's
// limits, DNS, certificates, frozen peers and health checks. It has only tests, for Linux.
package outside
