// Package following tests what docs/build/change-feed.md says, on clusters of real processes and through every interface.
package following
