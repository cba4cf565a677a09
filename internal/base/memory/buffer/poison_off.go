//go:build !race && !faults

package buffer

const poisons = false
