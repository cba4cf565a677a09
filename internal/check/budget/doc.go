// Package budget tests that real nodes keep to --memory under the traffic that
// strains it most, and that their ledgers are empty afterwards.
package budget
