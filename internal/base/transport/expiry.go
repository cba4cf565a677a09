package transport

import (
	"crypto/x509"
	"slices"
	"time"
)

// Expiry returns when the certificate in use ends, or an intermediate or the CA
// that it depends on, if that is sooner. TLS must be on.
func (n *Network) Expiry() (time.Time, error) {
	c, err := n.credentials()
	if err != nil {
		return time.Time{}, err
	}
	return c.expiry, nil
}

// findExpiry follows the chain that lasts longest, since a peer needs only one.
func (c *credentials) findExpiry() time.Time {
	chains, err := c.verify("", x509.ExtKeyUsageAny)
	if err != nil {
		chains = [][]*x509.Certificate{c.chain}
	}
	var ends []time.Time
	for _, chain := range chains {
		ends = append(ends, slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter)
	}
	return slices.MaxFunc(ends, time.Time.Compare)
}
