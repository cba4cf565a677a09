// Package retry repeats the calls of a command that may pass, and bounds how long and how many they are.
package retry
