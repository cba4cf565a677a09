// Package restore fills a cluster from a backup or an archive, keeps a standby up to date, and promotes it.
//
// Its tests include all those of backups on whole clusters, since many of them stop a restore at a chosen step.
package restore
