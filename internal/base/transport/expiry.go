package transport

import "time"

// Expiry returns when the certificate in use ends. TLS must be on.
func (n *Network) Expiry() (time.Time, error) {
	c, err := n.credentials()
	if err != nil {
		return time.Time{}, err
	}
	return c.certificate.Leaf.NotAfter, nil
}
