// Package room tests, on real processes with small disks, that every plan ends or says why it cannot.
package room
