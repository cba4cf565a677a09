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

func (c *credentials) findExpiry() time.Time {
	chains, err := c.verify("", x509.ExtKeyUsageAny)
	if err != nil {
		chains = [][]*x509.Certificate{c.chain}
	}
	return endOf(chains)
}

// endOf follows the chain that lasts longest, since a peer needs only one.
func endOf(chains [][]*x509.Certificate) time.Time {
	var ends []time.Time
	for _, chain := range chains {
		ends = append(ends, slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter)
	}
	return slices.MaxFunc(ends, time.Time.Compare)
}

// closeAt ends the connection when its caller's certificate does. Nothing looks at that after the handshake.
func (a *accepted) closeAt(end time.Time) {
	a.port.mu.Lock()
	defer a.port.mu.Unlock()
	if a.class != gone {
		a.expiry = time.AfterFunc(time.Until(end), func() { _ = a.Close() }) // its reader reports the end
	}
}
